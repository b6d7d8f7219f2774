// Fills a small and a large event on a network of its own, and times each of the indexer's answers about them.
//
//     npm run build --workspace sdk && SUPERBUILDER=target/release/superbuilder node bench/shop.mjs

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { randomBytes } from 'node:crypto'
import { promisify } from 'node:util'
import { Status, connect, connectIndexer } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'
import { BINARY, PATIENCE_MS, startNetwork, until } from '../e2e/network.mjs'

const ledger = 'ticketing-0'
/** Each event's holders, and the seats of each. */
const EVENTS = { small: [96, 1], arena: [20_000, 1], largest: [3125, 64] }
/** Heavy bundles get only a share of each slot, so more would be refused. */
const AT_ONCE = 8

const network = await startNetwork(['--ledgers', 'payments=1,ticketing=1', '--replicas', '1'])
const [client, indexer] = [await connect(network.gateways, { patienceMs: PATIENCE_MS }), connectIndexer(network.indexer)]
const organizer = privateKeyToAccount(network.keys[0])
const run = (...words) => promisify(execFile)(BINARY, [...words, '--indexer', network.indexer], { maxBuffer: 2 ** 28 })

async function land(steps) {
  const outcome = await client.sendAndWait(await client.sign(client.build(steps), organizer))
  assert.equal(outcome.status, Status.applied, outcome.reason)
}

async function fill(asset, holders, amount) {
  const step = { ledger, from: organizer.address, asset }
  await land([{ ...step, action: 'create-numbered-event', amount: holders * amount, price: 1, accepts: ['payments'] }])
  const sale = (_, index) => ({ ...step, action: 'sell-ticket', to: `0x${randomBytes(20).toString('hex')}`, seat: 1 + index * amount, amount })
  const sales = Array.from({ length: holders }, sale)
  // A step on a second ledger makes it a bundle, which does not wait for a slot.
  const token = { ledger: 'payments-0', action: 'transfer', from: organizer.address, to: organizer.address, amount: 1 }
  const sell = async () => {
    while (sales.length > 0) await land([token, ...sales.splice(0, amount > 1 ? 3 : 15)])
  }
  await Promise.all(Array.from({ length: AT_ONCE }, sell))
  await until('it is indexed', () => indexer.sales(ledger, asset).then((it) => it.value.seatsLeft === 0, () => false))
}

async function time(name, ask) {
  const [timesMs, answers] = [[], []]
  for (let count = 0; count < 7; count++) {
    const began = performance.now()
    answers.push(await ask())
    timesMs.push(performance.now() - began)
  }
  const [median, longest] = [3, 6].map((at) => timesMs.toSorted((one, other) => one - other)[at].toFixed(1))
  console.log(`${name}: ${median} ms, at most ${longest}, for ${JSON.stringify(answers[0]).length} bytes`)
}

try {
  for (const [event, shape] of Object.entries(EVENTS)) await fill(event, ...shape)
  for (const event of Object.keys(EVENTS)) {
    await time(`${event}: sb_getSeat`, () => client.seat(ledger, event, 50))
    await time(`${event}: sb_getSeatMap`, () => indexer.seatMap(ledger, event))
    for (const limit of [1, 500]) {
      await time(`${event}: sb_getHolders of ${limit}`, () => indexer.holders(ledger, event, { limit }))
      await time(`${event}: sb_getFeed of ${limit}`, () => indexer.feed({ ledger, event, limit }))
    }
    await time(`${event}: seats`, () => run('seats', ledger, event))
    await time(`${event}: feed --csv`, () => run('feed', '--ledger', ledger, '--event', event, '--csv'))
  }
  await time("the organizer's sb_getFeed of 1", () => indexer.feed({ account: organizer.address, limit: 1 }))
} finally {
  await network.stop()
}
