// What the tests of Ethereum's tools share: a network, and accounts and tokens of their own.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { createWalletClient, defineChain, http, parseEther, parseGwei, publicActions } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { PATIENCE_MS, ROOT, startNetwork } from '../network.mjs'
import { postPatiently, startChecker } from './checker.mjs'

export const LEDGER = 'payments-evm'
export const BASE_FEE = parseGwei('1')
const ACCOUNTS = 48

const built = (file) => readFileSync(join(ROOT, 'crates/core/contracts/out', file), 'utf8')
export const abiOf = (contract) => JSON.parse(built(`${contract}.abi`))
export const MONEY = { abi: abiOf('Money'), bytecode: `0x${built('Money.bin')}` }

export const network = await startNetwork(['--gateways', '2', '--ledgers', 'payments=1', '--evm', `${LEDGER},ticketing-evm`])
export const checker = await startChecker(network.gateways[0])
export const URL = `${checker.url}/eth/${LEDGER}`
export const DIRECT_URL = `${network.gateways[0]}/eth/${LEDGER}`

export const request = (method, params, id = 1) => ({ jsonrpc: '2.0', id, method, params })
export const attempt = (method, ...params) => postPatiently(URL, request(method, params))

export async function call(method, ...params) {
  const { result, error } = await attempt(method, ...params)
  assert.equal(error, undefined)
  return result
}

export const chain = defineChain({
  id: Number(await call('eth_chainId')),
  name: LEDGER,
  nativeCurrency: { name: 'Ether', symbol: 'ETH', decimals: 18 },
  rpcUrls: { default: { http: [URL] } },
  blockTime: 1000,
})

export const stranger = () => privateKeyToAccount(generatePrivateKey()).address

/** A plain payment, unless `fields` say otherwise. */
export const sign = (account, fields) =>
  account.signTransaction({ chainId: chain.id, to: stranger(), gas: 21_000n, maxFeePerGas: BASE_FEE, ...fields })

export const sendAll = (all) => postPatiently(URL, all.map((raw, id) => request('eth_sendRawTransaction', [raw], id)))

const keys = Array.from({ length: ACCOUNTS }, generatePrivateKey)
const funder = privateKeyToAccount(network.keys[0])
const gift = (key, nonce) => sign(funder, { nonce, to: privateKeyToAccount(key).address, value: parseEther('1') })
await sendAll(await Promise.all(keys.map(gift)))

/** A key with one ether, which no other test uses. */
export const freshKey = () => keys.pop()
export const freshAccount = () => privateKeyToAccount(freshKey())

export function freshClient(transport = http(URL, { timeout: PATIENCE_MS })) {
  return createWalletClient({ account: freshAccount(), chain, transport }).extend(publicActions)
}

/** Deploys a token that the client's account may mint, and returns what viem needs to call it. */
export async function deployMoney(client) {
  const hash = await client.deployContract({ ...MONEY, args: ['Test', client.account.address] })
  return { abi: MONEY.abi, address: (await client.waitForTransactionReceipt({ hash })).contractAddress }
}
