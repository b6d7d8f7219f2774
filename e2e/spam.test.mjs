// What a stranger's cheap transactions on an EVM ledger must not take from others.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { request } from 'node:http'
import { json } from 'node:stream/consumers'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Code } from '@superbuilder/sdk'
import solc from 'solc'
import { encodeFunctionData, getContractAddress } from 'viem'
import { newAccount, post } from './edge/fleet.mjs'
import { until } from './network.mjs'
import { startSmallShop } from './small-shop.mjs'

const EVM = 'payments-evm'

/** Each token logs a run of 500 long ids to one account, and leaves no code. */
const SPAM = `
  contract Token {
    event ConsecutiveTransfer(uint256 indexed first, uint256 last, address indexed from, address indexed to);
    constructor(address to) { emit ConsecutiveTransfer(1 << 255, (1 << 255) + 499, address(0), to); assembly { return(0, 0) } }
  }
  contract Factory { function drop(address to, uint count) public { for (uint n; n < count; n++) new Token(to); } }`

test("tokens of many contracts do not end an account's holdings", async (t) => {
  const { network, alice, bob } = await startSmallShop(t, '--evm', EVM)
  const settings = { optimizer: { enabled: true }, outputSelection: { '*': { '*': ['abi', 'evm.bytecode.object'] } } }
  const input = { language: 'Solidity', sources: { spam: { content: SPAM } }, settings }
  const { abi, evm } = JSON.parse(solc.compile(JSON.stringify(input))).contracts.spam.Factory
  const eth = (method, ...params) => post(`${network.gateways[0]}/eth/${EVM}`, method, params)
  const [chainId, gasPrice] = [Number((await eth('eth_chainId')).result), BigInt((await eth('eth_gasPrice')).result)]
  const [to, marker] = [getContractAddress({ from: alice.address, nonce: 0n }), newAccount().address]
  const drop = (...args) => ({ to, data: encodeFunctionData({ abi, functionName: 'drop', args }) })
  const calls = [{ data: `0x${evm.bytecode.object}` }, ...Array(5).fill(drop(bob.address, 350n)), drop(marker, 1n)]
  for (const [nonce, call] of calls.entries()) {
    const raw = await alice.signTransaction({ chainId, gasPrice, gas: 16_000_000n, nonce, ...call })
    await until('it lands', async () => (await eth('eth_sendRawTransaction', raw)).result)
  }
  const holdings = (account) => post(network.indexer, 'sb_getHoldings', { account })
  await until('all is indexed', async () => (await holdings(marker)).result?.value.tokens.length)
  const { error, result } = await holdings(bob.address)
  assert.ok(!error, `the holdings fail: ${error?.message}`)
  assert.ok(result.value.holdings.some(({ ledger }) => ledger === EVM))
  assert.equal(result.value.tokens.filter(({ amount, ids }) => amount === '500' && ids.length > 0).length, 1750)
  assert.deepEqual(result.value.notCovered, [EVM])
})

test("a stranger's ten unfunded calls leave room for another's call of 24 KB", async (t) => {
  const { network, alice, sign } = await startSmallShop(t, '--no-indexer', '--evm', EVM)
  const [[gateway], stranger] = [network.gateways, newAccount()]
  const call = (signer, bytes) => sign(signer, { ledger: EVM, action: 'call', to: stranger.address, data: `0x${'00'.repeat(bytes)}` })
  const sendAsStranger = async (bundles) => {
    const options = { method: 'POST', localAddress: '127.0.0.9', headers: { 'content-type': 'application/json' } }
    const sent = request(gateway, options).end(JSON.stringify({ jsonrpc: '2.0', id: 1, method: 'sb_sendBundles', params: { bundles } }))
    await json((await once(sent, 'response'))[0])
  }
  // A cut between the two sends frees the room, so it is tried again.
  for (let tries = 0; tries < 30; tries++) {
    const bundle = await call(alice, 24_000)
    await sendAsStranger(await Promise.all([50_000, 50_000, 50_000, ...Array(7).fill(20_000)].map((bytes) => call(stranger, bytes))))
    const { error } = await post(gateway, 'sb_sendBundle', { bundle })
    assert.notEqual(error?.code, Code.overloaded, 'the call is refused')
    await sleep(700)
  }
})
