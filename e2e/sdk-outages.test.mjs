// The SDK against gateways that follow a script: outages, restores, new ledgers and slow lines.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Code, Status, connect } from '@superbuilder/sdk'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { knownIssue } from './known-issue.mjs'

const ID = `0x${'07'.repeat(32)}`
const APPLIED = { id: ID, status: Status.applied, link: 7 }
const CUT_OFF = { error: { code: Code.unavailable, message: 'cut off' } }
const HAS_LEFT = { error: { code: Code.pruned, message: 'pruned' } }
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
    const answer = method === 'sb_getNetwork' ? { result: info() } : script(method, params, response)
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

test('`outcomes` tells a single of a ledger that has left as pruned', async (t) => {
  const client = await connect(await gateway(t, () => ({ result: [HAS_LEFT] })))
  assert.deepEqual((await client.outcomes([ID]).next()).value, { id: ID, status: Status.pruned })
})

knownIssue('855: in a restored network, a single reads as never though another added ledger has left', /^it is not ruled out/, async (t) => {
  const id = `0x000000010001${'07'.repeat(26)}`
  const never = { id, status: Status.unknown, never: true }
  const script = (method) => ({ result: method === 'sb_getStatus' ? never : [HAS_LEFT] })
  const client = await connect(await gateway(t, script, () => ({ ...infoWith('founding', 'added', 'gone'), fixedPlaces: 1 })))
  assert.ok((await client.status(id)).never, 'it is not ruled out')
})

test('in a restored network, a single whose id the client has computed reads as never though another added ledger has left', async (t) => {
  const script = (method, { id }) => ({ result: method === 'sb_getStatus' ? { id, status: Status.unknown, never: true } : [HAS_LEFT] })
  const client = await connect(await gateway(t, script, () => ({ ...infoWith('founding', 'added', 'gone'), fixedPlaces: 1 })))
  assert.ok((await client.status(client.id(single(client, 'added')))).never, 'it is not ruled out')
})

test('a send that is refused for overload is never left for long, nor repeated sooner than asked', async (t) => {
  const refusal = (retryAfterMs) => ({ error: { code: Code.overloaded, message: '', data: { refused: { overloaded: { retryAfterMs } } } } })
  const script = () => (pauses.length < 6 ? refusal(pauses.length < 5 ? 1000 : 4000) : { result: ID })
  const [pauses, { setTimeout: wait }] = [[], globalThis]
  const client = await connect(await gateway(t, script))
  // The pauses are noted, and not waited out. Nobody is taken for silent meanwhile.
  t.mock.method(Math, 'random', () => 0)
  t.mock.method(globalThis, 'setTimeout', (work, ms, ...more) => {
    const isPause = work.name === 'attempt' && ms >= 1000
    if (isPause) pauses.push(ms)
    return wait(work, isPause ? 0 : ['attempt', 'askAgain'].includes(work.name) ? 30_000 : ms, ...more)
  })
  await client.call('sb_sendBundle')
  assert.deepEqual(pauses, [1000, 2000, 2000, 2000, 2000, 4000])
})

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

const NO_LEDGER = { error: { code: Code.invalidRequest, message: 'invalid request: this gateway knows no ledger "added"' } }
const single = (client, ledger) => client.build([{ ledger, action: 'transfer', from: alice.address }])

/** A client from before a restore, after which `us` has moved from place 2 to 1. All other ledgers say `never`. */
async function outdatedClient(t, atHome, fixedPlaces) {
  let info = infoWith('money', 'eu', 'us', 'lost')
  const item = (id) => (id.slice(10, 14) === '0001' ? atHome(id) : { result: { id, status: Status.unknown, never: true } })
  const script = (_, { id, ids, bundle, cancellation }) => (bundle ? { result: landed } : ids ? { result: ids.map(item) } : item(id ?? cancellation.id))
  const url = await gateway(t, script, () => info)
  const client = await connect(url)
  info = { ...infoWith('money', 'us', 'eu'), fixedPlaces }
  const [bundle, fresh] = [single(client, 'us'), await connect(url)]
  const landed = fresh.id(bundle)
  return { client, fresh, bundle, landed }
}

