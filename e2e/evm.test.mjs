// Bundles on EVM ledgers: the guide as it is written, the `sb_` methods through the SDK, and the live page.

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { cpSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { delimiter, dirname, join } from 'node:path'
import { after, test } from 'node:test'
import { promisify } from 'node:util'
import { signTypedData } from '@metamask/eth-sig-util'
import { Status, connect, expectLog, typedDataOf } from '@superbuilder/sdk'
import { encodeErrorResult, encodeFunctionData, keccak256, parseAbi, parseEther, slice, toHex } from 'viem'
import { createPublicClient, encodeEventTopics, getContractAddress, http, zeroAddress } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { openPage, startBrowser } from './browser.mjs'
import { BINARY, PATIENCE_MS, ROOT, replicasOf, startNetwork, until } from './network.mjs'

const run = promisify(execFile)
const guide = readFileSync(join(ROOT, 'docs/guides/evm.md'), 'utf8')
const codeIn = (language) => [...guide.matchAll(`\`\`\`${language}\n([^]*?)\`\`\``)].map((it) => it[1]).join('\n')

const cwd = mkdtempSync(join(tmpdir(), 'superbuilder-guide-'))
writeFileSync(join(cwd, 'genesis.json'), codeIn('json'))
const evm = `payments-evm,ticketing-evm,own=${join(cwd, 'genesis.json')}`
const network = await startNetwork(['--ledgers', 'payments=1', '--evm', evm])
after(() => network.stop().then(() => rmSync(cwd, { recursive: true })))

const [gateway] = network.gateways
const client = await connect(gateway, { hints: true, patienceMs: PATIENCE_MS })
const [alice, bob] = network.keys.map((key) => privateKeyToAccount(key))
const ethereum = (ledger) => createPublicClient({ transport: http(`${gateway}/eth/${ledger}`) })
const patiently = (read) => until('a read is answered', () => read().then((it) => [it], console.error)).then(([it]) => it)

const abi = parseAbi([
  'function buy(uint256)',
  'function organizer() view returns (address)',
  'function balanceOf(address) view returns (uint256)',
  'error WrongPayment()',
])
const [office, tickets] = ['box-office', 'tickets'].map((it) => slice(keccak256(toHex(`${it}/premiere`)), 12))
const read = (address, functionName, ...args) =>
  patiently(() => ethereum('ticketing-evm').readContract({ abi, address, functionName, args }))
const organizer = await read(office, 'organizer')
const data = encodeFunctionData({ abi, functionName: 'buy', args: [1n] })

const checkout = (amount = 120) =>
  client.build([
    { ledger: 'payments-evm', action: 'transfer', from: bob.address, to: organizer, amount },
    { ledger: 'ticketing-evm', action: 'call', from: bob.address, to: office, data, payment: 1 },
  ])

/** Asserts that `work` gets Bob so many tickets, and that he pays for just those. */
async function buys(count, work) {
  const holdings = async () => [
    (await client.call('sb_getBalance', { ledger: 'payments-evm', account: bob.address })).value,
    Number(await read(tickets, 'balanceOf', bob.address)),
  ]
  const [money, seats] = await holdings()
  await work()
  assert.deepEqual(await holdings(), [money - 120 * count, seats + count])
}

test('a bundle lands only if its call finds a contract, and emits the log that it expects', async () => {
  const [pay, buy] = checkout().steps
  const events = parseAbi(['event Transfer(address indexed from, address indexed to, uint256 indexed tokenId)'])
  const mintTo = (to) => expectLog(buy, { address: tickets, topics: encodeEventTopics({ abi: events, args: { from: zeroAddress, to } }) })
  const outcomeOf = async (...steps) => {
    const bundle = client.build(steps)
    const { failure } = await client.simulate(bundle)
    const { status, reason, step } = await client.sendAndWait(await client.sign(bundle, bob))
    assert.deepEqual([failure?.reason, failure?.step], [reason, step])
    return [status, reason, step]
  }
  await buys(1, async () => {
    assert.deepEqual(await outcomeOf(pay, { ...buy, ledger: 'payments-evm', to: organizer, payment: 0 }), [400, 'not_found', 2])
    assert.deepEqual(await outcomeOf(pay, buy, mintTo(alice.address)), [400, 'reverted', 3])
    assert.deepEqual(await outcomeOf(pay, buy, mintTo(bob.address)), [200, undefined, undefined])
  })
})

const skip = `${process.platform}-${process.arch}` !== 'linux-x64' && 'these builds of Foundry do not run here'

test('the guide deploys a box office with forge, and buys from it twice', { skip }, async () => {
  for (const it of ['contracts', 'node_modules/@openzeppelin']) cpSync(join(ROOT, it), join(cwd, it), { recursive: true })
  for (const it of ['node_modules/viem', 'node_modules/@superbuilder']) symlinkSync(join(ROOT, it), join(cwd, it))
  writeFileSync(join(cwd, 'buy.mjs'), codeIn('js'))
  const foundry = ['forge', 'cast'].map((tool) => join(ROOT, `node_modules/@foundry-rs/${tool}-linux-amd64/bin`))
  const PATH = [dirname(BINARY), ...foundry, process.env.PATH].join(delimiter)
  const env = { PATH, HOME: cwd, FOUNDRY_SOLC: join(ROOT, 'e2e/eth/solc.mjs'), GATEWAY: gateway, KEY: network.keys[0] }

  const { stdout } = await run('bash', ['-ec', `${codeIn('sh')}\nnode buy.mjs`], { cwd, env })
  assert.match(stdout, new RegExp(`applied.*\n${alice.address}\nWrongPayment\n200\n$`, 's'))
})

test("the guide's genesis opens a ledger, which has no money", async () => {
  const account = `0x${'7'.repeat(40)}`
  assert.equal(await patiently(() => ethereum('own').getBalance({ address: account })), parseEther('1000'))
  await assert.rejects(client.call('sb_getBalance', { ledger: 'own', account }), /own has no token as its money/)
})

test('a checkout that MetaMask has signed lands, and its receipt is verified offline', () =>
  buys(1, async () => {
    const [bundle, privateKey] = [checkout(), Buffer.from(network.keys[1].slice(2), 'hex')]
    const signatures = [signTypedData({ privateKey, data: typedDataOf(client.info, bundle), version: 'V4' })]
    const { id, status } = await client.sendAndWait({ bundle, signatures })
    assert.deepEqual([id, status], [client.id(bundle), Status.applied])

    const receipt = JSON.stringify(await client.call('sb_getReceipt', { id }))
    writeFileSync(join(cwd, 'network.json'), JSON.stringify(client.info))
    const verify = (text) => {
      writeFileSync(join(cwd, 'receipt.json'), text)
      return run(BINARY, ['verify', 'receipt.json', '--network', 'network.json'], { cwd })
    }
    await verify(receipt)
    await assert.rejects(verify(receipt.replace(data, `${data}00`)), { code: 1 })
  }))

test('a simulation foresees a success and a revert, and the revert costs nothing', () =>
  buys(0, async () => {
    const { asOf, ...good } = await client.simulate(checkout())
    assert.deepEqual([good, Object.keys(asOf)], [{ failure: null }, ['payments-evm', 'ticketing-evm']])

    const { failure, revertData } = await client.simulate(checkout(1))
    assert.deepEqual(failure, { reason: 'reverted', step: 2, ledger: 'ticketing-evm' })
    assert.equal(revertData, encodeErrorResult({ abi, errorName: 'WrongPayment' }))
    const { reason, step, ledger } = await client.sendAndWait(await client.sign(checkout(1), bob))
    assert.deepEqual({ reason, step, ledger }, failure)
  }))

test('a simulation says why a contract would sell only one in a slot', async () => {
  // Its code is `slot[0] = 2 * slot[0] + 1`.
  const [ledger, creation] = ['payments-evm', '0x695f546002026001015f555f52600a6016f3']
  const chainId = await patiently(() => ethereum(ledger).getChainId())
  const deployment = await alice.signTransaction({ chainId, data: creation, gas: 100_000n, maxFeePerGas: 10n ** 9n })
  const wrapped = client.build([{ ledger, action: 'raw', from: alice.address, data: deployment }])
  assert.equal((await client.sendAndWait(await client.sign(wrapped))).status, Status.applied)
  const to = getContractAddress({ from: alice.address, nonce: 0n })

  const steps = [...checkout().steps, { ledger, action: 'call', from: bob.address, to }]
  const { failure, notShared } = await client.simulate(client.build(steps))
  assert.deepEqual([failure, Object.keys(notShared)], [null, [ledger]])
  assert.match(notShared[ledger].join(), new RegExp(to, 'i'))
})

test('a checkout that waits for a frozen EVM ledger is cancelled', () =>
  buys(0, () =>
    network.struck('SIGSTOP', replicasOf('ticketing-evm'), async () => {
      const id = await client.send(await client.sign(checkout(), bob))
      assert.equal((await client.cancel(id, bob)).reason, 'cancelled')
    }),
  ))

test('reads by key, data on another kind of ledger, and data that is not bytes are refused', async () => {
  const [ledger, account] = ['ticketing-evm', bob.address]
  const reads = { sb_getTickets: { event: 'premiere', account }, sb_mayCreate: { account }, sb_getValues: { keys: [] } }
  for (const [method, params] of Object.entries(reads)) {
    await assert.rejects(client.call(method, { ledger, ...params }), /eth_call at \/eth\/ticketing-evm/)
  }
  const step = { ledger: 'payments-0', action: 'transfer', from: account, to: organizer, amount: 1, data }
  await assert.rejects(client.send(await client.sign(client.build([step]), bob)), /only a reference or a step on an EVM ledger/)
  assert.throws(() => client.build([{ ...step, data: '0x123' }]), /two hexadecimal digits/)
})

test('the live page buys an ERC-721, and follows it to the end', async (t) => {
  const browser = await startBrowser()
  t.after(() => browser.close())
  const { page, seen } = await openPage(browser, gateway)
  await page.getByRole('button', { name: 'Buy an ERC-721' }).click()
  await page.locator('#inspector', { hasText: /Certified.*transfer 120payments-evmcall .*ticketing-evm/ }).waitFor()
  assert.deepEqual(seen.errors, [])
})
