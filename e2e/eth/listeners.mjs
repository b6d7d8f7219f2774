// What ethers and viem hear over HTTP, with their default settings.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { ethers } from 'ethers'
import { createPublicClient, http } from 'viem'
import { replicasOf, until } from '../network.mjs'
import { postPatiently } from './checker.mjs'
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
  const [open, closed] = [await install({ fromBlock: '0x0' }), await install({ fromBlock: '0x0', toBlock: blockNumber })]
  await mint(2n)
  const amounts = async (method) => [amountsIn(await call(method, open)), amountsIn(await call(method, closed))]
  assert.deepEqual([await amounts('eth_getFilterChanges'), await amounts('eth_getFilterLogs')], [[[2], []], [[1, 2], [1]]])
  assert.ok((await call('eth_getFilterChanges', blocks)).includes(blockHash))
  assert.ok(!(await call('eth_getFilterChanges', blocks)).includes(blockHash))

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
  for (const [amount, killed, expected] of [[2n, gateway, [2]], [3n, ledger, [3]], [4n, [...gateway, ...ledger], [1, 2, 3, 4]]]) {
    await mint(amount)
    await network.struck('SIGKILL', killed, () => sleep(100))
    await until('all are back', () => ask('eth_blockNumber').catch(() => false))
    assert.deepEqual(await poll(), expected)
  }
}