for (const [name, ask] of Object.entries({
  status: (client, id) => client.status(id),
  wait: (client, id) => client.wait(id),
  cancel: (client, id) => client.cancel(id, alice),
  outcomes: async (client, id) => (await client.outcomes([id]).next()).value,
})) {
  test(`\`${name}\` finds a single whose ledger has changed its place since its id was computed`, async (t) => {
    const { client, fresh, bundle, landed } = await outdatedClient(t, (id) => ({ result: { id, status: Status.applied } }))
    const outdated = client.id(bundle)
    for (const asker of [client, fresh]) assert.deepEqual(await ask(asker, outdated), { id: landed, status: Status.applied })
    assert.equal(client.id(bundle), landed)
  })

  if (name === 'status') continue
  test(`\`${name}\` outlasts a limit`, async (t) => {
    const answers = [{ error: { code: Code.overLimit, message: '' } }, { result: name === 'outcomes' ? [{ result: APPLIED }] : APPLIED }]
    assert.deepEqual(await ask(await connect(await gateway(t, () => answers.shift())), ID), APPLIED)
  })
}

test('`never` waits for a ledger that has left that place, and for no other', async (t) => {
  const { client, fresh, bundle } = await outdatedClient(t, () => CUT_OFF)
  assert.equal((await client.status(client.id(bundle))).never, undefined)
  assert.equal((await fresh.status(fresh.id(single(fresh, 'eu')))).never, true)
})

test("a client that never saw the old network does not say `never` while the single's ledger is down", async (t) => {
  for (const [fixedPlaces, never] of [[1, undefined], [2, true]]) {
    const { client, fresh, bundle } = await outdatedClient(t, () => CUT_OFF, fixedPlaces)
    assert.equal((await fresh.status(client.id(bundle))).never, never)
  }
})

test('a client learns from a send that a ledger has changed its place', async (t) => {
  const { client, bundle, landed } = await outdatedClient(t)
  await client.send({ bundle, signatures: [] })
  assert.equal(client.id(bundle), landed)
})

test('an idle client learns of a new builder group', { timeout: 30_000 }, async (t) => {
  t.mock.timers.enable({ apis: ['setInterval'] })
  const info = infoWith('money')
  const client = await connect(await gateway(t, () => {}, () => info))
  info.network.builders = [{ name: 'builder-1', fromExpiryS: 0 }]
  let nowMs = performance.now()
  t.mock.method(performance, 'now', () => nowMs)
  for (; !client.info.network.builders && !t.signal.aborted; await sleep(50)) {
    nowMs += 60_000
    t.mock.timers.tick(60_000)
  }
  assert.deepEqual(client.info, info)
})

test('a proxy is asked again if one of its gateways has missed a ledger', async (t) => {
  const refusal = { error: { code: Code.unknownLedger, message: '' } }
  const answers = [refusal, refusal, { result: ID }, NO_LEDGER, { result: { value: 5 } }]
  const client = await connect(await gateway(t, () => answers.shift() ?? refusal))
  const signed = { bundle: { steps: [] }, signatures: [] }
  assert.deepEqual([await client.send(signed), await client.balance('added', alice.address)], [ID, 5])
  await assert.rejects(client.send(signed), { code: Code.unknownLedger })
})

test('`blocks` is forked if no gateway has its ledger any more, and goes on if one does', async (t) => {
  let [info, refusals] = [infoWith('money', 'added'), 0]
  const script = (method, { height }) => (refusals-- > 0 ? NO_LEDGER : { result: method === 'sb_getBlock' ? block(height) : (height ?? { height: 0 }) })
  const blocks = (await connect(await gateway(t, script, () => info))).blocks('added')
  await blocks.next()
  refusals = 20
  assert.deepEqual((await blocks.next()).value, block(2))
  ;[info, refusals] = [infoWith('money'), Infinity]
  await assert.rejects(blocks.next(), { code: Code.forked })
})

test('a block that is arriving is not asked for again, and may take longer than the patience', async (t) => {
  let asked = 0
  const trickle = async (response) => {
    asked += 1
    for (let piece = 0; piece < 80; piece++, await sleep(50)) response.write(' ')
    response.end(JSON.stringify({ result: block(1) }))
  }
  const client = await connect(await gateway(t, (_method, _params, response) => void trickle(response)), { patienceMs: 3000 })
  assert.deepEqual([await client.call('sb_getBlock'), asked], [block(1), 1])
})

test('an answer that stalls is asked for again', async (t) => {
  let asked = 0
  const url = await gateway(t, (_method, _params, response) => (asked++ ? { result: block(1) } : void response.write('{')))
  assert.deepEqual(await (await connect(url)).call('sb_getBlock'), block(1))
})

test('a long request is given time to arrive', async (t) => {
  let asked = 0
  const url = await gateway(t, (_method, _params, response) => void (asked++, setTimeout(() => response.end('{"result":[]}'), 2500)))
  await (await connect(url)).call('sb_sendBundles', { bundles: ['0'.repeat(1_000_000)] })
  assert.equal(asked, 1)
})
