// Open bugs that a network from `superbuilder up` shows. docs/reference/limits.md describes each under its number.

import assert from 'node:assert/strict'
import { once } from 'node:events'
import { readdirSync, statSync } from 'node:fs'
import { request } from 'node:http'
import { join } from 'node:path'
import { json } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { Code } from '@superbuilder/sdk'
import solc from 'solc'
import { encodeFunctionData, getContractAddress } from 'viem'
import { newAccount, post } from './edge/fleet.mjs'
import { knownIssue } from './known-issue.mjs'
import { until } from './network.mjs'
import { startSmallShop } from './small-shop.mjs'

const [TICKETS, EVM] = ['ticketing-0', 'payments-evm']

knownIssue("857: an index's size counts its write-ahead log", /^the index takes/, async (t) => {
  const { network, alice, land } = await startSmallShop(t)
  await land(alice, { ledger: 'payments-0', action: 'transfer', to: newAccount().address, amount: 1 })
  const ask = async () => (await post(network.indexer, 'sb_getHistory', { account: alice.address }).catch(() => ({}))).result
  const files = () => readdirSync(network.directory, { recursive: true }).filter((it) => /index\.sqlite(-wal)?$/.test(it))
  const sizes = () => files().map((it) => statSync(join(network.directory, it)).size)
  await until('the payment is indexed', async () => (await ask())?.value.entries.length)
  const [bytes, { disk }] = [sizes().reduce((sum, size) => sum + size), await ask()]
  assert.ok(disk.usedBytes >= bytes, `the index takes ${bytes} bytes, and says ${disk.usedBytes}`)
})

knownIssue('861: a hopeless bundle does not wait for a sale that can bring it nothing', /^it has waited/, async (t) => {
  const { network, client, alice, bob, sign, send, land } = await startSmallShop(t, '--no-indexer')
  const event = (asset) => ({ ledger: TICKETS, action: 'create-event', asset, amount: 9, price: 10, accepts: ['payments'] })
  await land(alice, event('opera'), event('derby'))
  const sale = client.build([
    { ledger: 'payments-1', action: 'transfer', from: bob.address, to: alice.address, amount: 10 },
    { ledger: TICKETS, action: 'sell-ticket', from: alice.address, to: bob.address, asset: 'opera', amount: 1, price: 10, payment: 1 },
  ], { lifetimeS: 300 })
  const to = newAccount().address
  const refund = [
    { ledger: 'payments-0', action: 'transfer', to, amount: 10 },
    { ledger: TICKETS, action: 'refund-ticket', to, asset: 'derby', amount: 1, payment: 1 },
  ]
  assert.equal((await send(alice, ...refund)).reason, 'not_owned')
  await network.struck('SIGSTOP', ['payments-1/0'], async () => {
    await client.send(await client.sign(sale, alice, bob))
    await sleep(2000)
    // Rounds take some 40 ms. A busy machine can only make it later.
    const deadlineMs = performance.now() + 2000
    const id = await client.send(await sign(alice, ...refund))
    await until('it fails', async () => {
      const { reason } = await client.status(id)
      assert.ok(performance.now() < deadlineMs, 'it has waited for two slots')
      return reason
    })
  })
})

/** Each token logs a run of 500 long ids to one account, and leaves no code. */
const SPAM = `
  contract Token {
    event ConsecutiveTransfer(uint256 indexed first, uint256 last, address indexed from, address indexed to);
    constructor(address to) { emit ConsecutiveTransfer(1 << 255, (1 << 255) + 499, address(0), to); assembly { return(0, 0) } }
  }
  contract Factory { function drop(address to, uint count) public { for (uint n; n < count; n++) new Token(to); } }`

knownIssue("872: tokens of many contracts do not end an account's holdings", /^the holdings fail: Response is too big/, async (t) => {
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
  const { error } = await holdings(bob.address)
  assert.ok(!error, `the holdings fail: ${error?.message}`)
})

knownIssue("874: a stranger's ten unfunded calls leave room for another's call of 24 KB", /^the call is refused/, async (t) => {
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
