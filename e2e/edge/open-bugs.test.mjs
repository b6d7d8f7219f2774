// Open bugs that a deployed network shows. docs/reference/limits.md describes each under its number.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { Status } from '@superbuilder/sdk'
import { knownIssue } from '../known-issue.mjs'
import { replicasOf } from '../network.mjs'
import { openSocket, post, sleep, startShop, until } from './fleet.mjs'

knownIssue('854: the ledger that a description names first keeps the references', /this reference belongs on loyalty-0/, async (t) => {
  const { fleet, alice, shop } = await startShop(t, { network: { ledgers: '{ payments = 2, loyalty = 1 }' } })
  const reference = { ledger: 'payments-0', action: 'reference', data: `0x${Buffer.from('A-17').toString('hex')}` }
  await fleet.land(alice, reference, { ledger: 'payments-0', action: 'transfer', to: shop.address, amount: 1 })
})

knownIssue('858: a client that reads slowly and steadily is not cut off', /^the gateway has cut it off/, async (t) => {
  const { fleet } = await startShop(t)
  await fleet.restartGateway('[rpc]\nlimits = { stall_ms = 2000 }')
  const { socket, call, close } = await openSocket(fleet.gateways[0])
  t.after(close)
  const answerBytes = JSON.stringify(await call('sb_getNetwork', {})).length
  // This is more than the buffers of both sockets hold.
  let unanswered = Math.ceil((16 << 20) / answerBytes)
  socket.on('error', () => {}).on('message', () => socket.pause())
  for (let count = unanswered; count > 0; count--) void call('sb_getNetwork', {}).then(() => unanswered--)
  // Each turn reads 64 KiB or so.
  for (const log = join(fleet.folder('gateway/0'), 'node.log'); ; socket.resume()) {
    await sleep(400)
    assert.ok(!readFileSync(log, 'utf8').includes('read nothing'), 'the gateway has cut it off')
    if (unanswered === 0 || socket.readyState !== socket.OPEN) return
  }
})

knownIssue("859: a checkout's wait for its builder group is counted", /^the gateway has counted only/, async (t) => {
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
