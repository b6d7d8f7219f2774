// The SDK against a running network, whose gateways and ledgers die and freeze.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { text } from 'node:stream/consumers'
import { after, beforeEach, test } from 'node:test'
import { ANYONE, Code, Status, connect } from '@superbuilder/sdk'
import { createWalletClient, http } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { replicasOf, startNetwork, until } from './network.mjs'

const network = await startNetwork()
after(() => network.stop())
const [alice, bob] = network.keys.map((key) => privateKeyToAccount(key))
/** Goes through the gateway that no test strikes. */
const client = await connect(network.gateways[1])
const { value: event } = await client.call('sb_getEvent', { ledger: 'ticketing-0', event: 'cup-final' })

beforeEach(() =>
  until('gateway 0 is ready', () =>
    fetch(`${network.gateways[0]}/readyz`).then(
      (it) => it.ok,
      () => false,
    ),
  ),
)

const pay = (payer, to, amount, ledger = 'payments-0') => ({
  ledger,
  action: 'transfer',
  from: payer.address,
  to,
  amount,
})

const checkout = (buyer, ledger) => [
  pay(buyer, event.organizer, event.price, ledger),
  { ledger: 'ticketing-0', action: 'buy-ticket', from: buyer.address, asset: 'cup-final', amount: 1, payment: 1 },
]

const signedCheckout = (ledger) => client.sign(client.build(checkout(alice, ledger)), alice)

/** Checks that `work` costs Alice the price of exactly so many tickets, and gets her as many. */
async function buys(tickets, work, ledger = 'payments-0') {
  const holdings = async () => [
    (await client.call('sb_getBalance', { ledger, account: alice.address })).value,
    (await client.call('sb_getTickets', { ledger: 'ticketing-0', event: 'cup-final', account: alice.address })).value,
  ]
  const before = await holdings()
  await work()
  assert.deepEqual(await holdings(), [before[0] - tickets * event.price, before[1] + tickets])
}

