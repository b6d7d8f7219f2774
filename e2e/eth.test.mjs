// Ethereum's JSON-RPC and its stock tools, against a running network.

import assert from 'node:assert/strict'
import { after, describe, test } from 'node:test'
import { sendThroughFailover } from './eth/failover.mjs'
import { foundry } from './eth/foundry.mjs'
import { checker, network } from './eth/ledger.mjs'
import { libraries } from './eth/libraries.mjs'
import { listenAtOneGateway, listenBehindProxy, listenThroughLostAnswer, pollFilterThroughRestarts, pollOtherFilters } from './eth/listeners.mjs'
import { beginListeningInOutage, listenFromEarlierBlock, pollAtTwoGatewaysAtOnce, pollInOverfullBatch } from './eth/listeners.mjs'
import { payAfterTopUp, payAtOnce, payThroughOutage, payTwice, payWhilePaying, payWithOneNonce, readReceiptThroughFreeze } from './eth/payments.mjs'
import { methods } from './eth/methods.mjs'
import { listenThroughOutage } from './eth/subscriptions.mjs'
import { knownIssue } from './known-issue.mjs'

after(() => Promise.all([checker.stop(), network.stop()]))

// Each has accounts of its own, and spends most of its time waiting for cuts.
describe('an EVM ledger', { concurrency: true }, () => {
  methods()
  libraries()
  foundry()
  test('two equal payments in a row with the defaults of ethers both arrive', payTwice)
  test('a payment that begins while an equal one waits for its cut arrives too', payWhilePaying)
  test('of two equal payments at the same moment, only one that arrives is confirmed', payAtOnce)
  test('of two equal payments with one nonce, the later is told that it has not arrived', payWithOneNonce)
  test('a payment that has failed for lack of ether never lands, and can be made anew', payAfterTopUp)
  test('ethers and viem hear each event once over HTTP', listenAtOneGateway)
  test('ethers and viem hear each event once behind a proxy with several gateways', listenBehindProxy)
  knownIssue('ethers hears each event though an answer is lost', /^ethers has heard/, listenThroughLostAnswer)
  test('a filter keeps to its blocks, gives all its logs, or tells of blocks', pollOtherFilters)
  test('polls share the room in their batch, and each goes on where it was cut short', pollInOverfullBatch)
  test('polls of one filter that overlap at two gateways tell each log once', pollAtTwoGatewaysAtOnce)
})

test('ethers tells the truth about a payment while its ledger is out', payThroughOutage)

test('a receipt that is asked for while its ledger is frozen comes as it wakes', readReceiptThroughFreeze)

test('subscriptions outlast an outage of their ledger, and can be made during it', listenThroughOutage)

test('a listener of ethers that begins during an outage hears what comes after it', beginListeningInOutage)

test('transactions that are sent again while the leader dies land once, and get no wrong answer', sendThroughFailover)

test('a filter tells each log once though its gateway, its ledger or both restart', pollFilterThroughRestarts)

test('viem hears several contracts from the block that it names, and each event once though all restarts', listenFromEarlierBlock)

test("every method has given a result, and every result fits Ethereum's schema", () => {
  assert.deepEqual([checker.breaches, [...checker.unchecked]], [[], []])
})
