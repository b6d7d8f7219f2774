// What ethers and viem hear over HTTP, with their default settings.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { ethers } from 'ethers'
import { createPublicClient, getContractAddress, http } from 'viem'
import { replicasOf, until } from '../network.mjs'
import { post, postPatiently } from './checker.mjs'
import { DIRECT_URL, LEDGER, attempt, call, chain, deployMoney, freshClient, network, request, stranger } from './ledger.mjs'

async function deployMint() {
  const client = freshClient()
  const token = await deployMoney(client)
  return { token, mint: (amount) => client.writeContract({ ...token, functionName: 'mint', args: [stranger(), amount] }) }
}

/** Deals the repeats of each call to the `gateways` in turn, and hangs up in place of an answer that it `loses`. */
async function startProxy(t, gateways, loses) {
  const [turns, answered] = [{}, []]
  const server = createServer(async (incoming, response) => {
    try {
      const message = await json(incoming)
      const calls = [message].flat()
      const [methods, first] = [calls.map((it) => it.method), `${calls[0].method} ${calls[0].params}`]
      turns[first] = (turns[first] ?? 0) + 1
      const url = `${gateways[turns[first] % gateways.length]}/eth/${LEDGER}`
      // To repeat a whole batch would lose the answers that it had.
      const answers = await Promise.all(calls.map((it) => postPatiently(url, it)))
      const answer = Array.isArray(message) ? answers : answers[0]
      answered.push(...methods)
      if (loses(methods, answers)) return response.destroy()
      response.writeHead(200, { 'content-type': 'application/json', connection: 'close' }).end(JSON.stringify(answer))
    } catch {
      response.destroy()
    }
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')
  t.after(() => server.close())
  return { url: `http://127.0.0.1:${server.address().port}`, count: (method) => answered.filter((it) => it === method).length }
}

/** Two listeners of ethers, and one of viem. */
async function hearEachOnce(t, gateways, loses = () => false) {
  const [{ token, mint }, proxy, heard] = [await deployMint(), await startProxy(t, gateways, loses), [[], [], []]]
  const provider = new ethers.JsonRpcProvider(proxy.url)
  const contract = new ethers.Contract(token.address, token.abi, provider)
  const onLogs = (logs) => heard[0].push(...logs.map((it) => it.args.value))
  const unwatch = createPublicClient({ chain, transport: http(proxy.url) }).watchContractEvent({ ...token, onLogs })
  try {
    await contract.on('Transfer', (from, to, amount) => heard[1].push(amount))
    await contract.on(contract.filters.Transfer(ethers.ZeroAddress), (event) => heard[2].push(event.args.value))
    await until('all listen', () => proxy.count('eth_newFilter') >= 3 && proxy.count('eth_getLogs'))
    const minted = []
    await until('all have heard a later one', async () => {
      await mint(BigInt(minted.push(BigInt(minted.length + 1))))
      return heard.every((it) => it.at(-1) > 10n)
    })
    for (const [place, name] of ['viem', 'ethers', 'ethers'].entries()) {
      assert.deepEqual(heard[place], minted.slice(0, heard[place].length), `${name} has heard ${heard[place]}`)
    }
  } finally {
    unwatch()
    // A poll that is under way would go on for ever, even after `destroy`.
    provider.once = () => {}
    provider.destroy()
  }
}

export const listenAtOneGateway = (t) => hearEachOnce(t, network.gateways.slice(0, 1))

export function listenBehindProxy(t) {
  assert.ok(network.gateways.length > 1)
  return hearEachOnce(t, network.gateways)
}

export function listenThroughLostAnswer(t) {
  let withLogs = 0
  const loses = (methods, answers) =>
    methods.includes('eth_getFilterChanges') && answers.some((it) => it.result?.[0]?.topics) && ++withLogs === 1
  return hearEachOnce(t, network.gateways.slice(0, 1), loses)
}

const amountsIn = (logs) => logs.map((it) => Number(it.data))

export async function pollOtherFilters() {
  const { token, mint } = await deployMint()
  const blocks = await call('eth_newBlockFilter')
  const { blockNumber, blockHash } = await call('eth_getTransactionReceipt', await mint(1n))
  const install = (range) => call('eth_newFilter', { address: [token.address], topics: [ethers.id('Transfer(address,address,uint256)')], ...range })
  const [open, closed] = [await install({ fromBlock: '0x0', toBlock: 'latest' }), await install({ fromBlock: '0x0', toBlock: blockNumber })]
  await mint(2n)
  const amounts = async (method) => [amountsIn(await call(method, open)), amountsIn(await call(method, closed))]
  assert.deepEqual([await amounts('eth_getFilterChanges'), await amounts('eth_getFilterLogs')], [[[2], []], [[1, 2], [1]]])
  assert.ok((await call('eth_getFilterChanges', blocks)).includes(blockHash))
  assert.ok(!(await call('eth_getFilterChanges', blocks)).includes(blockHash))
  // As after a restore: the id ends with the hash of the filter's first block, and one more byte.
  const replaced = (await call('eth_newBlockFilter')).replace(/.{16}(..)$/, `${'f'.repeat(16)}$1`)
  assert.equal((await attempt('eth_getFilterChanges', replaced)).error.code, -32000)
  // Nobody remembers a filter with another salt, which follows the id's first byte.
  const forgotten = open.replace(/^(0xf1..)(.)(.)/, (_, start, high, low) => `${start}${high}${low === '0' ? 1 : 0}`)
  assert.match((await attempt('eth_getFilterChanges', forgotten)).error.message, /tell all again/)
  assert.deepEqual(amountsIn(await call('eth_getFilterChanges', forgotten)), [2])

  assert.deepEqual([await call('eth_uninstallFilter', open), await call('eth_uninstallFilter', open)], [true, false])
  for (const id of [open, '0x1', open.slice(0, -2)]) assert.equal((await attempt('eth_getFilterChanges', id)).error.message, 'filter not found')
}

export async function pollFilterThroughRestarts() {
  const { token, mint } = await deployMint()
  const ask = (method, ...params) => postPatiently(DIRECT_URL, request(method, params))
  const id = (await ask('eth_newFilter', { topics: [], address: [token.address] })).result
  const poll = async () => amountsIn((await ask('eth_getFilterChanges', id)).result)
  await mint(1n)
  assert.deepEqual((await Promise.all([1, 2, 3, 4].map(poll))).flat(), [1])

  const [gateway, ledger] = [['gateway/0'], replicasOf(LEDGER)]
  for (const [amount, killed] of [[2n, gateway], [3n, ledger]]) {
    await mint(amount)
    await restart(killed)
    assert.deepEqual(await poll(), [Number(amount)])
  }
  await mint(4n)
  await restart([...gateway, ...ledger])
  assert.deepEqual(await poll(), [4])
}

async function restart(nodes) {
  await network.struck('SIGKILL', nodes, () => sleep(100))
  await until('all are back', () => postPatiently(DIRECT_URL, request('eth_blockNumber', [])).catch(() => false))
}

/** A program that takes up its work again names the first block that it has not dealt with. viem does so too when a filter fails. */
export async function listenFromEarlierBlock() {
  const [{ token, mint }, heard] = [await deployMint(), []]
  await mint(1n)
  const fromBlock = BigInt((await call('eth_getTransactionReceipt', await mint(2n))).blockNumber)
  await mint(3n)
  const client = createPublicClient({ chain, transport: http(DIRECT_URL) })
  const onLogs = (logs) => heard.push(...logs.map((it) => it.args.value))
  const unwatch = client.watchContractEvent({ abi: token.abi, address: [token.address, stranger()], fromBlock, onLogs })
  try {
    let last = 3n
    const hearsAll = async () => {
      const awaited = last + 1n
      await until('it has heard a later one', () => mint(++last).then(() => heard.includes(awaited)))
      await until('it has heard the last', () => heard.includes(last))
      assert.deepEqual(heard, Array.from({ length: Number(last) - 1 }, (_, place) => BigInt(place + 2)))
    }
    await hearsAll()
    await restart(['gateway/0', ...replicasOf(LEDGER)])
    await hearsAll()
  } finally {
    unwatch()
  }
}

/** ethers polls for all its listeners in one batch, and viem drops a response of over 10 MiB. */
export async function pollInOverfullBatch() {
  const client = freshClient()
  const address = getContractAddress({ from: client.account.address, nonce: 0n })
  const ids = await Promise.all(Array.from({ length: 50 }, () => call('eth_newFilter', { address: [address] })))
  // It logs 65,536 bytes three times as it is made.
  await client.sendTransaction({ data: `0x${'620100005fa0'.repeat(3)}` })
  const heard = ids.map(() => [])
  for (const told of [1, 2, 3, 3]) {
    const answers = await post(DIRECT_URL, ids.map((id, place) => request('eth_getFilterChanges', [id], place)))
    assert.ok(JSON.stringify(answers).length < 10 << 20)
    for (const { id, result } of answers) heard[id].push(...result.map((log) => Number(log.logIndex)))
    assert.ok(heard.every((it) => it.length >= told))
  }
  const [first] = heard[0]
  assert.deepEqual(heard, ids.map(() => [first, first + 1, first + 2]))
}

export async function pollAtTwoGatewaysAtOnce() {
  const { token, mint } = await deployMint()
  const id = await call('eth_newFilter', { address: [token.address] })
  const poll = async (gateway) => amountsIn((await postPatiently(`${gateway}/eth/${LEDGER}`, request('eth_getFilterChanges', [id]))).result)
  for (const amount of [1, 2, 3]) {
    await mint(BigInt(amount))
    assert.deepEqual((await Promise.all(network.gateways.map(poll))).flat(), [amount])
  }
}

/** ethers asks for a filter only once. */
export async function beginListeningInOutage(t) {
  const [{ token, mint }, provider] = [await deployMint(), new ethers.JsonRpcProvider(DIRECT_URL)]
  t.after(() => {
    provider.once = () => {}
    provider.destroy()
  })
  await provider.getNetwork()
  let [isAnswered, hasHeard] = [false, false]
  await network.struck('SIGSTOP', replicasOf(LEDGER), async () => {
    await provider.on('debug', ({ action, result }) => (isAnswered ||= action === 'receiveRpcResult' && result.some((it) => it.error)))
    await new ethers.Contract(token.address, token.abi, provider).on('Transfer', () => (hasHeard = true))
    await until('its call has failed', () => isAnswered)
  })
  await until('ethers hears an event', () => mint(1n).then(() => hasHeard, console.error))
}
