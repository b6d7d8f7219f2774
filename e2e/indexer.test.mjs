// The indexer that `superbuilder up` starts, over plain HTTP and through the live page.

import assert from 'node:assert/strict'
import { after, test } from 'node:test'
import { connect } from '@superbuilder/sdk'
import { createPublicClient, encodeFunctionData, http, keccak256, parseAbi, slice, stringToHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { openPage, startBrowser } from './browser.mjs'
import { PATIENCE_MS, startNetwork, until } from './network.mjs'

const MONEY = '0x0000000000000000000000000000000000005b20'
const shape = ['--ledgers', 'payments=1,ticketing=1', '--evm', 'payments-evm,ticketing-evm', '--replicas', '1']
const [network, browser] = await Promise.all([startNetwork(shape), startBrowser()])
after(() => Promise.all([browser.close(), network.stop()]))
const { page, seen } = await openPage(browser, network.gateways[0])
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor()

async function ask(method, params) {
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method, params })
  return (await fetch(network.indexer, { method: 'POST', headers: { 'content-type': 'application/json' }, body })).json()
}

/** Presses a button that buys, and goes from the bundle to its buyer. */
async function buy(name) {
  await page.getByRole('button', { name }).click()
  await page.locator('#inspector h3:text("Signed by") + a').click()
  await shows('#inspector h2', 'Account')
  return page.textContent('#inspector > code')
}

test('the page leads from a purchase to what its buyer owns, and on to the sales of the event', async () => {
  await buy('Buy a ticket')
  await shows('.entry', /transfer 120.*buy-ticket 1 cup-final/)
  await shows('.holdings', /1 cup-final.*1,000,000 season-pass/)
  await shows('.holdings li', /1,000,000 money.*payments-evm/)

  await page.getByRole('link', { name: 'cup-final' }).click()
  await shows('#inspector', /4,999 seats left.*1 sold for 120/)
  assert.deepEqual(seen.errors, [])
})

test('steps on EVM ledgers are in the history, and what they buy is in the holdings', async () => {
  const account = await buy('Buy an ERC-721')
  const { steps } = await until('it is indexed', async () => {
    const { entries } = (await ask('sb_getHistory', { account })).result.value
    return entries.find(({ heights }) => heights['ticketing-evm'])
  })
  assert.deepEqual(steps.map(({ action }) => action), ['transfer', 'call'])
  await shows('.entry', /call.*ticketing-evm/)
  await shows('.holdings li', /1 premiere, ids 1.*ticketing-evm/)
})

test('money and tokens on EVM ledgers move together, and a gift is in the history of whoever gets it', async () => {
  const client = await connect(network.gateways, { patienceMs: PATIENCE_MS })
  const [issuer, buyer, friend] = [network.issuerKey, generatePrivateKey(), generatePrivateKey()].map((key) => privateKeyToAccount(key))
  const contract = (name) => slice(keccak256(stringToHex(`${name}/premiere`)), 12)
  const abi = parseAbi([
    'function organizer() view returns (address)',
    'function price() view returns (uint256)',
    'function mint(address, uint256)',
    'function buy(uint256)',
    'function transferFrom(address, address, uint256)',
  ])
  const chain = createPublicClient({ transport: http(`${network.gateways[0]}/eth/ticketing-evm`) })
  const read = (functionName) => until('it is read', () => chain.readContract({ address: contract('box-office'), abi, functionName }).catch(console.error))
  const [organizer, price] = [await read('organizer'), Number(await read('price'))]
  const call = (ledger, from, to, functionName, ...args) => ({ ledger, action: 'call', from, to, data: encodeFunctionData({ abi, functionName, args }) })
  const land = async (...steps) => assert.equal((await client.sendAndWait(await client.sign(client.build(steps), issuer, buyer))).reason, undefined)
  const owns = async ({ address }) => {
    const { holdings, tokens } = (await ask('sb_getHoldings', { account: address })).result.value
    return { money: holdings[0]?.amount ?? 0, ids: tokens[0]?.ids ?? [] }
  }
  const ether = ['payments-evm', 'ticketing-evm'].map((ledger) => ({ ledger, action: 'call', from: issuer.address, to: buyer.address, amount: 1e9 }))
  await land(...ether, call('payments-evm', issuer.address, MONEY, 'mint', buyer.address, 3 * price))
  await until('the money is indexed', async () => (await owns(buyer)).money === 3 * price)

  const pay = { ledger: 'payments-evm', action: 'transfer', from: buyer.address, to: organizer, amount: 2 * price }
  const bought = land(pay, { ...call('ticketing-evm', buyer.address, contract('box-office'), 'buy', 2), payment: 1 })
  const [kept, given] = await until('the tokens are indexed', async () => {
    const { money, ids } = await owns(buyer)
    assert.equal(money + ids.length * price, 3 * price, 'half a bundle is shown')
    return ids.length === 2 && ids
  })
  await bought
  const { to, data } = call('ticketing-evm', buyer.address, contract('tickets'), 'transferFrom', buyer.address, friend.address, given)
  const gift = { to, data, chainId: await chain.getChainId(), nonce: 0, gas: 200_000n, maxFeePerGas: 2_000_000_000n }
  const serializedTransaction = await buyer.signTransaction(gift)
  await until('the gift has landed', () => chain.sendRawTransaction({ serializedTransaction }).catch(console.error))
  await until('the gift is indexed', async () => (await owns(friend)).ids[0] === given)
  assert.deepEqual(await owns(buyer), { money: price, ids: [kept] })
  const { value, disk } = (await ask('sb_getHistory', { account: friend.address })).result
  assert.equal(value.entries.length, 1)
  assert.ok(disk.usedBytes > 0 && disk.daysLeft !== null)
})

test('an order is found by its reference, also one that is paid on an EVM ledger', async () => {
  const [client, reference] = [await connect(network.gateways, { patienceMs: PATIENCE_MS }), 'Shop/#17%']
  const [buyer, seller] = network.keys.map((key) => privateKeyToAccount(key))
  const pay = { ledger: 'payments-evm', action: 'transfer', from: buyer.address, to: seller.address, amount: 35 }
  const { id } = await client.sendAndWait(await client.sign(client.build([pay], { reference }), buyer))
  await page.fill('#search input', `order ${reference}`)
  await page.press('#search input', 'Enter')
  await shows('#inspector h2', 'Order')
  await shows('.entry', /order Shop\/#17%.*transfer 35/)
  const found = async (account) => (await ask('sb_getOrders', { reference, account })).result.value.entries.map((it) => it.id)
  assert.deepEqual([await found(buyer.address), await found(seller.address)], [[id], []])
})

test('parameters go by position too, and bad ones are refused', async () => {
  assert.equal((await ask('sb_getSales', ['ticketing-0', 'season-pass'])).result.value.seatsLeft, 0)
  assert.deepEqual((await ask('sb_getAlarms')).result.value, { entries: [], next: null })
  assert.equal((await ask('sb_getHoldings', { account: '0x12' })).error.code, -32602)
  assert.equal((await ask('sb_getSales', ['ticketing-evm', 'premiere'])).error.code, -32602)
  assert.equal((await ask('sb_getSales', ['ticketing-0', 'premiere'])).error.code, 2005)
})
