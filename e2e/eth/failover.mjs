// Sends while the ledger's leader dies.

import assert from 'node:assert/strict'
import { setTimeout as sleep } from 'node:timers/promises'
import { keccak256 } from 'viem'
import { until } from '../network.mjs'
import { isPassing, post } from './checker.mjs'
import { LEDGER, call, freshAccount, network, request, sign, stranger } from './ledger.mjs'

const SENDERS = 8
const EACH = 4

const leader = async () => (await call('sb_getHealth')).groups.find((it) => it.name === LEDGER).leader

export async function sendThroughFailover() {
  const [to, landed] = [stranger(), []]
  /** Sends the same bytes through each gateway until that gives their hash. Nothing else that is final may come. */
  const land = (raw) =>
    network.gateways.map((gateway) =>
      until('a transaction lands', async () => {
        const { result, error } = await post(`${gateway}/eth/${LEDGER}`, request('eth_sendRawTransaction', [raw]))
        assert.ok(error ? isPassing(error) : result === keccak256(raw), JSON.stringify(error ?? result))
        return result
      }),
    )
  const senders = Array.from({ length: SENDERS }, async (_, place) => {
    const account = freshAccount()
    for (let nonce = 0; nonce < EACH; nonce++) {
      // The senders are spread over the slot, so that the leader's death finds them at different stages.
      await sleep(place * 100)
      const copies = land(await sign(account, { nonce, to, value: 1n }))
      landed.push(await Promise.race(copies))
      await Promise.all(copies)
    }
  })
  const strike = async () => {
    await until('sends are under way', () => landed.length >= SENDERS)
    const { old } = await until('there is a leader', async () => leader().then((old) => old !== null && { old }))
    await network.struck('SIGKILL', [`${LEDGER}/${old}`], () =>
      until('another replica leads', async () => ![null, old].includes(await leader())),
    )
  }
  await Promise.all([...senders, strike()])
  assert.equal(Number(await call('eth_getBalance', to, 'latest')), SENDERS * EACH)
  for (const hash of landed) assert.equal((await call('eth_getTransactionReceipt', hash)).status, '0x1')
}
