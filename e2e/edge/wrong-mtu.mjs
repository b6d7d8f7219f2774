// Drops every large packet on its way to the host of one ledger's leader, under a load that goes on until some of it lands.
// It needs a network namespace of its own: see wrong-mtu.test.mjs.
//
//   node wrong-mtu.mjs KIND...    the load: bundles, singles, or both

import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { networkInterfaces } from 'node:os'
import { dirname, join } from 'node:path'
import { Status } from '@superbuilder/sdk'
import { post, sleep, startShop, until } from './fleet.mjs'

const LEDGERS = { bundles: ['payments-0', 'payments-1'], singles: ['payments-0'] }
/** A call with so many transactions fills several packets. */
const BATCH = 8
const kinds = process.argv.slice(2)

assert.deepEqual(networkInterfaces(), {}, 'this needs a network namespace of its own')
execFileSync('ip', ['link', 'set', 'lo', 'up', 'mtu', '1500', 'gso_max_segs', '1'])
let [stop, isOver] = [undefined, false]
try {
  const { fleet, client, alice, payment } = await startShop({ after: (it) => (stop = it) })
  await fleet.land(fleet.issuer, ...LEDGERS.bundles.map((ledger) => ({ ledger, action: 'issue', to: alice.address, amount: 1e6 })))
  const hostOf = (id) => dirname(fleet.folder(id))
  const leader = await fleet.leader('payments-0')
  for (const group of ['builder-0', 'payments-1']) {
    const elsewhere = fleet.nodes().find((id) => id.startsWith(`${group}/`) && hostOf(id) !== hostOf(leader))
    await fleet.mustRun(`admin lead ${elsewhere}`)
  }

  /** Returns the id of one that is saved, if any is. */
  const sendBatch = async (kind, gateway, length) => {
    const bundles = await Promise.all(Array.from({ length }, () => payment(LEDGERS[kind], { lifetimeS: 300 })))
    const { result } = await post(fleet.gateways[gateway], 'sb_sendBundles', { bundles }).catch(() => ({}))
    return result?.[0].result
  }
  // With many small calls open, even the pings that ask after them become large.
  const keepSending = async (kind, gateway) => {
    for (; !isOver; await sleep(4)) void sendBatch(kind, gateway, 1)
  }
  const landEachKind = async () => {
    for (const kind of kinds) {
      const id = await until(`${kind} are saved`, () => sendBatch(kind, 1, BATCH))
      await until(`${kind} land`, async () => (await client.status(id).catch(() => ({}))).status === Status.applied)
    }
  }
  for (const kind of kinds) [0, 1].forEach((gateway) => void keepSending(kind, gateway))
  await landEachKind()

  const file = readFileSync(join(fleet.directory, 'operator', 'network.toml'), 'utf8')
  const [, address] = file.split(`[nodes."${leader}"]`)[1].match(/address = "(.*)"/)
  const rule = `ip daddr ${address} ip length > 1400 drop`
  assert.equal(await fleet.leader('payments-0'), leader)
  execFileSync('nft', ['-f', '-'], { input: `table ip mtu { chain in { type filter hook input priority 0; ${rule}; }; }` })
  await landEachKind()
  assert.notEqual(await fleet.leader('payments-0'), leader)
} finally {
  isOver = true
  await stop?.()
}
