// `superbuilder run` drives EVM ledgers through faults and audits them. Then another EVM replays their chains.

import assert from 'node:assert/strict'
import { spawnSync } from 'node:child_process'
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { after, before, test } from 'node:test'
import { BINARY, ROOT } from './network.mjs'
import { replay } from './replay/ethereumjs.mjs'

const directory = mkdtempSync(join(tmpdir(), 'superbuilder-replay-'))
const [money, tickets] = ['payments-1', 'ticketing-0'].map((ledger) => join(directory, 'eth', ledger))

before(() => {
  const run = spawnSync(BINARY, ['run', join(ROOT, 'e2e/replay/scenario.toml'), '--keep', directory], { encoding: 'utf8' })
  assert.equal(run.status, 0, run.stdout + run.stderr)
})
after(() => rmSync(directory, { recursive: true }))

test('@ethereumjs/vm finds the same receipts and roots in every block of a run with faults', async () => {
  const [paid, minted] = [await replay(money), await replay(tickets)]
  assert.ok(paid.raw > 0 && paid.steps > 0 && minted.steps >= 60, JSON.stringify({ paid, minted }))
})

test('the replay notices a wrong receipt and a wrong state root', async () => {
  const lies = [
    [/receipt 0 in block/, ({ receipts }) => (receipts[0].logs[0].topics[3] = `0x${'7'.repeat(64)}`)],
    [/stateRoot of block/, ({ block }) => (block.stateRoot = block.parentHash)],
  ]
  for (const [complaint, lie] of lies) {
    const lines = readFileSync(`${tickets}.jsonl`, 'utf8').trimEnd().split('\n').map(JSON.parse)
    lie(lines.find(({ receipts }) => receipts[0]?.logs.length > 0))
    const forged = join(directory, 'forged')
    writeFileSync(`${forged}.jsonl`, lines.map((line) => JSON.stringify(line)).join('\n'))
    copyFileSync(`${tickets}.genesis.json`, `${forged}.genesis.json`)
    await assert.rejects(replay(forged), complaint)
  }
})
