// How a shop learns what has become of its orders: from `send`, from the feed, and from a busy indexer.

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { once } from 'node:events'
import { readdirSync, readFileSync, statSync } from 'node:fs'
import { request } from 'node:http'
import { join } from 'node:path'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { newAccount, post } from './edge/fleet.mjs'
import { BINARY, until } from './network.mjs'
import { startSmallShop } from './small-shop.mjs'

const TICKETS = 'ticketing-0'
const run = (...words) => new Promise((done) => execFile(BINARY, words, (_, printed) => done(printed)))

test('the CSV has a row for an order that changes no balance', async (t) => {
  const { network, client, alice } = await startSmallShop(t)
  const event = { ledger: TICKETS, action: 'create-event', from: alice.address, asset: 'opera', amount: 9, price: 1, accepts: ['payments'] }
  const { id } = await client.sendAndWait(await client.sign(client.build([event], { reference: 'A-1' }), alice))
  const feed = (...more) => run('feed', '--account', alice.address, '--indexer', network.indexer, ...more)
  await until('it is indexed', async () => (await feed('--json')).includes(id))
  assert.ok((await feed('--csv')).endsWith(`,${id},'A-1,create-event,,,,,\n`))
})

test('`send` says that an order has landed, whatever its repeat has failed as', async (t) => {
  const { network, alice } = await startSmallShop(t, '--no-indexer')
  const options = ['--gateway', network.gateways[0], '--key', network.keys[1], '--reference', 'A-1', '--json']
  const pay = async (ledger, ...more) => JSON.parse(await run('send', ...options, ...more, `${ledger} transfer to=${alice.address} amount=1`))
  const first = await pay('payments-0')
  // The keeper is down until the repeat has expired.
  const { repeat } = await network.struck('SIGSTOP', ['payments-0/0'], async () => {
    const repeat = pay('payments-1', '--expires-s', '10')
    await sleep(12_000)
    return { repeat }
  })
  assert.equal((await repeat).usedBy, first.id)
})

test('an indexer drops the calls of clients that have hung up', async (t) => {
  const { network, alice, land } = await startSmallShop(t)
  const [seats, params] = [64 * 3 * 40, { ledger: TICKETS, event: 'stadium' }]
  await land(alice, { ledger: TICKETS, action: 'create-numbered-event', asset: 'stadium', amount: seats, price: 1, accepts: ['payments'] })
  const sale = (seat) => ({ ledger: TICKETS, action: 'sell-ticket', to: newAccount().address, asset: 'stadium', amount: 64, seat })
  const sell = (seat) => land(alice, sale(seat), sale(seat + 64), sale(seat + 128))
  for (let seat = 1; seat < seats; seat += 192) await sell(seat)
  await until('it is sold out', async () => (await post(network.indexer, 'sb_getSales', params)).result?.value?.seatsLeft === 0)

  // The indexer runs within `up`. Its work is measured in processor time, which a busy machine does not stretch.
  const ticks = () => readFileSync(`/proc/${network.pid}/stat`, 'utf8').split(' ').slice(13, 15).reduce((sum, it) => sum + Number(it), 0)
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method: 'sb_getSeatMap', params })
  const ask = () => request(network.indexer, { method: 'POST', agent: false, headers: { 'content-type': 'application/json' } }).end(body)
  const answered = async (call) => once((await once(call, 'response'))[0].resume(), 'end')
  const atStart = ticks()
  await Promise.all(Array.from({ length: 200 }, () => answered(ask())))
  const forAll = ticks() - atStart

  const calls = Array.from({ length: 200 }, () => ask().on('error', () => {}))
  await Promise.all([...calls.map((call) => once(call, 'finish')), Promise.any(calls.map((call) => once(call, 'response')))])
  calls.forEach((call) => call.destroy())
  const atHangUp = ticks()
  await answered(ask())
  assert.ok(ticks() - atHangUp < forAll / 2, `${ticks() - atHangUp} ticks went on abandoned calls, of ${forAll} for all`)
})

test("an index's size counts its write-ahead log", async (t) => {
  const { network, alice, land } = await startSmallShop(t)
  await land(alice, { ledger: 'payments-0', action: 'transfer', to: newAccount().address, amount: 1 })
  const ask = async () => (await post(network.indexer, 'sb_getHistory', { account: alice.address }).catch(() => ({}))).result
  const files = () => readdirSync(network.directory, { recursive: true }).filter((it) => /index\.sqlite(-wal)?$/.test(it))
  const sizes = () => files().map((it) => statSync(join(network.directory, it)).size)
  await until('the payment is indexed', async () => (await ask())?.value.entries.length)
  const [bytes, { disk }] = [sizes().reduce((sum, size) => sum + size), await ask()]
  assert.ok(disk.usedBytes >= bytes, `the index takes ${bytes} bytes, and says ${disk.usedBytes}`)
})
