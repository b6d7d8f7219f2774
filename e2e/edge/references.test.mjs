// References in a network that `init` has laid out.

import { test } from 'node:test'
import { startShop } from './fleet.mjs'

test('the ledger that a description names first keeps the references', async (t) => {
  const { fleet, alice, shop } = await startShop(t, { network: { ledgers: '{ payments = 2, loyalty = 1 }' } })
  const reference = { ledger: 'payments-0', action: 'reference', data: `0x${Buffer.from('A-17').toString('hex')}` }
  await fleet.land(alice, reference, { ledger: 'payments-0', action: 'transfer', to: shop.address, amount: 1 })
})
