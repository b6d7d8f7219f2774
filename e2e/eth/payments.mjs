// What ethers, with its default settings, tells a customer about a payment.

import assert from 'node:assert/strict'
import { setTimeout as sleep } from 'node:timers/promises'
import { ethers } from 'ethers'
import { http } from 'viem'
import { replicasOf } from '../network.mjs'
import { post, postPatiently } from './checker.mjs'
import { DIRECT_URL, LEDGER, URL, call, freshAccount, freshClient, freshKey, network, request, sign, stranger } from './ledger.mjs'

export async function payTwice(t) {
  const provider = new ethers.JsonRpcProvider(URL)
  t.after(() => provider.destroy())
  const [wallet, to, pausesMs] = [new ethers.Wallet(freshKey(), provider), stranger(), [0, 780, 830, 880, 920]]
  const pay = async () => (await wallet.sendTransaction({ to, value: 1n })).wait()
  for (const pauseMs of pausesMs) {
    // The last payment has ended at a cut, so this one begins just before the next.
    await sleep(pauseMs)
    await pay()
    await pay()
  }
  assert.equal(Number(await call('eth_getBalance', to, 'latest')), 2 * pausesMs.length)
}

/** ethers and viem take their nonce from `pending`, and cast from `latest`. */
export async function payWhilePaying() {
  const [account, to] = [freshAccount(), stranger()]
  const nonceAt = async (block) => Number(await call('eth_getTransactionCount', account.address, block))
  const pay = async (nonce) => call('eth_sendRawTransaction', await sign(account, { nonce, to, value: 1n }))
  for (const block of ['pending', 'latest']) {
    const raw = await sign(account, { nonce: await nonceAt(block), to, value: 1n })
    // This returns once the first payment is saved, and not at its cut.
    const step = { ledger: LEDGER, action: 'raw', from: account.address, to, data: raw }
    const bundle = { network: (await call('sb_getNetwork')).network.name, steps: [step], expiresAt: Math.floor(Date.now() / 1000) + 60 }
    await call('sb_sendBundle', { bundle: { ...bundle, salt: '0x0000000000000000' }, signatures: [] })
    await pay(await nonceAt(block))
  }
  assert.equal(Number(await call('eth_getBalance', to, 'latest')), 4)
}

/** Both payments ask for their nonce before either is sent. They go past the checker, which would repeat a send. */
export async function payAtOnce(t) {
  const provider = new ethers.JsonRpcProvider(DIRECT_URL)
  t.after(() => provider.destroy())
  const [wallet, to, client] = [new ethers.Wallet(freshKey(), provider), stranger(), freshClient(http(DIRECT_URL))]
  // Estimates vary, so only a given gas limit makes the two payments' bytes the same.
  const sameBytes = /another call has just landed these same bytes, as 0x\w{64}/
  const sameNonce = new RegExp(`nonce too low|${sameBytes.source}`)
  const cases = [
    [() => wallet.sendTransaction({ to, value: 1n }), sameNonce],
    [() => client.sendTransaction({ to, value: 1n }), sameNonce],
    [() => wallet.sendTransaction({ to, value: 1n, gasLimit: 21_000n }), sameBytes],
    [() => client.sendTransaction({ to, value: 1n, gas: 21_000n }), sameBytes],
  ]
  for (const [pay, refusal] of cases) {
    const balance = async () => Number(await call('eth_getBalance', to, 'latest'))
    const before = await balance()
    // The last send has ended at a cut, so these two meet at the next.
    await call('eth_sendRawTransaction', await sign(freshAccount(), { nonce: 0 }))
    const outcomes = await Promise.allSettled([pay(), pay()])
    const errors = outcomes.filter((it) => it.status === 'rejected').map((it) => it.reason.message)
    assert.equal((await balance()) - before, 2 - errors.length, 'each confirmed payment has arrived')
    assert.ok(errors.length < 2 && errors.every((it) => refusal.test(it)), errors.join())
  }
}

