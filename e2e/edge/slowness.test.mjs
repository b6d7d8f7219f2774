// A gateway bears with a slow client, and counts all of a slow checkout's wait.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { test } from 'node:test'
import { Status } from '@superbuilder/sdk'
import { replicasOf } from '../network.mjs'
import { openSocket, post, sleep, startShop, until } from './fleet.mjs'

test('a client that reads slowly and steadily is not cut off', async (t) => {
  const { fleet } = await startShop(t)
  await fleet.restartGateway('[rpc]\nlimits = { stall_ms = 4000 }')
  const { socket, call, close } = await openSocket(fleet.gateways[0])
  t.after(close)
  const answerBytes = JSON.stringify(await call('sb_getNetwork', {})).length
  // This is more than the buffers of both sockets hold.
  let [unanswered, isSlow] = [Math.ceil((16 << 20) / answerBytes), true]
  socket.on('error', () => {}).on('message', () => isSlow && socket.pause())
  for (let count = unanswered; count > 0; count--) void call('sb_getNetwork', {}).then(() => unanswered--)
  // Each turn reads 64 KiB or so. That is half of what wakes a writer within `stall_ms`, and over twice what opens the window.
  for (let turn = 0; turn < 30; turn++) {
    await sleep(400)
    socket.resume()
  }
  isSlow = false
  socket.resume()
  await until('all is answered', () => unanswered === 0 || socket.readyState !== socket.OPEN)
  assert.ok(!readFileSync(join(fleet.folder('gateway/0'), 'node.log'), 'utf8').includes('read nothing'), 'the gateway has cut it off')
  assert.equal(unanswered, 0)
})

test("a checkout's wait for its builder group is counted", async (t) => {
  const { fleet, payment } = await startShop(t)
  const bundle = await payment(['payments-0', 'payments-1'], { lifetimeS: 300 })
  const send = () => post(fleet.gateways[1], 'sb_sendAndWait', { bundle })
  const waitedMs = () => fleet.metric('gateway/1', 'bundle_wait_ms_sum')
  const before = await waitedMs()
  fleet.signal('SIGSTOP', replicasOf('builder-0'))
  assert.ok((await send()).error)
  await sleep(3000)
  const wokenAtMs = performance.now()
  fleet.signal('SIGCONT', replicasOf('builder-0'))
  await until('it lands', async () => (await send()).result?.status === Status.applied)
  const countedMs = (await waitedMs()) - before
  assert.ok(countedMs > performance.now() - wokenAtMs + 1000, `the gateway has counted only ${countedMs} ms`)
})
