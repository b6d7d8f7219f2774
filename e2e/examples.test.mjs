// The documents' examples, run as they are written.

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { text } from 'node:stream/consumers'
import { after, test } from 'node:test'
import { promisify } from 'node:util'
import { Status, connect } from '@superbuilder/sdk'
import { privateKeyToAddress } from 'viem/accounts'
import { ROOT, startNetwork } from './network.mjs'

const network = await startNetwork()
after(() => network.stop())
const client = await connect(network.gateways)

const run = promisify(execFile)
const examples = [
  ['viem', process.execPath, 'examples/checkout.mjs'],
  ['eth-account', process.env.PYTHON ?? 'python3', 'examples/checkout.py'],
]

for (const [number, [tool, program, file]] of examples.entries()) {
  test(`a bundle signed by plain ${tool} pays for a ticket`, async () => {
    const env = { ...process.env, KEY: network.keys[number], GATEWAY: network.gateways[0] }
    const { stdout } = await run(program, [file], { cwd: ROOT, env })

    assert.match(stdout, /status'?: 200/)
    assert.equal((await client.status(stdout.match(/0x[0-9a-f]{64}/)[0])).status, Status.applied)
    const account = privateKeyToAddress(env.KEY)
    const money = await client.call('sb_getBalance', { ledger: 'payments-0', account })
    const tickets = await client.call('sb_getTickets', { ledger: 'ticketing-0', event: 'cup-final', account })
    assert.deepEqual([money.value, tickets.value], [1_000_000 - 120, 1])
  })

  test(`after a lost answer, the example for ${tool} gives the bundle to send again, which buys once`, async (t) => {
    const deaf = createServer(async (request, response) => {
      const [body, headers] = [await text(request), { 'content-type': 'application/json' }]
      const answer = await (await fetch(network.gateways[0], { method: 'POST', headers, body })).text()
      body.includes('sb_sendAndWait') ? response.destroy() : response.writeHead(200, headers).end(answer)
    })
    await once(deaf.listen(0, '127.0.0.1'), 'listening')
    t.after(() => deaf.close())
    const env = { ...process.env, KEY: network.keys[number], GATEWAY: `http://127.0.0.1:${deaf.address().port}` }
    const place = { ledger: 'ticketing-0', event: 'cup-final', account: privateKeyToAddress(env.KEY) }
    const tickets = async () => (await client.call('sb_getTickets', place)).value
    const before = await tickets()

    const { stderr } = await run(program, [file], { cwd: ROOT, env }).catch((it) => it)
    assert.match(stderr, /running this again would buy twice/)
    assert.equal((await client.sendAndWait(JSON.parse(stderr.trim().split('\n').at(-1)))).status, Status.applied)
    assert.equal(await tickets(), before + 1)
  })
}

test('the example for eth-account gives up on a frozen gateway', async (t) => {
  const frozen = createServer(() => {})
  await once(frozen.listen(0, '127.0.0.1'), 'listening')
  t.after(() => frozen.close())
  const env = { ...process.env, KEY: network.keys[0], GATEWAY: `http://127.0.0.1:${frozen.address().port}` }
  const [, program, file] = examples[1]
  await assert.rejects(run(program, [file], { cwd: ROOT, env, timeout: 120_000 }), { stderr: /timed out/ })
})

test("the SDK's README buys a ticket", async () => {
  const [, code] = readFileSync(`${ROOT}/sdk/README.md`, 'utf8').match(/```js\n([^]*?)```/)
  const env = { ...process.env, KEY: network.keys[2], GATEWAY: network.gateways.join(',') }
  const { stdout } = await run(process.execPath, ['--input-type=module', '--eval', code], { cwd: ROOT, env })
  assert.match(stdout, /^paid and ticketed in link \d+\n$/)
})