/** Two processes of one shop have taken the same nonce. The second sends only once the first has its hash. */
export async function payWithOneNonce(t) {
  const provider = new ethers.JsonRpcProvider(DIRECT_URL, undefined, { cacheTimeout: -1 })
  t.after(() => provider.destroy())
  const [wallet, client, payment] = [new ethers.Wallet(freshKey(), provider), freshClient(http(DIRECT_URL)), { to: stranger(), value: 1n }]
  const signers = [
    async () => wallet.signTransaction(await wallet.populateTransaction(payment)),
    async () => client.signTransaction(await client.prepareTransactionRequest(payment)),
  ]
  for (const signPayment of signers) {
    // Two estimates are equal in one case of 512.
    const [first, ...later] = [await signPayment(), await signPayment(), await signPayment(), await signPayment()]
    const second = later.find((it) => it !== first)
    assert.ok(second, 'equal payments have the same bytes')
    await call('eth_sendRawTransaction', first)
    const { error } = await postPatiently(DIRECT_URL, request('eth_sendRawTransaction', [second]))
    assert.match(error.message, /nonce too low/)
  }
  assert.equal(Number(await call('eth_getBalance', payment.to, 'latest')), signers.length)
}

/** A payment fails for lack of ether. Once that has come, its bytes still fail, and ethers makes the same payment anew. */
export async function payAfterTopUp(t) {
  const provider = new ethers.JsonRpcProvider(URL, undefined, { cacheTimeout: -1 })
  t.after(() => provider.destroy())
  const [wallet, payment] = [ethers.Wallet.createRandom(provider), { to: stranger(), value: 1n }]
  const raw = await wallet.signTransaction(await wallet.populateTransaction({ ...payment, gasLimit: 21_000 }))
  await assert.rejects(provider.broadcastTransaction(raw), { code: 'INSUFFICIENT_FUNDS' })
  await new ethers.Wallet(freshKey(), provider).sendTransaction({ to: wallet.address, value: 10n ** 17n })
  await assert.rejects(provider.broadcastTransaction(raw), { code: 'INSUFFICIENT_FUNDS' })
  await wallet.sendTransaction(payment)
  assert.equal(Number(await call('eth_getBalance', payment.to, 'latest')), 1)
}

export async function payThroughOutage(t) {
  // Over a WebSocket, ethers throws the first error of the send and of the read that it makes beside it.
  const provider = new ethers.WebSocketProvider(DIRECT_URL.replace('http', 'ws'))
  t.after(() => provider.destroy())
  await provider.getNetwork()
  const raw = await sign(freshAccount(), { nonce: 0 })
  const [told, receipt, , repeat] = await network.struck('SIGSTOP', replicasOf(LEDGER), async () => [
    ...(await Promise.all([
      provider.broadcastTransaction(raw).catch((thrown) => thrown.error),
      post(DIRECT_URL, request('eth_getTransactionReceipt', [ethers.keccak256(raw)])),
      provider.getBlockNumber().catch(() => {}),
    ])),
    // viem's `fallback` repeats a send like this, and shows only the last error.
    await post(DIRECT_URL, request('eth_sendRawTransaction', [raw])),
  ])
  assert.match(repeat.error.message, /may have landed.*do not sign it anew/)
  assert.equal(told.code, 2001, told.message)
  assert.equal(receipt.error.code, -32002)
  assert.match(receipt.error.message, /may have landed/)
  assert.equal(await call('eth_sendRawTransaction', raw), ethers.keccak256(raw))
}

export async function readReceiptThroughFreeze() {
  const hash = await call('eth_sendRawTransaction', await sign(freshAccount(), { nonce: 0 }))
  const untilLost = async () => {
    while ((await post(DIRECT_URL, request('eth_gasPrice', []))).error?.code !== -32002);
  }
  const { receipt } = await network.struck('SIGSTOP', replicasOf(LEDGER), async () => {
    await untilLost()
    const receipt = post(DIRECT_URL, request('eth_getTransactionReceipt', [hash]))
    await untilLost()
    return { receipt }
  })
  const { result, error } = await receipt
  assert.equal(result?.transactionHash, hash, error?.message)
}
