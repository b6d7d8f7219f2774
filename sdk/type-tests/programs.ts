// What must compile against the SDK, and what must not. Nothing here is run.

import { type Bundle, type Client, type Failure, type NetworkInfo, Status, buildBundle } from '@superbuilder/sdk'
import { verifyReceipt } from '@superbuilder/sdk/receipts'
import type { Address, Hex } from 'viem'

export async function writtenForTheFirstRelease(client: Client, from: Address, id: Hex): Promise<number> {
  const network = { name: 'local', slotMs: 1000, maxLifetimeS: 600, ledgers: [{ name: 'payments-0', kind: 'payments' }] }
  const info: NetworkInfo = { network, typedData: client.info.typedData }
  const bundle: Bundle = buildBundle(info, [{ ledger: 'payments-0', action: 'transfer', from, amount: 1 }])
  const outcome = await client.wait(id)
  const failure: Failure = outcome.status === Status.failed ? outcome : { reason: "the program's own" }
  const foreseen: Failure | null = (await client.simulate(bundle)).failure
  const { value } = await client.call<{ value: number }>('sb_anything', { failure, foreseen })
  return bundle.steps.reduce((sum, step) => sum + step.amount, value)
}

export async function typedByTheApi(client: Client, account: Address, id: Hex): Promise<[number, Hex, boolean]> {
  // @ts-expect-error There is no such method.
  await client.request('sb_anything', {})
  // @ts-expect-error The account is missing.
  await client.request('sb_getBalance', { ledger: 'payments-0' })
  // @ts-expect-error There may be no such event.
  const { numbered } = await client.event('ticketing-0', 'cup-final')
  const { asOf } = await client.request('sb_getBalance', { ledger: 'payments-0', account })
  return [asOf.height, verifyReceipt(client.info, await client.receipt(id)), numbered]
}
