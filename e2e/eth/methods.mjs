// The methods themselves, with good input and bad.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { connect } from 'node:http2'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { keccak256, maxUint256, pad, toHex, zeroHash } from 'viem'
import { WebSocket } from 'ws'
import { until } from '../network.mjs'
import { post } from './checker.mjs'
import { BASE_FEE, DIRECT_URL, attempt, call, chain, checker, network, request } from './ledger.mjs'
import { deployMoney, freshAccount, freshClient, sendAll, sign, stranger } from './ledger.mjs'

/** JUMPDEST, PUSH0, JUMP */
const ENDLESS_LOOP = '0x5b5f56'

async function fails(answer, code, words) {
  const { error } = await answer
  assert.match(error?.message ?? 'no error', words)
  assert.equal(error.code, code, error.message)
}

export function methods() {
  test('every way to a block, a transaction, a receipt or a log gives the same', async () => {
    const client = freshClient()
    const token = await deployMoney(client)
    const hash = await client.writeContract({ ...token, functionName: 'mint', args: [stranger(), 7n] })
    const [receipt, sent] = [await call('eth_getTransactionReceipt', hash), await call('eth_getTransactionByHash', hash)]
    const { blockHash, blockNumber, transactionIndex } = receipt
    for (const [by, block] of Object.entries({ Hash: blockHash, Number: blockNumber })) {
      const { transactions, uncles, withdrawals, size: _, ...header } = await call(`eth_getBlockBy${by}`, block, true)
      assert.deepEqual([transactions[Number(transactionIndex)], uncles, withdrawals], [sent, [], []])
      assert.deepEqual((await call(`eth_getBlockBy${by}`, block, false)).transactions, transactions.map((it) => it.hash))
      assert.deepEqual(await call(`eth_getHeaderBy${by}`, block), header)
      assert.equal(await call(`eth_getBlockTransactionCountBy${by}`, block), toHex(transactions.length))
      assert.deepEqual(await call(`eth_getTransactionByBlock${by}AndIndex`, block, transactionIndex), sent)
      assert.equal(await call(`eth_getTransactionByBlock${by}AndIndex`, block, toHex(transactions.length)), null)
      assert.deepEqual((await call('eth_getBlockReceipts', block))[Number(transactionIndex)], receipt)
    }
    assert.deepEqual(await call('eth_getLogs', { blockHash, address: token.address }), receipt.logs)
    const logsWith = (places) => call('eth_getLogs', { blockHash, address: token.address, topics: Array(places).fill(null) })
    assert.deepEqual([await logsWith(3), await logsWith(4)], [receipt.logs, []])
    // OpenZeppelin keeps the total supply in slot 2.
    assert.equal(await call('eth_getStorageAt', token.address, '0x2', { blockHash }), pad('0x7'))
    assert.notEqual(await call('eth_getCode', token.address, 'latest'), '0x')
  })

  test('a slot without 0x is hexadecimal', async () => {
    const [client, holder] = [freshClient(), stranger()]
    const token = await deployMoney(client)
    await client.writeContract({ ...token, functionName: 'mint', args: [holder, 7n] })
    const slot = keccak256(pad(pad(holder), { dir: 'right', size: 64 }))
    assert.equal(await call('eth_getStorageAt', token.address, slot.slice(2), 'latest'), pad('0x7'))
  })

  test('a call sees the price of gas that its transaction would', async () => {
    const [from, returnsGasPrice, cap] = [freshAccount().address, '0x3a5f5260205ff3', toHex(2n * BASE_FEE)]
    const seen = async (fees) => BigInt(await call('eth_call', { from, data: returnsGasPrice, ...fees }, 'latest'))
    assert.equal(await seen({ maxFeePerGas: cap, maxPriorityFeePerGas: '0x7' }), BASE_FEE + 7n)
    assert.equal(await seen({ maxFeePerGas: cap }), BASE_FEE)
    assert.equal(await seen({ gasPrice: cap }), 2n * BASE_FEE)
  })

  test('it tells its chain and its fees, and what is absent is null', async () => {
    assert.equal(await call('net_version'), String(chain.id))
    assert.deepEqual([await call('net_listening'), await call('eth_syncing'), await call('eth_accounts')], [true, false, []])
    assert.deepEqual([await call('eth_gasPrice'), await call('eth_maxPriorityFeePerGas')], [toHex(BASE_FEE), '0x0'])
    const newest = await call('eth_blockNumber')
    const { oldestBlock, baseFeePerGas, reward } = await call('eth_feeHistory', '0x2', newest, [50])
    assert.deepEqual([Number(oldestBlock), baseFeePerGas, reward.length], [newest - 1, Array(3).fill(toHex(BASE_FEE)), 2])
    assert.equal((await call('eth_getBlockByNumber', 'earliest', false)).parentHash, zeroHash)
    assert.equal(await call('eth_getBlockByNumber', '0xffffff', false), null)
    assert.equal(await call('eth_getBlockByHash', zeroHash, false), null)
    assert.equal(await call('eth_getTransactionReceipt', zeroHash), null)
    await fails(attempt('eth_getBalance', stranger(), '0xffffff'), -32000, /header not found/)
  })

  test('nonces land in any order, copies land once, and a gap fails', async () => {
    const [account, to] = [freshAccount(), stranger()]
    const all = await Promise.all([2, 0, 1, 0].map((nonce) => sign(account, { nonce, to, value: 1n })))
    for (let round = 0; round < 2; round++) {
      assert.deepEqual((await sendAll(all)).map((it) => it.result), all.map((raw) => keccak256(raw)))
    }
    assert.equal(await call('eth_getBalance', to, 'latest'), '0x3')
    const [low, high] = await sendAll([await sign(account, { nonce: 1 }), await sign(account, { nonce: 4 })])
    await fails(low, -32000, /^nonce too low/)
    await fails(high, -32000, /^nonce too high: next nonce 3, tx nonce 4$/)
  })

  test('a transaction that cannot land says why, and costs nothing', async () => {
    const account = freshAccount()
    const before = await call('eth_getBalance', account.address, 'latest')
    const send = async (fields) => attempt('eth_sendRawTransaction', await sign(account, fields))
    const legacy = { type: 'legacy', maxFeePerGas: undefined, gasPrice: BASE_FEE }
    await Promise.all([
      fails(send({ chainId: 1 }), -32000, /invalid chain id/),
      fails(send({ ...legacy, chainId: undefined }), -32000, /replay-protected/),
      fails(send({ gas: 20_000n }), -32000, /gas/),
      fails(send({ maxFeePerGas: 1n }), -32000, /fee/),
      fails(send({ value: maxUint256 }), -32000, /insufficient funds/),
      fails(send({ to: undefined, data: ENDLESS_LOOP, gas: 16_000_000n }), -32000, /fuel/),
      fails(send({ data: toHex(new Uint8Array(60_000)) }), -32602, /oversized data/),
      fails(attempt('eth_sendRawTransaction', '0x03c0'), -32000, /type not supported/),
      fails(attempt('eth_sendRawTransaction', '0x02c0'), -32000, /cannot be decoded/),
    ])
    assert.equal(await call('eth_getBalance', account.address, 'latest'), before)
  })

  test('a call that is endless, huge, malformed, left out or misdirected says so', async () => {
    await fails(attempt('eth_call', { data: ENDLESS_LOOP, gas: '0xffffffffffff' }), -32000, /fuel/)
    await fails(attempt('eth_estimateGas', { data: ENDLESS_LOOP }), -32000, /fuel/)
    await fails(attempt('eth_call', { to: stranger(), data: `0x${'00'.repeat(1 << 20)}` }), -32602, /oversized data/)
    await fails(attempt('eth_call', {}, 'latest', { [stranger()]: { balance: '0x1' } }), -32602, /overrides/)
    await fails(attempt('eth_getBalance'), -32602, /missing value for required argument 0/)
    await fails(attempt('eth_getBalance', stranger(), 'soon'), -32602, /invalid argument 1/)
    await fails(attempt('eth_getLogs', { fromBlock: '0x1', toBlock: '0x0' }), -32602, /invalid block range/)
    await fails(attempt('eth_newFilter', { address: stranger() }), -32601, /eth_newFilter .* use eth_getLogs/)
    await fails(attempt('eth_sendTransaction', {}), -32601, /eth_sendTransaction .* no keys/)
    const at = (path) => post(network.gateways[0] + path, request('eth_chainId', []))
    await fails(at('/'), -32601, /\/eth\/LEDGER/)
    await fails(at('/eth/payments-0'), -32602, /not an EVM ledger/)
    await fails(at('/eth/elsewhere'), -32602, /knows no ledger/)
  })

  test('what a contract returns or logs may be far longer than usual', async () => {
    const length = 300_000
    // PUSH3 length, PUSH0, and then REVERT or LOG0.
    const [revert, log] = ['fd', 'a0'].map((opcode) => `0x62${toHex(length, { size: 3 }).slice(2)}5f${opcode}`)
    const zeros = toHex(new Uint8Array(length))
    assert.ok((await attempt('eth_call', { data: revert })).error.data === zeros)
    const hash = await call('eth_sendRawTransaction', await sign(freshAccount(), { to: undefined, data: log, gas: 3_000_000n }))
    assert.ok((await call('eth_getTransactionReceipt', hash)).logs[0].data === zeros)
  })

  test('HTTP/2 reaches the same ledger', async (t) => {
    const session = connect(network.gateways[0])
    t.after(() => session.close())
    const headers = { ':method': 'POST', ':path': new URL(DIRECT_URL).pathname, 'content-type': 'application/json' }
    const answer = await json(session.request(headers).end(JSON.stringify(request('eth_chainId', []))))
    assert.equal(answer.result, toHex(chain.id))
  })

  test('a WebSocket gets every head and its own logs, until it unsubscribes', async (t) => {
    const [client, socket, heard] = [freshClient(), new WebSocket(DIRECT_URL.replace('http', 'ws')), []]
    t.after(() => socket.close())
    socket.on('message', (text) => heard.push(JSON.parse(text)))
    await once(socket, 'open')
    const ask = async (method, ...params) => {
      const id = heard.length
      socket.send(JSON.stringify(request(method, params, id)))
      const { result } = await until(`${method} is answered`, () => heard.find((it) => it.id === id))
      checker.check(method, result)
      return result
    }
    const subscribe = (...params) => until('it has subscribed', () => ask('eth_subscribe', ...params))
    const told = (name) => heard.filter((it) => it.params?.subscription === name).map((it) => it.params.result)

    const [heads, token] = [await subscribe('newHeads'), await deployMoney(client)]
    const logs = await subscribe('logs', { address: token.address })
    const hash = await client.writeContract({ ...token, functionName: 'mint', args: [stranger(), 7n] })
    const receipt = await call('eth_getTransactionReceipt', hash)
    await until('both have told of it', () => told(logs).length > 0 && told(heads).some((it) => it.hash === receipt.blockHash))
    assert.deepEqual(told(logs), receipt.logs)
    assert.deepEqual(told(heads).slice(1).map((it) => it.parentHash), told(heads).slice(0, -1).map((it) => it.hash))
    assert.deepEqual([await ask('eth_unsubscribe', heads), await ask('eth_unsubscribe', heads)], [true, false])
  })
}
