// The indexer that `superbuilder up` starts, over plain HTTP and through the live page.

import assert from 'node:assert/strict'
import { after, test } from 'node:test'
import { connect } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'
import { openPage, startBrowser } from './browser.mjs'
import { PATIENCE_MS, startNetwork, until } from './network.mjs'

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
  await shows('#inspector', 'What it owns on payments-evm, ticketing-evm is not listed')

  await page.getByRole('link', { name: 'cup-final' }).click()
  await shows('#inspector', /4,999 seats left.*1 sold for 120/)
  assert.deepEqual(seen.errors, [])
})

test('steps on EVM ledgers are in the history', async () => {
  const account = await buy('Buy an ERC-721')
  const { steps } = await until('it is indexed', async () => {
    const { entries } = (await ask('sb_getHistory', { account })).result.value
    return entries.find(({ heights }) => heights['ticketing-evm'])
  })
  assert.deepEqual(steps.map(({ action }) => action), ['transfer', 'call'])
  await shows('.entry', /call.*ticketing-evm/)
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