/** A gateway that tells a client what `answer` makes of the real one's answer, or hangs up if that is nothing. */
async function meddler(t, answer, method = 'sb_sendBundle') {
  const server = createServer(async (request, response) => {
    const body = await text(request)
    const real = await fetch(network.gateways[1], {
      method: 'POST',
      headers: { 'content-type': 'application/json' },
      body,
    })
    const told = JSON.parse(body).method === method ? answer(await real.json()) : await real.json()
    told ? response.end(JSON.stringify(told)) : response.destroy()
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')
  t.after(() => server.close())
  return `http://127.0.0.1:${server.address().port}`
}

test('a checkout lands once under the id worked out beforehand, however often it is sent', () =>
  buys(1, async () => {
    const signed = await signedCheckout()
    const id = client.id(signed.bundle)
    assert.equal((await client.status(id)).status, Status.unknown)
    assert.deepEqual(await Promise.all([client.send(signed), client.send(signed)]), [id, id])
    const outcome = await client.wait(id)
    assert.equal(outcome.status, Status.applied)
    assert.deepEqual(await client.sendAndWait(signed), outcome)
  }))

test("an outcome gives a single's height or a bundle's link, and either leads to the blocks that hold it", async () => {
  const single = await client.sendAndWait(await client.sign(client.build([pay(bob, event.organizer, 5)]), bob))
  assert.deepEqual(Object.keys(single).sort(), ['height', 'id', 'status'])
  const { own } = await client.call('sb_getBlock', { ledger: 'payments-0', height: single.height })
  assert.ok(own.some(({ id }) => id === single.id))

  const { id, link, ...rest } = await client.sendAndWait(await signedCheckout())
  assert.deepEqual(rest, { status: Status.applied })
  for (const ledger of ['payments-0', 'ticketing-0']) {
    const { height } = (await client.call('sb_getPart', { ledger, id })).included
    const { seal, linked } = await client.call('sb_getBlock', { ledger, height })
    assert.ok(linked[0].committed.some((bundle) => bundle.id === id))
    assert.equal(seal.header.links[0].number, link)
    const certificate = await client.call('sb_getCertificate', { group: 'builder-0', link, ledger })
    assert.deepEqual(certificate.link, { height, slot: seal.header.slot, group: 'builder-0', number: link })
  }
})

test('a client whose patience has no end does not give up at once', async () => {
  const patient = await connect(network.gateways[1], { patienceMs: Infinity })
  const { status } = await patient.sendAndWait(await client.sign(client.build([pay(bob, alice.address, 1)]), bob))
  assert.equal(status, Status.applied)
})

test('a bundle lives for 60 s unless told otherwise', (t) => {
  t.mock.method(Date, 'now', () => 1_000_000)
  assert.equal(client.build(checkout(alice)).expiresAt, 1060)
  assert.equal(client.build(checkout(alice), { lifetimeS: 5 }).expiresAt, 1005)
})

test('a single is signed by two, a key and a wallet client, in either order', async () => {
  const wallet = createWalletClient({ account: bob, transport: http(network.gateways[1]) })
  const bundle = client.build([pay(alice, bob.address, 5, 'payments-1'), pay(bob, alice.address, 5, 'payments-1')])
  await assert.rejects(client.sign(bundle, alice), /must sign/)
  const { id, status } = await client.sendAndWait(await client.sign(bundle, wallet, alice))
  assert.deepEqual([id, status], [client.id(bundle), Status.applied])
})

test('a simulation foretells a failure, which is an outcome and not an error', async () => {
  const pauper = privateKeyToAccount(generatePrivateKey())
  const bundle = client.build(checkout(pauper))
  const failure = { reason: 'insufficient_funds', step: 1, ledger: 'payments-0' }
  assert.deepEqual((await client.simulate(bundle)).failure, failure)
  const outcome = await client.sendAndWait(await client.sign(bundle, pauper))
  assert.deepEqual(outcome, { id: client.id(bundle), status: Status.failed, ...failure })
  await buys(0, async () => assert.equal((await client.simulate(client.build(checkout(alice)))).failure, null))
})

test('a refusal is an error with its code', async () => {
  const astray = await client.sign(client.build([pay(alice, bob.address, 5, 'payments-9')]), alice)
  await assert.rejects(client.send(astray), { code: Code.unknownLedger })
  const { signatures } = await signedCheckout()
  await assert.rejects(client.send({ bundle: client.build(checkout(alice)), signatures }), { code: 1009 })
  const expired = await client.sign(client.build(checkout(alice), { lifetimeS: -5 }), alice)
  await assert.rejects(client.send(expired), { code: Code.expired })
})

test('a bundle that waits for a frozen ledger is cancelled, and one that has landed is not', async () => {
  const cancel = async () => {
    const id = await client.send(await signedCheckout('payments-1'))
    await assert.rejects(client.cancel(id, bob))
    assert.equal((await client.cancel(id, alice)).reason, 'cancelled')
  }
  await buys(0, () => network.struck('SIGSTOP', replicasOf('payments-1'), cancel), 'payments-1')
  const landed = await client.sendAndWait(await signedCheckout())
  assert.equal((await client.cancel(landed.id, alice)).status, Status.applied)
})

for (const [fate, signal] of [
  ['frozen', 'SIGSTOP'],
  ['killed', 'SIGKILL'],
]) {
  test(`a send gets past a ${fate} gateway, and lands once`, () =>
    buys(1, async () => {
      const [both, signed] = [await connect(network.gateways), await signedCheckout()]
      const { status } = await network.struck(signal, ['gateway/0'], () => both.sendAndWait(signed))
      assert.equal(status, Status.applied)
    }))

  test(`a wait outlives a gateway that is ${fate} in the middle of it`, () =>
    buys(1, async () => {
      const both = await connect(network.gateways)
      const outcome = both.wait(await both.send(await signedCheckout()))
      assert.equal((await network.struck(signal, ['gateway/0'], () => outcome)).status, Status.applied)
    }))
}

test('with its only gateway frozen a send ends as outcome unknown, and sending again lands once', () =>
  buys(1, async () => {
    const [one, signed] = [await connect(network.gateways[0], { patienceMs: 2000 }), await signedCheckout()]
    await network.struck('SIGSTOP', ['gateway/0'], () =>
      assert.rejects(one.send(signed), { code: Code.outcomeUnknown }),
    )
    assert.equal((await client.sendAndWait(signed)).status, Status.applied)
  }))

for (const [cause, error] of [
  ['the moment', { code: Code.expired, message: 'the bundle has expired' }],
  ['the gateway', { code: Code.unknownLedger, message: 'step 2 names the unknown ledger ticketing-0' }],
]) {
  test(`after a lost answer, a refusal that depends on ${cause} is not passed on`, (t) =>
    buys(1, async () => {
      const answers = [undefined, { error }]
      const [unlucky, signed] = [await connect(await meddler(t, () => answers.shift())), await signedCheckout()]
      await assert.rejects(unlucky.send(signed), { code: Code.outcomeUnknown })
      assert.equal((await client.wait(client.id(signed.bundle))).status, Status.applied)
    }))
}

test("a gateway that does not know an id's group is passed over", async (t) => {
  const outcome = await client.sendAndWait(await signedCheckout())
  const unknownHome = () => ({ error: { code: Code.unknownHome, message: 'unknown home' } })
  const both = await connect([await meddler(t, unknownHome, 'sb_getStatus'), network.gateways[1]])
  assert.deepEqual(await both.status(outcome.id), outcome)
})

test('an id whose group no gateway knows is an error, and not a bundle that was never saved', async () => {
  const impatient = await connect(network.gateways, { patienceMs: 2000 })
  await assert.rejects(impatient.status(`0x${'7'.repeat(64)}`), { code: Code.unknownHome })
})

test('a send that is refused for overload is tried again', (t) =>
  buys(1, async () => {
    const data = { refused: { overloaded: { retryAfterMs: 20 } } }
    const answers = [{ error: { code: Code.overloaded, message: 'overloaded', data } }]
    const patient = await connect(await meddler(t, (real) => answers.shift() ?? real, 'sb_sendAndWait'))
    assert.equal((await patient.sendAndWait(await signedCheckout())).status, Status.applied)
    assert.deepEqual(answers, [])
  }))

test('when no gateway answers, the error says why each did not', async (t) => {
  const [proxy, closed] = [createServer((_, response) => response.writeHead(502).end('<html>')), createServer()]
  for (const server of [proxy, closed]) await once(server.listen(0, '127.0.0.1'), 'listening')
  t.after(() => proxy.close())
  const urls = [proxy, closed].map((it) => `http://user:secret@127.0.0.1:${it.address().port}`)
  closed.close()
  const { message, cause } = await connect(urls, { patienceMs: 2000 }).catch((it) => it)
  assert.match(message, /HTTP 502.*ECONNREFUSED/)
  assert.doesNotMatch(message, /secret/)
  assert.ok(cause instanceof Error)
})

test('gateways that are cut off are passed over without a pause', async (t) => {
  // With a pause after each, these would take longer than a client's patience.
  const cutOff = createServer((_, response) =>
    response.end(JSON.stringify({ error: { code: Code.unavailable, message: 'cut off' } })),
  ).listen(0, '127.0.0.1')
  t.after(() => cutOff.close())
  await once(cutOff, 'listening')
  const urls = Array.from({ length: 45 }, (_, place) => `http://127.0.0.1:${cutOff.address().port}/${place}`)
  assert.deepEqual((await connect([...urls, network.gateways[1]])).info, client.info)
})

test('a network that stays overloaded is asked ever more rarely', async (t) => {
  const data = { refused: { overloaded: { retryAfterMs: 10 } } }
  let attempts = 0
  const refuse = () => ((attempts += 1), { error: { code: Code.overloaded, message: 'overloaded', data } })
  const impatient = await connect(await meddler(t, refuse), { patienceMs: 700 })
  const signed = await signedCheckout()
  await assert.rejects(impatient.send(signed))
  // Eight pauses come to 790 ms at least.
  assert.ok(attempts <= 8, `${attempts} attempts`)
  await client.wait(client.id(signed.bundle))
})

test('the issuer closes a ledger, and lets one organiser in', async () => {
  const issuer = privateKeyToAccount(network.issuerKey)
  const ledger = 'ticketing-0'
  const run = async (signer, step) =>
    client.sendAndWait(await client.sign(client.build([{ ledger, from: signer.address, ...step }]), signer))
  const gig = { action: 'create-event', asset: 'gig', amount: 5, price: 1, accepts: ['payments'] }
  assert.equal(await client.mayCreate(ledger, bob.address), true)
  await run(issuer, { action: 'revoke', to: ANYONE })
  assert.equal(await client.mayCreate(ledger, bob.address), false)
  assert.equal((await run(bob, gig)).reason, 'not_authorised')
  await run(issuer, { action: 'grant', to: bob.address })
  assert.equal((await run(bob, gig)).status, Status.applied)
})

test('a mistyped address is refused before anything is signed, and one in a single case is taken', async () => {
  const meant = '0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed'
  const typed = meant.replace('605', '650')
  const balance = (account) => client.call('sb_getBalance', { ledger: 'payments-0', account })
  assert.throws(() => client.build([pay(alice, typed, 1)]), /checksum/)
  const byHand = client.build([pay(alice, meant, 1)])
  byHand.steps[0].to = typed
  await assert.rejects(client.sign(byHand, alice), /checksum/)
  await assert.rejects(balance(typed), /checksum/)

  for (const to of [meant, meant.toLowerCase(), `0x${meant.slice(2).toUpperCase()}`]) {
    await client.sendAndWait(await client.sign(client.build([pay(alice, to, 1)]), alice))
  }
  assert.equal((await balance(meant)).value, 3)
})

test('a number may be a bigint, and an unused field undefined', async () => {
  const step = { ...pay(alice, bob.address, 5n), seat: undefined, asset: undefined, accepts: undefined }
  const { height } = await client.sendAndWait(await client.sign(client.build([step]), alice))
  const block = await client.call('sb_getBlock', { ledger: 'payments-0', height: BigInt(height) })
  assert.equal(block.own.at(-1).bundle.steps[0].amount, 5)
  assert.throws(() => client.build([pay(alice, bob.address, 2n ** 53n + 1n)]), RangeError)
})

test('a user and password in a URL reach the proxy as a header', async (t) => {
  const proxy = createServer(({ headers }, response) => response.end(JSON.stringify({ result: headers.authorization })))
  await once(proxy.listen(0, '127.0.0.1'), 'listening')
  t.after(() => proxy.close())
  const { info } = await connect(`http://shop:s%40fé@127.0.0.1:${proxy.address().port}`)
  assert.equal(info, `Basic ${Buffer.from('shop:s@fé').toString('base64')}`)
})

test('a bundle with hints lands, also if they are wrong', async () => {
  const hinting = await connect(network.gateways[1], { hints: true })
  await buys(2, async () => {
    for (const spoil of [(hint) => hint, () => `0x${'00'.repeat(96)}`]) {
      const signed = await hinting.sign(hinting.build(checkout(alice)), alice)
      const outcome = await hinting.sendAndWait({ ...signed, hints: signed.hints.map(spoil) })
      assert.equal(outcome.status, Status.applied)
    }
  })
})
