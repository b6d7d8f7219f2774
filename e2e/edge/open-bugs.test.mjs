// Open bugs that a deployed network shows. docs/reference/limits.md describes each under its number.

import { knownIssue } from '../known-issue.mjs'
import { startShop } from './fleet.mjs'

knownIssue('854: the ledger that a description names first keeps the references', /this reference belongs on loyalty-0/, async (t) => {
  const { fleet, alice, shop } = await startShop(t, { network: { ledgers: '{ payments = 2, loyalty = 1 }' } })
  const reference = { ledger: 'payments-0', action: 'reference', data: `0x${Buffer.from('A-17').toString('hex')}` }
  await fleet.land(alice, reference, { ledger: 'payments-0', action: 'transfer', to: shop.address, amount: 1 })
})
