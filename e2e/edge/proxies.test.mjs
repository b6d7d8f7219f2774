// Gateways behind a real nginx and a real HAProxy, with the configurations in deploy/.

import assert from 'node:assert/strict'
import { execFileSync, spawn } from 'node:child_process'
import { once } from 'node:events'
import { readFileSync, writeFileSync } from 'node:fs'
import { connect as connectHttp2 } from 'node:http2'
import { request as requestHttp1 } from 'node:https'
import { join } from 'node:path'
import { text } from 'node:stream/consumers'
import { test } from 'node:test'
import { Status } from '@superbuilder/sdk'
import { ROOT, replicasOf } from '../network.mjs'
import { openSocket, sleep, startShop, until } from './fleet.mjs'

const PORT = 25443
/** Where the proxies call the gateways from, and so the only address that those trust. */
const PROXY = '127.0.0.1'
const CUSTOMER = '127.0.77.7'
const CROWDER = '127.0.77.8'
/** The calls and WebSockets that one address may have open, in place of 8,192. */
const OPEN_PER_ADDRESS = 400

const PROXIES = {
  nginx: {
    file: 'nginx.conf',
    command: (file) => ['nginx', ['-c', file, '-e', 'stderr', '-g', 'daemon off;']],
    edits: (folder, address) => [
      ['listen 443', `listen ${address}`],
      ['/run/', `${folder}/`],
      ['worker_processes auto', 'worker_processes 2'],
      ['worker_rlimit_nofile 131072;', ''],
      ['worker_connections 65536', 'worker_connections 4096'],
      ['access_log off;', ['access_log off;', ...['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((it) => `${it}_temp_path ${folder}/${it};`)].join('\n')],
    ],
  },
  HAProxy: {
    file: 'haproxy.cfg',
    command: (file) => ['haproxy', ['-db', '-f', file]],
    edits: (_, address) => [
      ['bind :443', `bind ${address}`],
      ['maxconn 250000', 'maxconn 4000\n    nbthread 2'],
    ],
  },
}

/** Starts a proxy, with only its addresses, paths and sizes changed. Returns how to call through it. */
async function startProxy(t, { directory, gateways }, { file, command, edits }) {
  const [hosts, path] = [gateways.map((url) => new URL(url)), (name) => join(directory, name)]
  const address = `${hosts[0].hostname}:${PORT}`
  const names = ['-subj', '/CN=shop.test', '-addext', `subjectAltName=IP:${hosts[0].hostname}`]
  const files = ['-keyout', path('key.pem'), '-out', path('chain.pem')]
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ed25519', '-nodes', ...names, ...files], { stdio: 'ignore' })
  const ca = readFileSync(path('chain.pem'), 'utf8')
  writeFileSync(path('chain-and-key.pem'), ca + readFileSync(path('key.pem'), 'utf8'))

  let config = readFileSync(join(ROOT, 'deploy', file), 'utf8')
  const places = [['10.0.0.11:8545', hosts[0].host], ['10.0.0.12:8545', hosts[1].host], ['/etc/superbuilder', directory], ['8192', OPEN_PER_ADDRESS]]
  for (const [from, to] of [...places, ...edits(directory, address)]) {
    assert.ok(config.includes(from), from)
    config = config.replaceAll(from, to)
  }
  writeFileSync(path(file), config)
  const env = { ...process.env, PATH: `${process.env.PATH}:/usr/sbin` }
  const proxy = spawn(...command(path(file)), { env, stdio: 'ignore' })
  t.after(() => proxy.kill())

  const [url, tls] = [`https://${address}`, { ca, localAddress: CUSTOMER }]
  const json = { 'content-type': 'application/json' }
  const bodyOf = (method, params) => JSON.stringify({ jsonrpc: '2.0', id: 1, method, params })
  const http1 = async (method, params, headers) => {
    const request = requestHttp1(url, { ...tls, method: 'POST', headers: { ...json, ...headers }, agent: false }).end(bodyOf(method, params))
    const [response] = await once(request, 'response')
    assert.equal(response.statusCode, 200)
    return JSON.parse(await text(response))
  }
  const http2 = async (method, params) => {
    const session = connectHttp2(url, tls)
    const answer = await text(session.request({ ':method': 'POST', ...json }).end(bodyOf(method, params)))
    session.close()
    return JSON.parse(answer)
  }
  await until('the proxy serves', async () => (await http1('sb_ping').catch(() => {}))?.result)
  return { http1, http2, socket: (localAddress = CUSTOMER) => openSocket(url, { ...tls, localAddress }) }
}

for (const [name, proxy] of Object.entries(PROXIES)) {
  test(`behind ${name}`, async (t) => {
    const { fleet, client, payment } = await startShop(t)
    const table = `[rpc]\ntrusted_proxies = ['${PROXY}']\nlimits = { silence_ms = 1000, unanswered_bytes = 2_000_000 }`
    for (const number of [0, 1]) await fleet.restartGateway(table, number)
    await fleet.allIsWell()
    const { http1, http2, socket } = await startProxy(t, fleet, proxy)
    const logs = () => [0, 1].map((it) => readFileSync(join(fleet.folder(`gateway/${it}`), 'node.log'), 'utf8')).join('')
    const statusOf = async (call, bundle) => (await call('sb_sendAndWait', { bundle })).result?.status

    await t.test('a checkout lands by HTTP/1.1, by HTTP/2 and by WebSocket', async () => {
      const { call, close, outcomeOf } = await socket()
      t.after(close)
      for (const way of [http1, http2, call]) {
        assert.equal(await statusOf(way, await payment(['payments-0', 'payments-1'])), Status.applied)
      }
      const { result: notify } = await call('sb_subscribeOutcomes')
      const [{ result: id }] = (await call('sb_sendBundles', { bundles: [await payment()], notify })).result
      assert.equal((await until('its outcome comes', () => outcomeOf(id))).status, Status.applied)
    })

    await t.test('a gateway knows a client by its own address, whatever it claims', async () => {
      const { error } = await http1('sb_ping', { padding: ' '.repeat(3 << 20) }, { 'x-forwarded-for': '203.0.113.9' })
      assert.equal(error.code, 2006)
      assert.equal(logs().match(/call_refused.* client=(\S+)/)[1], CUSTOMER)
    })

    await t.test("the proxy's idle connections are kept, however soon other clients' are closed", async () => {
      const open = async (number) => fleet.metric(`gateway/${number}`, 'connections')
      await Promise.all(Array.from({ length: 8 }, () => http1('sb_ping')))
      await sleep(2500)
      assert.ok((await open(0)) + (await open(1)) >= 2)
    })

    await t.test('one address gets no more than its share, and others are served meanwhile', async () => {
      const held = []
      try {
        while (held.length < OPEN_PER_ADDRESS) held.push(await socket(CROWDER))
        await assert.rejects(socket(CROWDER), /429/)
        assert.equal(await statusOf(http1, await payment()), Status.applied)
      } finally {
        for (const { close } of held) close()
      }
    })

    await t.test('singles land while many clients wait for a ledger that is down', async () => {
      fleet.signal('SIGSTOP', replicasOf('payments-1'))
      const stuck = await Promise.all(Array.from({ length: 300 }, () => payment(['payments-0', 'payments-1'], { lifetimeS: 300 })))
      const untilFinal = async (bundle) => {
        for (;;) if ((await statusOf(http2, bundle)) === Status.applied) return
      }
      const waits = stuck.map(untilFinal)
      const open = async (number) => fleet.metric(`gateway/${number}`, 'open_calls')
      await until('they all wait', async () => (await open(0)) + (await open(1)) >= stuck.length)
      for (const way of [http1, http2]) assert.equal(await statusOf(way, await payment()), Status.applied)
      fleet.signal('SIGCONT', replicasOf('payments-1'))
      await Promise.all(waits)
    })

    await t.test('calls go on while a gateway is dead', async () => {
      await fleet.kill('gateway/0')
      for (let count = 0; count < 4; count++) {
        const signed = await payment()
        // A call that was sent on a kept connection just as it broke is not repeated, so its client has to.
        const status = await statusOf(http1, signed).catch(() => statusOf(http1, signed))
        assert.equal(status, Status.applied)
        assert.equal((await client.status(client.id(signed.bundle))).status, Status.applied)
      }
    })
  })
}

test('HAProxy goes on serving an address that stays above its rate', async (t) => {
  const { fleet } = await startShop(t)
  const fewer = [['20000', '3'], ['http_req_rate(10s)', 'http_req_rate(3s)']]
  const edits = (...where) => [...PROXIES.HAProxy.edits(...where), ...fewer]
  const { http1 } = await startProxy(t, fleet, { ...PROXIES.HAProxy, edits })
  const crowd = () => Promise.all(Array.from({ length: 10 }, () => http1('sb_ping').then(() => 200, (error) => error.actual)))
  await until('some are refused', async () => (await crowd()).includes(429))
  await until('one is served again', async () => (await crowd()).includes(200))
})
