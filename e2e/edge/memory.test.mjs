// What short calls with long answers can make a gateway hold.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { privateKeyToAccount } from 'viem/accounts'
import WebSocket from 'ws'
import { postPatiently } from '../eth/checker.mjs'
import { startNetwork, until } from '../network.mjs'

/** One address gets half of each of a gateway's pools. */
const MOST_MIB = 800
const request = (method, ...params) => ({ jsonrpc: '2.0', id: 1, method, params })

async function start(t) {
  const network = await startNetwork(['--ledgers', 'payments=1', '--evm', 'payments-evm'])
  t.after(() => network.stop())
  const [url, account] = [`${network.gateways[0]}/eth/payments-evm`, privateKeyToAccount(network.keys[0])]
  const call = async (...words) => (await postPatiently(url, request(...words))).result
  const [chainId, { pid }] = [Number(await call('eth_chainId')), network.node('gateway/0')]
  return {
    url,
    async openSocket() {
      const socket = new WebSocket(url.replace('http', 'ws')).on('error', () => {})
      t.after(() => socket.terminate())
      await once(socket, 'open')
      return socket
    },
    /** Lands 30 transactions together, each with ten logs of 8 KiB. */
    async landLogs() {
      const data = `0x${'6120005fa0'.repeat(10)}`
      const sign = (_, nonce) => account.signTransaction({ chainId, nonce, gas: 3_000_000n, maxFeePerGas: 10n ** 9n, data })
      const all = await Promise.all(Array.from({ length: 30 }, sign))
      const answers = await postPatiently(url, all.map((raw, id) => ({ ...request('eth_sendRawTransaction', raw), id })))
      assert.equal(answers.find((it) => it.error)?.error, undefined)
    },
    checkMemory() {
      const peakMiB = readFileSync(`/proc/${pid}/status`, 'utf8').match(/VmHWM:\s+(\d+)/)[1] >> 10
      assert.ok(peakMiB < MOST_MIB, `the gateway has had ${peakMiB} MiB`)
      return peakMiB
    },
  }
}

test('equal calls do not each hold a copy of their answer', async (t) => {
  const [gateway, calls] = [await start(t), 20_000]
  const revertAtLength = JSON.stringify(request('eth_call', { data: '0x6201fbd05ffd' }))
  let answers = 0
  const socket = (await gateway.openSocket()).on('message', () => (answers += 1))
  for (let count = 0; count < calls; count++) socket.send(revertAtLength)
  await until('all are answered', () => gateway.checkMemory() && answers === calls)
  t.diagnostic(`${gateway.checkMemory()} MiB`)
})

test("slow subscribers do not each hold a block's logs", async (t) => {
  const [gateway, subscriptions] = [await start(t), 256]
  for (let count = 0; count < 8; count++) {
    let answers = 0
    const socket = (await gateway.openSocket()).on('message', () => {
      if (++answers <= subscriptions || socket.isPaused) return
      socket.pause()
      setTimeout(() => socket.resume(), 20)
    })
    for (let count = 0; count < subscriptions; count++) socket.send(JSON.stringify(request('eth_subscribe', 'logs')))
    await until('all have subscribed', () => answers === subscriptions)
  }
  await gateway.landLogs()
  for (let count = 0; count < 150; count++) await sleep(100, gateway.checkMemory())
  t.diagnostic(`${gateway.checkMemory()} MiB`)
})
