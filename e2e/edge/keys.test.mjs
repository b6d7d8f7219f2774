// Receipts from before and after `superbuilder admin change-key`, as the SDK judges them, and the network file after it.

import assert from 'node:assert/strict'
import { readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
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

test('after changes of keys the network file has one `revision`, which an edit by hand raises', async (t) => {
  const { fleet, client } = await startShop(t)
  for (const whose of ['payments-0', 'authority']) await fleet.mustRun(`admin change-key ${whose}`)
  const path = join(fleet.directory, 'operator', 'network.toml')
  const raised = readFileSync(path, 'utf8').replace(/^revision = (.*)/gm, (_, number) => `revision = ${Number(number) + 1}`)
  writeFileSync(path, raised.replace(/^maxLifetimeS = .*/m, 'maxLifetimeS = 300'))
  await fleet.mustRun('admin finish')
  assert.equal((await client.call('sb_getNetwork')).network.maxLifetimeS, 300)
})
