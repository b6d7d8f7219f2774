// A bundle that lacks something waits only for those that may bring it.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { newAccount } from './edge/fleet.mjs'
import { until } from './network.mjs'
import { startSmallShop } from './small-shop.mjs'

const TICKETS = 'ticketing-0'

test('a hopeless bundle does not wait for a sale that can bring it nothing', async (t) => {
  const { network, client, alice, bob, sign, send, land } = await startSmallShop(t, '--no-indexer')
  const event = (asset) => ({ ledger: TICKETS, action: 'create-event', asset, amount: 9, price: 10, accepts: ['payments'] })
  await land(alice, event('opera'), event('derby'))
  const sale = client.build([
    { ledger: 'payments-1', action: 'transfer', from: bob.address, to: alice.address, amount: 10 },
    { ledger: TICKETS, action: 'sell-ticket', from: alice.address, to: bob.address, asset: 'opera', amount: 1, price: 10, payment: 1 },
  ], { lifetimeS: 300 })
  const to = newAccount().address
  const refund = [
    { ledger: 'payments-0', action: 'transfer', to, amount: 10 },
    { ledger: TICKETS, action: 'refund-ticket', to, asset: 'derby', amount: 1, payment: 1 },
  ]
  assert.equal((await send(alice, ...refund)).reason, 'not_owned')
  await network.struck('SIGSTOP', ['payments-1/0'], async () => {
    await client.send(await client.sign(sale, alice, bob))
    await sleep(2000)
    // Rounds take some 40 ms. A busy machine can only make it later.
    const deadlineMs = performance.now() + 2000
    const id = await client.send(await sign(alice, ...refund))
    await until('it fails', async () => {
      const { reason } = await client.status(id)
      assert.ok(performance.now() < deadlineMs, 'it has waited for two slots')
      return reason
    })
  })
})
