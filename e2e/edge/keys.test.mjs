// Receipts from before and after `superbuilder admin change-key`, as the SDK judges them.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import { Forgery, verifyReceipt } from '@superbuilder/sdk/receipts'
import { startShop } from './fleet.mjs'

test('receipts from before and after a change of keys verify by the new description', async (t) => {
  const { fleet, client, payment } = await startShop(t)
  const pay = async () => client.receipt((await client.sendAndWait(await payment(['payments-0', 'payments-1']))).id)
  const [before, first] = [await client.call('sb_getNetwork'), await pay()]
  for (const group of ['payments-0', 'builder-0']) await fleet.mustRun(`admin change-key ${group}`)
  const [after, second] = [await client.call('sb_getNetwork'), await pay()]

  assert.deepEqual(Object.keys(after.network), Object.keys(before.network), 'old programs refuse any other field')
  assert.equal(verifyReceipt(after, first), verifyReceipt(before, first))
  assert.ok(verifyReceipt(after, second))
  assert.throws(() => verifyReceipt(before, second), Forgery)
})
