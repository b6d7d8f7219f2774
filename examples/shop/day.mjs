// One day of the shop: a presale, carts, a sell-out, refunds, the door and the books. It throws if anything is amiss.
// Start `superbuilder up`, export one of its keys as KEY, and run `node examples/shop/day.mjs`.

import assert from 'node:assert/strict'
import { setTimeout as sleep } from 'node:timers/promises'
import { fileURLToPath } from 'node:url'
import { Status, connect, connectIndexer } from '@superbuilder/sdk'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { Books, MONEY, Shop, TICKETS, transfer } from './shop.mjs'

const [FANS, SEATS, VOUCHERS, LAST_SEATS] = [300, 100, 20, 10]
const [PRICE, VOUCHER_PRICE, AGREED_SUM, POCKET_MONEY] = [50, 30, 15, 1000]
const [CART_S, ABANDONED_CART_S] = [300, 6]

const range = (first, count) => Array.from({ length: count }, (_, index) => first + index)
const each = (items, work) => Promise.all(items.map(work))
const newAccount = () => privateKeyToAccount(generatePrivateKey())
const isApplied = (outcome) => outcome.status === Status.applied
const landed = (outcome) => (assert.ok(isApplied(outcome), outcome.reason), outcome)

/** `during(part, work)` runs each part of the day, so that a test can break something meanwhile. */
export async function runDay({ client, indexer, banker, log = console.log, during = (_part, work) => work() }) {
  const [organizer, fans] = [newAccount(), range(0, FANS).map(newAccount)]
  const shop = new Shop(client, organizer, `show-${organizer.address.slice(2, 10).toLowerCase()}`)
  const [books, ofEvent] = [new Books(), { ledger: TICKETS, event: shop.event }]
  await each(range(0, FANS / 15), async (batch) => {
    const steps = fans.slice(15 * batch, 15 * (batch + 1)).map((fan) => transfer(banker, fan, POCKET_MONEY))
    landed(await client.sendAndWait(await client.sign(client.build(steps), banker)))
  })

  /** What the shop has been told: who has each seat, and which bundles have landed. */
  const [owners, ids] = [new Map(), []]
  const noted = (outcome) => (isApplied(outcome) && ids.push(outcome.id), outcome)
  const sell = async (fan, seat, price, voucher) => {
    const outcome = noted(await shop.checkOut(fan, seat, price, voucher))
    if (!isApplied(outcome)) return outcome
    assert.ok(!owners.has(seat), `seat ${seat} is sold twice`)
    owners.set(seat, fan)
    return outcome
  }
  landed(noted(await shop.open(SEATS, PRICE)))

  await during('presale', () =>
    each(range(0, VOUCHERS), async (number) => {
      const tries = await each([1, 2], (it) => sell(fans[2 * number + it], 2 * number + it, VOUCHER_PRICE, `=VOUCHER(${number})`))
      assert.deepEqual(tries.map((it) => it.reason).sort(), ['reference_used', undefined])
    }),
  )
  log(`presale: each of ${VOUCHERS} vouchers was tried by two fans, and used once`)

  const lastSeats = range(SEATS - LAST_SEATS + 1, LAST_SEATS)
  await during('carts', () =>
    each(range(1, SEATS - LAST_SEATS).filter((seat) => !owners.has(seat)), async (seat) => {
      landed(noted(await shop.putInCart(fans[seat], seat, CART_S)))
      assert.equal((await sell(fans[0], seat, PRICE)).reason, 'seat_taken')
      landed(await sell(fans[seat], seat, PRICE))
    }),
  )
  await books.catchUp(indexer, ofEvent, landed(noted(await shop.setPrice(PRICE))).id)
  log(`carts: ${(await indexer.seatMap(TICKETS, shop.event)).value.map}`)

  // The last seats are in carts. Half of those are paid for just as they lapse, and the others never.
  const carts = await each(lastSeats, async (seat) => landed(noted(await shop.putInCart(fans[seat], seat, ABANDONED_CART_S))))
  let tries = 0
  const payLate = async (seat, index) => {
    await sleep(carts[index].until * 1000 - Date.now())
    if (index % 2 === 0) await sell(fans[seat], seat, PRICE)
  }
  const chase = async (fan, number) => {
    for (; owners.size < SEATS; await sleep(300 + 700 * Math.random())) {
      const unsold = lastSeats.filter((seat) => !owners.has(seat))
      const seat = unsold[Math.floor(Math.random() * unsold.length)]
      tries += 1
      // Half of the fans take a cart first.
      if (number % 2 === 0 && !isApplied(noted(await shop.putInCart(fan, seat, CART_S)))) continue
      if (!isApplied(await sell(fan, seat, PRICE))) continue
      return assert.ok(Date.now() >= carts[lastSeats.indexOf(seat)].until * 1000, `seat ${seat} was taken out of a cart`)
    }
  }
  const chasers = fans.filter((_, number) => !lastSeats.includes(number))
  await during('sell-out', () => Promise.all([each(lastSeats, payLate), each(chasers, chase)]))
  assert.equal((await client.event(TICKETS, shop.event)).seatsLeft, 0)
  log(`sell-out: ${chasers.length} fans tried ${tries} times for the last ${LAST_SEATS} seats`)

  landed(noted(await shop.setPrice(100 * PRICE)))
  landed(noted(await shop.setPrice(PRICE)))
  // One of the first two seats was bought with a voucher, and the other at the full price.
  const refunds = [shop.refund(owners.get(1), 1), shop.refund(owners.get(2), 2), shop.takeBack(owners.get(50), 50, AGREED_SUM)]
  for (const outcome of await Promise.all(refunds)) landed(noted(outcome))
  for (const seat of [1, 2, 50]) owners.delete(seat)
  log('refunds: two seats at what they had cost, whatever the price was mistyped as, and one at an agreed sum')

  const guests = [...owners].filter(([seat]) => seat % 10 > 0)
  await during('door', () =>
    each(guests, async ([seat, fan]) => {
      const doors = await each([1, 2], async () => noted(await shop.admit(fan, seat)))
      assert.deepEqual(doors.map((it) => it.reason).sort(), ['redeemed', undefined])
    }),
  )
  log(`door: each of ${guests.length} tickets was shown at two doors at once, and opened one`)

  await books.catchUp(indexer, ofEvent, landed(noted(await shop.setPrice(PRICE))).id)
  assert.deepEqual(books.ids.toSorted(), ids.toSorted(), 'the feed has each bundle once')
  const takings = (VOUCHERS - 1) * VOUCHER_PRICE + (SEATS - VOUCHERS - 1) * PRICE - AGREED_SUM
  assert.deepEqual([books.sum(organizer.address, 'money'), await client.balance(MONEY, organizer.address)], [takings, takings])
  await each(fans, async ({ address }) => {
    assert.equal(POCKET_MONEY + books.sum(address, 'money'), await client.balance(MONEY, address))
    assert.equal(books.sum(address, 'tickets'), await client.tickets(TICKETS, shop.event, address))
  })
  const holders = (await indexer.holders(TICKETS, shop.event, { limit: FANS })).value.entries
  const listed = holders.flatMap(({ account, seats, redeemedSeats }) => [...seats, ...redeemedSeats].map((seat) => [seat, account]))
  assert.deepEqual(new Map(listed), new Map([...owners].map(([seat, fan]) => [seat, fan.address.toLowerCase()])))
  await each(listed, async ([seat, account]) => assert.equal(await client.seatOwner(TICKETS, shop.event, seat), account))
  log(`books: ${books.ids.length} bundles come to ${takings}, and agree with the ledgers for all ${FANS + 1} accounts`)
  return { organizer: organizer.address, event: shop.event, takings }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const client = await connect((process.env.GATEWAY ?? 'http://127.0.0.1:8545').split(','))
  const indexer = connectIndexer(process.env.INDEXER ?? 'http://127.0.0.1:8645')
  await runDay({ client, indexer, banker: privateKeyToAccount(process.env.KEY) })
}
