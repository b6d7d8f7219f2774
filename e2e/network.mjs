// A real network for one test file: `superbuilder up`, in a folder and on ports of its own.

import assert from 'node:assert/strict'
import { execFileSync, spawn } from 'node:child_process'
import { once } from 'node:events'
import { mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join, resolve } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { fileURLToPath } from 'node:url'

export const ROOT = fileURLToPath(new URL('..', import.meta.url))
export const BINARY = process.env.SUPERBUILDER ?? resolve(ROOT, process.env.CARGO_TARGET_DIR ?? 'target', 'debug/superbuilder')
const SMALL = ['--ledgers', 'payments=2,ticketing=1', '--gateways', '2']
/** Only a hang takes this long. No test asserts on speed. */
export const PATIENCE_MS = 60_000

export async function startNetwork(shape = SMALL) {
  const directory = mkdtempSync(join(tmpdir(), 'superbuilder-e2e-'))
  const options = ['--directory', directory, '--port', '0', ...shape]
  const up = spawn(BINARY, ['up', ...options], { stdio: ['ignore', 'pipe', 'inherit'] })
  const exited = once(up, 'exit')
  let output = ''
  up.stdout.on('data', (chunk) => (output += chunk))
  await until('the network is ready', () => output.includes('Ctrl-C') || up.exitCode !== null)
  assert.equal(up.exitCode, null, output)

  /** The process and the config file of a node such as `gateway/0`. */
  const node = (id) => {
    const lines = execFileSync('ps', ['-A', '-ww', '-o', 'ppid=,pid=,args='], { encoding: 'utf8' })
    const [, pid, config] = lines.match(`(?:^|\\n) *${up.pid} +(\\d+) .* --config (\\S*${id.replace('/', '.')}\\S*)`)
    return { pid: Number(pid), config }
  }

  return {
    directory,
    pid: up.pid,
    gateways: output.match(/gateways +(.*)/)[1].split(' '),
    indexer: output.match(/indexer +(.*)/)?.[1],
    keys: [...output.matchAll(/key (0x[0-9a-f]{64})/g)].map((match) => match[1]),
    issuerKey: output.match(/issuer signs with (0x[0-9a-f]{64})/)[1],
    node,

    /** Runs `work` while the nodes are frozen (SIGSTOP) or dead (SIGKILL). */
    async struck(signal, ids, work) {
      const pids = ids.map((id) => node(id).pid)
      // `up` would start a dead node again at once.
      up.kill('SIGSTOP')
      pids.forEach((pid) => process.kill(pid, signal))
      try {
        return await work()
      } finally {
        if (signal === 'SIGSTOP') pids.forEach((pid) => process.kill(pid, 'SIGCONT'))
        up.kill('SIGCONT')
      }
    },

    async stop() {
      up.kill('SIGTERM')
      await exited
      rmSync(directory, { recursive: true })
    },
  }
}

export const replicasOf = (group) => [0, 1, 2].map((number) => `${group}/${number}`)

/** Returns the first truthy value of `look`. */
export async function until(what, look) {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(50)) {
    const value = await look()
    if (value) return value
  }
  assert.fail(`it never came about that ${what}`)
}
