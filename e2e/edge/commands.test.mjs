// What the commands make of the files that they are given.

import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { appendFileSync, readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { test } from 'node:test'
import { ROOT } from '../network.mjs'
import { startShop } from './fleet.mjs'

test('a charter and a network file are taken with CRLF', async (t) => {
  const { fleet } = await startShop(t)
  const path = (name) => join(fleet.directory, name)
  const copyWithCrlf = (from, to) => writeFileSync(path(to), readFileSync(path(from), 'utf8').replaceAll('\n', '\r\n'))
  const subnet = new URL(fleet.gateways[0]).hostname.replace(/\d+$/, '')
  const initOwner = (name, place) => {
    const hosts = [0, 1, 2].map((number) => `{ name = '${name}${number}', address = '${subnet}${place + number}' }`)
    writeFileSync(path(`${name}.toml`), `name = '${name}-0'\nkind = 'payments'\nissuer = '${fleet.issuer.address}'\nhost = [${hosts}]`)
    copyWithCrlf('operator/network.toml', 'sent.toml')
    return fleet.mustRun(`owner --owner ${name}/owner init ${name}.toml --out ${name} --network sent.toml`)
  }
  await initOwner('parking', 10)
  copyWithCrlf('parking/owner/charter.toml', 'arrived.toml')
  // The command goes on to wait for the owner's replicas, which are never started.
  const { text } = await fleet.run('admin accept arrived.toml --patience-s 2')
  assert.ok(readFileSync(path('operator/network.toml'), 'utf8').includes('parking-0/0'), text)
  // The network file now holds that charter.
  await initOwner('transit', 20)
})

test("`--trust` takes a gateway's own certificate or its issuer's, and no other", { concurrency: true }, async (t) => {
  const { fleet } = await startShop(t)
  const urls = fleet.gateways.map((url) => new URL(url))
  const make = (name, address, ...more) => {
    const key = ['-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-keyout', `${name}.key`]
    const names = ['-subj', `/CN=${name}`, '-addext', `subjectAltName=IP:${address}`]
    execFileSync('openssl', ['req', '-x509', ...key, ...names, '-out', `${name}.pem`, ...more], { cwd: fleet.directory, stdio: 'ignore' })
  }
  make('issuer', urls[1].hostname)
  make('issued', urls[0].hostname, '-CA', 'issuer.pem', '-CAkey', 'issuer.key', '-addext', 'basicConstraints=CA:FALSE')
  for (const [number, name] of ['issued', 'issuer'].entries()) {
    const [id, file] = [`gateway/${number}`, join(fleet.directory, name)]
    await fleet.kill(id)
    appendFileSync(join(fleet.folder(id), 'node.toml'), `\n[rpc]\ntls = { certificate = '${file}.pem', key = '${file}.key' }\n`)
    fleet.start(id)
  }
  // A driver that gets through finds that the network is not its scenario's.
  const drive = (number, trusted, verdict) =>
    t.test(`gateway ${number} with ${trusted}.pem`, async () => {
      const options = `--set seed=1 --gateway https://${urls[number].host} --trust ${trusted}.pem --record ${trusted}-${number}`
      assert.match((await fleet.run(`drive ${options}`, join(ROOT, 'scenarios/only-bundles.toml'))).text, verdict)
    })
  const [through, refused] = [/has other ledgers/, /invalid peer certificate/]
  await Promise.all([drive(0, 'issuer', through), drive(0, 'issued', through), drive(1, 'issuer', through), drive(1, 'issued', refused)])
})
