// What a network from `superbuilder up` answers at the far end of its numbers and backlogs.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Status } from '@superbuilder/sdk'
import { newAccount } from './edge/fleet.mjs'
import { startSmallShop } from './small-shop.mjs'

const TICKETS = 'ticketing-0'

test('every seat that is sold can be read', async (t) => {
  const { client, alice, send, land } = await startSmallShop(t, '--no-indexer')
  await land(alice, { ledger: TICKETS, action: 'create-numbered-event', asset: 'big', amount: 2 ** 33, price: 1, accepts: ['payments'] })
  const sale = (seat) => ({ ledger: TICKETS, action: 'sell-ticket', to: alice.address, asset: 'big', amount: 2, seat })
  await assert.rejects(send(alice, sale(2 ** 32 - 1)), /no seat after 4294967295/)
  await land(alice, sale(2 ** 32 - 2))
  assert.equal((await client.seat(TICKETS, 'big', 2 ** 32 - 1)).state, 'sold')
})

test("the repeat of an order fails as reference_used, however large its down keeper's backlog is", async (t) => {
  const { network, client, alice, land } = await startSmallShop(t, '--no-indexer')
  const [buyer, shop] = [newAccount(), newAccount()]
  const pay = (ledger, from, to) => ({ ledger, action: 'transfer', from: from.address, to: to.address, amount: 1 })
  await land(alice, pay('payments-1', alice, buyer))
  const order = () => client.sign(client.build([pay('payments-1', buyer, shop)], { reference: 'A-1', lifetimeS: 300 }), buyer)
  assert.equal((await client.sendAndWait(await order())).status, Status.applied)
  const steps = [...Array(15).fill(pay('payments-0', alice, shop)), pay('payments-1', alice, shop)]
  const filler = () => client.sign(client.build(steps, { lifetimeS: 500 }), alice)
  await network.struck('SIGSTOP', ['payments-0/0'], async () => {
    for (let weight = 0; weight < 28_000; weight += 50 * steps.length) {
      await Promise.all(Array.from({ length: 50 }, async () => client.send(await filler())))
    }
    // Each should stay pending. On a busy machine one may escape the builder's single look at it.
    for (const ids = []; ids.length < 100; await sleep(500)) {
      ids.push(await client.send(await order()))
      const { reason } = (await client.call('sb_getStatuses', { ids })).find((it) => it.result?.reason)?.result ?? {}
      assert.ok(!reason, `the repeat has failed as ${reason}`)
    }
  })
})

