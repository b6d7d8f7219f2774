// What a listener hears across an outage of its ledger.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { setTimeout as sleep } from 'node:timers/promises'
import WebSocket from 'ws'
import { replicasOf, until } from '../network.mjs'
import { DIRECT_URL, LEDGER, network, request } from './ledger.mjs'

/** Longer than the API's own subscriptions wait for a ledger. */
const OUTAGE_MS = 15_000

export async function listenThroughOutage(t) {
  const [socket, heard] = [new WebSocket(DIRECT_URL.replace('http', 'ws')), []]
  t.after(() => socket.close())
  await once(socket.on('message', (text) => heard.push(JSON.parse(text))), 'open')
  const subscribe = (id) => socket.send(JSON.stringify(request('eth_subscribe', ['newHeads'], id)))
  const heads = (id) => {
    assert.deepEqual(heard.filter((it) => it.error ?? it.params?.error), [])
    const name = heard.find((it) => it.id === id)?.result
    return heard.filter((it) => name && it.params?.subscription === name).map((it) => it.params.result)
  }
  subscribe('before')
  await until('a head is told', () => heads('before').length > 0)

  await network.struck('SIGSTOP', replicasOf(LEDGER), () => sleep(OUTAGE_MS, subscribe('during')))

  await until('both go on', () => heads('before').some((it) => it.hash === heads('during')[2]?.hash))
  assert.deepEqual(heads('before').slice(1).map((it) => it.parentHash), heads('before').slice(0, -1).map((it) => it.hash))
}
