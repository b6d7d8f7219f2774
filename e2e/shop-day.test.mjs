// The example shop's day, with a ledger frozen and the builder killed, and then its back office.

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { after, test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { promisify } from 'node:util'
import { Code, connect, connectIndexer } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'
import { runDay } from '../examples/shop/day.mjs'
import { BINARY, PATIENCE_MS, replicasOf, startNetwork } from './network.mjs'

const network = await startNetwork(['--ledgers', 'payments=1,ticketing=1', '--gateways', '2'])
after(() => network.stop())
const client = await connect(network.gateways, { patienceMs: PATIENCE_MS })
const indexer = connectIndexer(network.indexer)
const run = async (...words) => (await promisify(execFile)(BINARY, [...words, '--indexer', network.indexer])).stdout

/** After how many ms of each part of the day, which group gets which signal, for 2 s. */
const FAULTS = {
  presale: [[50, 'SIGSTOP', 'payments-0']],
  carts: [[1200, 'SIGKILL', 'builder-0']],
  'sell-out': [[1000, 'SIGSTOP', 'ticketing-0'], [1500, 'SIGKILL', 'builder-0']],
  door: [[100, 'SIGKILL', 'ticketing-0']],
}

async function strike(faults) {
  for (const [afterMs, signal, group] of faults) {
    await sleep(afterMs)
    await network.struck(signal, replicasOf(group), () => sleep(2000))
  }
}

test('a day of the example shop', async (t) => {
  const during = (part, work) => Promise.all([work(), strike(FAULTS[part])])
  const banker = privateKeyToAccount(network.keys[0])
  const { organizer, event, takings } = await runDay({ client, indexer, banker, during, log: (line) => t.diagnostic(line) })

  await t.test('its CSV adds up to the takings, and has no formula', async () => {
    const csv = await run('feed', '--account', organizer, '--csv')
    const [columns, ...rows] = csv.trim().split('\n').map((line) => line.split(','))
    const column = (name) => rows.map((row) => row[columns.indexOf(name)])
    assert.equal(column('change').reduce((sum, change) => sum + Number(change), 0), takings)
    assert.ok(column('reference').includes("'=VOUCHER(0)"))
    const later = await run('feed', '--account', organizer, '--csv', '--after', column('cursor').at(-2))
    assert.equal(later, [columns, rows.at(-1), ''].join('\n'))
  })

  await t.test('the commands and the SDK show its seats, holders, sales and orders', async () => {
    assert.match(await run('seats', 'ticketing-0', event), /^ +1 \.\.r{7}s(r{9}s){3}r{9}\.(r{9}s){5}\n/)
    assert.match(await run('holders', 'ticketing-0', event, '--limit', '1'), /redeemed.*\nfor the others: --after 0x/)
    const [{ paid, paidBack }] = (await indexer.sales('ticketing-0', event)).value.takings
    assert.equal(paid - paidBack, takings)
    assert.equal((await indexer.holdings(organizer)).value.holdings[0].amount, takings)
    assert.equal((await indexer.history(organizer, { limit: 2 })).value.entries.length, 2)
    assert.equal((await indexer.orders('=VOUCHER(3)', { account: organizer })).value.entries.length, 1)
    assert.deepEqual((await indexer.alarms()).value.entries, [])
  })

  await t.test('a cursor that the index has not given ends a feed', async () => {
    await assert.rejects(indexer.follow({ after: 'f1-0000000000000000' }).next(), { code: Code.forked, message: /a restore/ })
    await assert.rejects(indexer.feed({ after: 'yesterday' }), { code: Code.invalidRequest })
  })
})
