// A network of single replicas for one test, on which Alice and Bob have money and may create events.

import assert from 'node:assert/strict'
import { Status, connect } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'
import { PATIENCE_MS, startNetwork } from './network.mjs'

/** `options` are further ones for `superbuilder up`. */
export async function startSmallShop(t, ...options) {
  const network = await startNetwork(['--ledgers', 'payments=2,ticketing=1', '--replicas', '1', '--gateways', '1', ...options])
  t.after(() => network.stop())
  const client = await connect(network.gateways, { patienceMs: PATIENCE_MS })
  const [alice, bob] = network.keys.map((key) => privateKeyToAccount(key))
  const sign = (signer, ...steps) => client.sign(client.build(steps.map((step) => ({ from: signer.address, ...step }))), signer)
  const send = async (signer, ...steps) => client.sendAndWait(await sign(signer, ...steps))
  const land = async (signer, ...steps) => assert.equal((await send(signer, ...steps)).status, Status.applied)
  return { network, client, alice, bob, sign, send, land }
}
