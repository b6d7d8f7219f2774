// On real packets, a leader whose link drops the large ones passes the lead on, whoever its callers are.

import { execFile } from 'node:child_process'
import test from 'node:test'
import { fileURLToPath } from 'node:url'
import { promisify } from 'node:util'

const STORY = fileURLToPath(new URL('wrong-mtu.mjs', import.meta.url))
const NAMESPACE = process.getuid() === 0 ? ['--net'] : ['--net', '--map-root-user']
const env = { ...process.env, PATH: `${process.env.PATH}:/usr/sbin` }

for (const kinds of [['bundles'], ['singles'], ['bundles', 'singles']]) {
  test(`${kinds.join(' and ')} land though a leader's link drops large packets`, { skip: process.platform !== 'linux' }, async () => {
    await promisify(execFile)('unshare', [...NAMESPACE, process.execPath, STORY, ...kinds], { env })
  })
}
