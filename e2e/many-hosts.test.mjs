// bench/many_hosts makes a whole run by itself. Its hosts are loopback addresses here, so no site can fall silent.

import assert from 'node:assert/strict'
import { spawnSync } from 'node:child_process'
import { randomInt } from 'node:crypto'
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { after, test } from 'node:test'
import { gunzipSync } from 'node:zlib'
import { BINARY, ROOT } from './network.mjs'

const SCENARIO = `
duration_s = 6
network = { payments = 1, ticketing = 1, gateways = 3, accounts = 1000, users = 200, merchants = 10 }
traffic = [{ name = "tickets", steps = ["pay", "ticket"], rate = 20, via = "proxy", reads = 1 }]
expect = { "bundles.lost" = 0, "bundles.applied" = { min = 1 } }
`
const PLAN = `
scenario = "scenario.toml"
fault = [{ at_s = 0.5, do = "pause", host_of = "payments-0/1", for_s = 2.2 }, { at_s = 3.5, do = "kill", site_of = "builder-0/0" }]
`
const folder = mkdtempSync(join(tmpdir(), 'superbuilder-e2e-'))
after(() => rmSync(folder, { recursive: true }))

test('a run on many hosts strikes them, audits all clients, accounts for its time and leaves nothing behind', () => {
  const subnet = `127.${randomInt(10, 255)}.${randomInt(255)}`
  const [work, out] = [join(folder, 'work'), join(folder, 'out')]
  writeFileSync(join(folder, 'scenario.toml'), SCENARIO)
  writeFileSync(join(folder, 'plan.toml'), PLAN)
  const sites = ['north', 'south', 'west'].map((site, place) => `--site=${site}=${subnet}.${place + 1}`)
  const options = [...sites, `--drivers=${subnet}.4,${subnet}.5`, '--reach=sh -c', '--lead-s=10', `--binary=${BINARY}`]
  const command = ['-B', 'bench/many_hosts', 'run', join(folder, 'plan.toml'), ...options, `--work=${work}`, `--out=${out}`]
  const ran = spawnSync('python3', command, { cwd: ROOT, encoding: 'utf8' })
  assert.equal(ran.status, 0, ran.stdout + ran.stderr)

  const report = JSON.parse(readFileSync(join(out, 'report.json')))
  assert.ok(report.checked_transactions > 0 && report.reads.sent > report.reads.failed)
  const ranIn = (host, node) =>
    JSON.parse(gunzipSync(readFileSync(join(out, `${subnet}.${host}.samples.json.gz`)))).seconds.map((second) => Boolean(second[node]?.['ran_s core']))
  assert.equal(ranIn(2, 'payments-0/1')[1], false)
  assert.equal(ranIn(2, 'payments-0/1')[5], true)
  assert.equal(ranIn(1, 'builder-0/0')[1], true)
  assert.equal(ranIn(1, 'builder-0/0')[5], false)
  assert.match(readFileSync(join(out, 'account.md'), 'utf8'), /The worst seconds/)
  assert.deepEqual(readdirSync(work), [])
})
