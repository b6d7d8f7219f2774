// The SDK against gateways that follow a script: outages, restores and new ledgers.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { Code, Status, connect } from '@superbuilder/sdk'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'

const ID = `0x${'07'.repeat(32)}`
const APPLIED = { id: ID, status: Status.applied, link: 7 }
const CUT_OFF = { error: { code: Code.unavailable, message: 'cut off' } }
const alice = privateKeyToAccount(generatePrivateKey())

function infoWith(...names) {
  const fields = [{ name: 'network', type: 'string' }]
  const ledgers = names.map((name) => ({ name, kind: 'payments' }))
  return {
    network: { name: 'test', revision: names.length, maxLifetimeS: 600, ledgers },
    typedData: { domain: { name: 'test' }, types: { Bundle: fields, Cancel: fields } },
  }
}

/** Answers with what `script` returns, and stays silent if that is nothing. */
async function gateway(t, script, info = () => infoWith('money')) {
  const server = createServer(async (request, response) => {
    const { method, params } = await json(request)
    const answer = method === 'sb_getNetwork' ? { result: info() } : script(method, params)
    if (answer) response.end(JSON.stringify(answer))
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')
  t.after(() => server.close().closeAllConnections())
  return `http://127.0.0.1:${server.address().port}`
}

test('a proxy that has passed a send to a frozen gateway is asked again', async (t) => {
  const answers = [undefined, undefined, { result: APPLIED }, undefined, { error: { code: Code.expired, message: '' } }]
  const client = await connect(await gateway(t, () => answers.shift()))
  const signed = { bundle: { steps: [] }, signatures: [] }
  assert.deepEqual(await client.sendAndWait(signed), APPLIED)
  await assert.rejects(client.send(signed), { code: Code.outcomeUnknown })
})

test('`outcomes` leaves a gateway that is cut off', async (t) => {
  const urls = [CUT_OFF, { result: APPLIED }].map((item) => gateway(t, () => ({ result: [item] })))
  const client = await connect(await Promise.all(urls))
  assert.deepEqual((await client.outcomes([ID]).next()).value, APPLIED)
})

for (const [name, ask] of Object.entries({
  wait: (client) => client.wait(ID),
  cancel: (client) => client.cancel(ID, alice),
  outcomes: async (client) => (await client.outcomes([ID]).next()).value,
})) {
  test(`\`${name}\` outlasts an outage that is longer than the patience`, async (t) => {
    let answer = CUT_OFF
    const client = await connect(await gateway(t, () => answer), { patienceMs: 3000 })
    setTimeout(() => (answer = { result: name === 'outcomes' ? [{ result: APPLIED }] : APPLIED }), 4000)
    assert.deepEqual(await ask(client), APPLIED)
  })
}

/** It is sealed at `height` seconds. */
function block(height, ...linked) {
  const header = { height, parent: `hash ${height - 1}`, sealedAtMs: height * 1000 }
  return { seal: { header, hash: `hash ${height}` }, own: [], linked }
}

/** Reads all of `before`, and then asks for the next of `after`. */
async function nextAfterRestore(t, stream, before, after) {
  let chain = before
  const url = await gateway(t, (method, { height }) => {
    if (method === 'sb_getHead') return { result: { height: chain.length } }
    if (method === 'sb_waitForHeight') return { result: chain.length }
    if (height > chain.length) return { error: { code: Code.notFound, message: 'not found' } }
    return { result: method === 'sb_getBlock' ? chain[height - 1] : chain[height - 1].seal }
  })
  const items = (await connect(url))[stream]('money', { fromHeight: 1, signal: AbortSignal.timeout(30_000) })
  for (const _ of before) await items.next()
  chain = after
  return (await items.next()).value
}

test('`blocks` is forked if a restore has decided a link another way under the same headers', async (t) => {
  const voided = [block(1, { committed: [], void: [[0, ID]], settledAtMs: 2500 }), block(2)]
  const committed = [block(1, { committed: [{ id: ID }], void: [], settledAtMs: 2600 }), block(2)]
  assert.deepEqual(await nextAfterRestore(t, 'blocks', voided, [...voided, block(3)]), block(3))
  await assert.rejects(nextAfterRestore(t, 'blocks', voided, [...committed, block(3)]), { code: Code.forked })
  await assert.rejects(nextAfterRestore(t, 'blocks', committed, [...voided, block(3)]), { code: Code.forked })
})

test('`blocks` and `headers` are forked if a restore has shortened the chain', async (t) => {
  for (const stream of ['blocks', 'headers']) {
    await assert.rejects(nextAfterRestore(t, stream, [block(1), block(2)], [block(1)]), { code: Code.forked })
  }
})

test('a client learns of a new ledger when it signs or sends a bundle for it', async (t) => {
  const ledgers = ['money']
  const url = await gateway(t, () => ({ result: ID }), () => infoWith(...ledgers))
  const [signer, sender] = [await connect(url), await connect(url)]
  ledgers.push('added')
  const signed = await signer.sign(signer.build([{ ledger: 'added', action: 'transfer', from: alice.address }]), alice)
  await sender.send(signed)
  const id = (await connect(url)).id(signed.bundle)
  assert.deepEqual([signer.id(signed.bundle), sender.id(signed.bundle)], [id, id])
})
