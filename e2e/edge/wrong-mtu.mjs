// Drops every large packet on its way to one ledger's leader, and goes on until all of a load has landed.
// It needs a network namespace of its own: see wrong-mtu.test.mjs.
//
//   node wrong-mtu.mjs KIND...    the load: bundles, singles, or both

import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { networkInterfaces } from 'node:os'
import { join } from 'node:path'
import { Status } from '@superbuilder/sdk'
import { post, sleep, startShop, until } from './fleet.mjs'

const LEDGERS = { bundles: ['payments-0', 'payments-1'], singles: ['payments-0'] }
/** A call with so many transactions fills several packets. */
const BATCH = 16
const BATCHES = 30

assert.deepEqual(networkInterfaces(), {}, 'this needs a network namespace of its own')
execFileSync('ip', ['link', 'set', 'lo', 'up', 'mtu', '1500', 'gso_max_segs', '1'])
let stop
try {
  const { fleet, client, payment } = await startShop({ after: (it) => (stop = it) })
  const [kinds, batches] = [process.argv.slice(2), []]
  for (let turn = 0; turn < BATCHES; turn++) {
    const sign = () => payment(LEDGERS[kinds[turn % kinds.length]], { lifetimeS: 300 })
    batches.push(await Promise.all(Array.from({ length: BATCH }, sign)))
  }

  const leader = await fleet.leader('payments-0')
  const file = readFileSync(join(fleet.directory, 'operator', 'network.toml'), 'utf8')
  const [, address, port] = file.split(`[nodes."${leader}"]`)[1].match(/address = "(.*)"[^]*?peer_port = (\d+)/)
  const rule = `ip daddr ${address} tcp dport ${port} ip length > 1400 counter drop`
  execFileSync('nft', ['-f', '-'], { input: `table ip mtu { chain in { type filter hook input priority 0; ${rule}; }; }` })

  const save = async (bundles, turn) => {
    await sleep(50 * turn)
    return until('a batch is saved', async () => {
      const { result } = await post(fleet.gateways[turn % 2], 'sb_sendBundles', { bundles })
      return result?.every((it) => it.result) && result.map((it) => it.result)
    })
  }
  for (const id of (await Promise.all(batches.map(save))).flat()) {
    await until('all have landed', async () => (await client.status(id).catch(() => ({}))).status === Status.applied)
  }
  assert.match(execFileSync('nft', ['list', 'ruleset'], { encoding: 'utf8' }), /counter packets [1-9]/)
  assert.notEqual(await fleet.leader('payments-0'), leader)
} finally {
  await stop?.()
}
