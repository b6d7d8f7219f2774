// Times Ethereum's methods on a local network: the wait for one call, and the CPU that many calls take. Linux only.
//
//   SUPERBUILDER=target/release/superbuilder node bench/eth-methods.mjs

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { setTimeout as sleep } from 'node:timers/promises'
import { encodeFunctionData, erc20Abi, keccak256, pad, parseEther, parseGwei } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { postPatiently } from '../e2e/eth/checker.mjs'
import { replicasOf, startNetwork } from '../e2e/network.mjs'

const [LEDGER, TOKEN] = ['payments-evm', pad('0x5b20', { size: 20 })]
const [SENDERS, BATCH, ROUNDS] = [40, 100, 5]
const TICK_US = 10_000

const network = await startNetwork(['--ledgers', 'payments=1', '--evm', LEDGER, '--gateways', '1'])
const [gateway, ...replicas] = ['gateway/0', ...replicasOf(LEDGER)].map((id) => network.node(id).pid)
const range = (length) => Array.from({ length }, (_, place) => place)

async function batch(method, calls) {
  const message = calls.map((params, id) => ({ jsonrpc: '2.0', id, method, params }))
  const answers = await postPatiently(`${network.gateways[0]}/eth/${LEDGER}`, calls.length > 1 ? message : message[0])
  return [answers].flat().map(({ result, error }) => result ?? assert.fail(`${method}: ${error?.message}`))
}

const call = async (method, ...params) => (await batch(method, [params]))[0]

/** The CPU that the gateway and the three replicas use during `work`, and its time, all in microseconds. */
async function usage(work) {
  const ticks = (pid) => readFileSync(`/proc/${pid}/stat`, 'utf8').split(' ').slice(13, 15)
  const cpu = (pids) => pids.flatMap(ticks).reduce((sum, it) => sum + it * TICK_US, 0)
  const read = () => [cpu([gateway]), cpu(replicas), performance.now() * 1000]
  const before = read()
  await work()
  return read().map((it, place) => it - before[place])
}

async function medianMs(count, work) {
  const times = []
  for (const place of range(count)) {
    const start = performance.now()
    await work(place)
    times.push(performance.now() - start)
  }
  return times.sort((a, b) => a - b)[count >> 1].toFixed(1)
}

async function measure() {
  const chainId = Number(await call('eth_chainId'))
  const sign = async (account, fields) => [
    await account.signTransaction({ chainId, gas: 60_000n, maxFeePerGas: parseGwei('1'), ...fields }),
  ]
  const token = (functionName, ...args) => ({ to: TOKEN, data: encodeFunctionData({ abi: erc20Abi, functionName, args }) })
  const [funder, seller] = network.keys.map((key) => privateKeyToAccount(key))
  const senders = range(SENDERS).map(() => privateKeyToAccount(generatePrivateKey()))
  const gifts = senders.flatMap(({ address }) => [{ to: address, value: parseEther('1') }, token('transfer', address, 10_000n)])
  await batch('eth_sendRawTransaction', await Promise.all(gifts.map((it, nonce) => sign(funder, { ...it, nonce }))))
  const pay = token('transfer', seller.address, 1n)
  const payments = (account, count) => Promise.all(range(count).map((nonce) => sign(account, { ...pay, nonce })))
  const [signed, lone] = [await Promise.all(senders.map((it) => payments(it, BATCH * ROUNDS))), await payments(seller, 5)]

  const idle = await usage(() => sleep(3000))
  const report = (name, waitMs, used, calls) => {
    const each = [0, 1].map((place) => Math.max(0, (used[place] - (idle[place] * used[2]) / idle[2]) / calls).toFixed(0))
    console.log(`| ${[name, waitMs, ...each].join(' | ')} |`)
  }
  console.log('| method | one call, median ms | gateway, µs of CPU | three replicas, µs of CPU |\n| --- | --- | --- | --- |')
  const sendAll = async (own) => {
    for (const round of range(ROUNDS)) await batch('eth_sendRawTransaction', own.slice(round * BATCH, (round + 1) * BATCH))
  }
  const used = await usage(() => Promise.all(signed.map(sendAll)).then(() => sleep(500)))
  const waitMs = await medianMs(lone.length, (place) => call('eth_sendRawTransaction', ...lone[place]))
  report('eth_sendRawTransaction', waitMs, used, SENDERS * BATCH * ROUNDS)

  const hashes = signed.flat(2).map((raw) => keccak256(raw))
  const { blockNumber: block } = await call('eth_getTransactionReceipt', hashes.at(-1))
  // No two calls in flight are equal, since a gateway would let those share one read.
  const anyone = (place) => hashes[place].slice(0, 42)
  const small = {
    eth_chainId: () => [],
    eth_blockNumber: () => [],
    eth_getTransactionCount: (place) => [anyone(place), 'latest'],
    eth_call: (place) => [token('balanceOf', anyone(place))],
    eth_estimateGas: (place) => [{ ...token('transfer', anyone(place), 1n), from: funder.address }],
    eth_getTransactionReceipt: (place) => [hashes[place]],
  }
  for (const [method, params] of Object.entries(small)) {
    const batches = range(100).map((first) => range(BATCH).map((place) => params(first * BATCH + place)))
    const drain = async () => {
      while (batches.length > 0) await batch(method, batches.pop())
    }
    const used = await usage(() => Promise.all(range(4).map(drain)))
    report(method, await medianMs(101, (place) => call(method, ...params(place))), used, 100 * BATCH)
  }
  const large = [
    ['eth_getBlockByNumber', block, false],
    ['eth_getBlockByNumber', block, true],
    ['eth_getBlockReceipts', block],
    ['eth_getLogs', { fromBlock: block, toBlock: block }],
  ]
  const count = Number(await call('eth_getBlockTransactionCountByNumber', block))
  for (const [method, ...params] of large) {
    let waitMs
    const used = await usage(async () => (waitMs = await medianMs(21, () => call(method, ...params))))
    report(`${method}, ${count} transactions${params[1] ? ' in full' : ''}`, waitMs, used, 21)
  }
}

await measure().finally(() => network.stop())
