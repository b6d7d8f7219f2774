// A shop on the SDK: imported balances, reads, signing by two parties, references, subscriptions and receipts.

import assert from 'node:assert/strict'
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { after, test } from 'node:test'
import { Code, Status, connect } from '@superbuilder/sdk'
import { Forgery, verifyReceipt } from '@superbuilder/sdk/receipts'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { alterations } from './forgeries.mjs'
import { PATIENCE_MS, startNetwork, until } from './network.mjs'

const [buyer, seller] = [1, 2].map(() => privateKeyToAccount(generatePrivateKey()))
/** To whom `up` would give a million. */
const FIRST_USER = '0x9a7f44e5ab595d71c7acef61a80d066e231b1f19'
const folder = mkdtempSync(join(tmpdir(), 'superbuilder-shop-'))
const balances = join(folder, 'balances.csv')
writeFileSync(balances, `\ufeffAccount\tBalance\r\n${buyer.address}\t5000\r\n${FIRST_USER}\t0\r\n`, 'utf16le')
const shape = ['--ledgers', 'payments=1,ticketing=1,marketplace=1', '--gateways', '2']
const network = await startNetwork([...shape, '--balances', `payments-0=${balances}`])
after(() => network.stop().then(() => rmSync(folder, { recursive: true })))
/** Goes through the gateway that no test strikes. */
const client = await connect(network.gateways[1], { patienceMs: PATIENCE_MS })

const pay = (amount) => ({ ledger: 'payments-0', action: 'transfer', from: buyer.address, to: seller.address, amount })
const createItem = (asset) => ({ ledger: 'marketplace-0', action: 'create-item', from: seller.address, asset, amount: 10 })
const send = async (steps) => client.send(await client.sign(client.build(steps), buyer, seller))
const receiptOf = (id) => until('there is a receipt', () => client.receipt(id).catch(console.error))

async function land(steps) {
  const outcome = await client.wait(await send(steps))
  assert.equal(outcome.status, Status.applied, outcome.reason)
  return outcome
}

test('a ledger opens with the balances of its file, and with the test accounts that the file does not name', async () => {
  const [first, second] = network.keys.map((key) => privateKeyToAccount(key).address)
  assert.equal(first.toLowerCase(), FIRST_USER)
  const read = [buyer.address, seller.address, first, second].map((account) => client.balance('payments-0', account))
  assert.deepEqual(await Promise.all(read), [5000, 0, 0, 1_000_000])
})

test('reads show what has been created and bought', async () => {
  const terms = { from: seller.address, price: 7, accepts: ['payments'] }
  assert.equal(await client.event('ticketing-0', 'gala'), null)
  await land([
    pay(7),
    { ledger: 'ticketing-0', action: 'create-numbered-event', asset: 'gala', amount: 5, ...terms },
    { ledger: 'ticketing-0', action: 'buy-ticket', from: buyer.address, asset: 'gala', amount: 1, seat: 3, payment: 1 },
  ])
  await land([createItem('scarf'), { ledger: 'marketplace-0', action: 'list', asset: 'scarf', amount: 4, ...terms }])
  assert.equal((await client.event('ticketing-0', 'gala')).seatsLeft, 4)
  assert.equal(await client.tickets('ticketing-0', 'gala', buyer.address), 1)
  assert.equal(await client.seatOwner('ticketing-0', 'gala', 3), buyer.address.toLowerCase())
  assert.equal(await client.items('marketplace-0', 'scarf', seller.address), 6)
  assert.equal((await client.listing('marketplace-0', 'scarf', seller.address)).itemsLeft, 4)
})

test('two parties sign apart, and neither can change what the other has signed', async () => {
  const proposed = client.build([pay(30), createItem('portrait')])
  const { bundle, signature } = JSON.parse(JSON.stringify({ bundle: proposed, signature: await client.signAlone(proposed, seller) }))
  await assert.rejects(client.combine(bundle, signature), new RegExp(`${buyer.address} has not signed`, 'i'))
  const cheaper = { ...bundle, steps: bundle.steps.with(0, { ...bundle.steps[0], amount: 1 }) }
  const cheating = client.combine(cheaper, signature, await client.signAlone(cheaper, buyer))
  await assert.rejects(cheating, new RegExp(`${seller.address} has not signed`, 'i'))

  const signed = await client.combine(bundle, signature, await client.signAlone(bundle, buyer))
  assert.equal((await client.sendAndWait(signed)).status, Status.applied)
})

test('an order that is built and sent three times is paid once, and the failures lead to the bundle that paid', async () => {
  await land([{ ledger: 'ticketing-0', action: 'create-event', from: seller.address, asset: 'fair', amount: 9, price: 7, accepts: ['payments'] }])
  const steps = [pay(7), { ledger: 'ticketing-0', action: 'buy-ticket', from: buyer.address, asset: 'fair', amount: 1, payment: 1 }]
  for (const reference of [crypto.randomUUID(), '@marketplace-0/A-17']) {
    const attempt = async () => client.sendAndWait(await client.sign(client.build(steps, { reference }), buyer))
    assert.equal(await client.order(buyer.address, reference), null)
    const [paid, ...others] = (await Promise.all([1, 2, 3].map(attempt))).sort((one, other) => one.status - other.status)
    assert.deepEqual(others.map(({ reason }) => reason), ['reference_used', 'reference_used'])
    assert.equal(await client.order(buyer.address, reference), paid.id)
    assert.equal(await client.order(seller.address, reference), null)
    assert.equal(verifyReceipt(client.info, await receiptOf(paid.id)), paid.id)
  }
  assert.equal(await client.tickets('ticketing-0', 'fair', buyer.address), 2)
  for (const reference of ['', 'two words', '@17', 17]) assert.throws(() => client.build(steps, { reference }), /reference:/)
})

test('a closed sale takes only what its organizer has signed, and a voucher only once among all buyers', async () => {
  const event = { ledger: 'ticketing-0', from: seller.address, asset: 'encore' }
  await land([{ ...event, action: 'create-event', amount: 9, price: 25, accepts: ['payments'] }, { ...event, action: 'close-sale' }])
  const other = privateKeyToAccount(network.keys[1])
  const sell = async (fan, price, reference) => {
    const sale = { ...event, action: 'sell-ticket', to: fan.address, amount: 1, price, payment: 2 }
    const bundle = client.build([sale, { ...pay(price), from: fan.address }], { reference })
    const signatures = await Promise.all([seller, fan].map((it) => client.signAlone(bundle, it)))
    return (await client.sendAndWait(await client.combine(bundle, ...signatures))).reason
  }
  const unsigned = client.build([pay(25), { ...event, action: 'buy-ticket', from: buyer.address, amount: 1, payment: 1 }])
  assert.equal((await client.sendAndWait(await client.sign(unsigned, buyer))).reason, 'sale_closed')
  assert.deepEqual([await sell(buyer, 5, 'V-1'), await sell(other, 5, 'V-1'), await sell(other, 26)], [undefined, 'reference_used', 'wrong_amount'])
  assert.deepEqual(await Promise.all([buyer, other].map((it) => client.tickets('ticketing-0', 'encore', it.address))), [1, 0])
})

test('each of many outcomes comes once, and each applied one has a receipt', async () => {
  // More than 16 in a block give its Merkle tree a second level.
  const ids = await Promise.all(Array.from({ length: 40 }, () => send([pay(1)])))
  const unfunded = await send([pay(1_000_000)])
  const told = []
  for await (const { id, status } of client.outcomes([unfunded, ...ids, ids[0]])) told.push([id, status])
  assert.deepEqual(told.sort(), [[unfunded, Status.failed], ...ids.map((id) => [id, Status.applied])].sort())
  for (const id of ids) assert.equal(verifyReceipt(client.info, await receiptOf(id)), id)
})

for (const [name, steps] of Object.entries({ single: [pay(2)], bundle: [pay(2), createItem('badge')] })) {
  test(`the receipt of a ${name} passes, but not once anything in it is changed, nor with other keys`, async () => {
    const { id } = await land(steps)
    const receipt = await receiptOf(id)
    assert.equal(verifyReceipt(client.info, receipt), id)
    for (const forged of alterations(receipt)) assert.throws(() => verifyReceipt(client.info, forged), Forgery)
    const other = structuredClone(client.info)
    for (const ledger of other.network.ledgers) ledger.key = other.network.builders[0].key
    assert.throws(() => verifyReceipt(other, receipt), /in a signed block of payments-0/)
  })
}

test('a subscription ends when it is aborted, and when its ledger is unknown', async () => {
  const stop = new AbortController()
  const waiting = client.blocks('payments-0', { fromHeight: 1e9, signal: stop.signal }).next()
  const { height } = await client.request('sb_getHead', { ledger: 'payments-0' })
  assert.ok((await client.headers('payments-0').next()).value.header.height > height)
  stop.abort()
  await assert.rejects(waiting, { name: 'AbortError' })
  await assert.rejects(client.blocks('payments-9').next(), /payments-9/)
})

test('a subscription ends as forked at a block that does not follow the last', async (t) => {
  const headers = client.headers('payments-0', { fromHeight: 1 })
  const { value: first } = await headers.next()
  const request = client.request.bind(client)
  const rival = { ...first, header: { ...first.header, height: 2 } }
  t.mock.method(client, 'request', async (method, params) => (method === 'sb_getHeader' ? rival : request(method, params)))
  await assert.rejects(headers.next(), { code: Code.forked })
})

test('blocks go on with no gap when their gateway is killed', async () => {
  const both = await connect(network.gateways, { patienceMs: PATIENCE_MS })
  const blocks = both.blocks('payments-0')
  let { height } = (await blocks.next()).value.seal.header
  await network.struck('SIGKILL', ['gateway/0'], async () => {
    const landed = await land([pay(3)])
    for await (const { seal, own } of blocks) {
      assert.equal(seal.header.height, ++height)
      assert.equal(own.some(({ id }) => id === landed.id), height === landed.height)
      if (height === landed.height) break
    }
  })
})
