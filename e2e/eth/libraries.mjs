// viem, ethers and MetaMask's signing code, used as their own documents show.

import assert from 'node:assert/strict'
import { test } from 'node:test'
import metamask from '@metamask/eth-sig-util'
import { Status, connect, typedDataOf } from '@superbuilder/sdk'
import { ethers } from 'ethers'
import * as viem from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { until } from '../network.mjs'
import { BASE_FEE, LEDGER, MONEY, URL, abiOf, call, checker, network } from './ledger.mjs'
import { deployMoney, freshClient, freshKey, stranger } from './ledger.mjs'

export function libraries() {
  test('viem deploys, writes, reads state and logs, and decodes a revert', async () => {
    const [client, to] = [freshClient(), stranger()]
    const token = await deployMoney(client)
    const hash = await client.writeContract({ ...token, functionName: 'mint', args: [to, 7n] })
    const { status, blockNumber } = await client.waitForTransactionReceipt({ hash })
    assert.equal(status, 'success')

    const balance = (at) => client.readContract({ ...token, functionName: 'balanceOf', args: [to], ...at })
    assert.equal(await balance({}), 7n)
    assert.equal(await balance({ blockNumber: blockNumber - 1n }), 0n)
    const events = (args) => client.getContractEvents({ ...token, eventName: 'Transfer', args, fromBlock: 0n })
    const [event, ...others] = await events({ to })
    assert.deepEqual([event.args.value, event.transactionHash, others], [7n, hash, []])
    assert.deepEqual(await events({ to: stranger() }), [])

    // With a gas limit viem makes no estimate, so the revert comes from the cut.
    for (const gas of [undefined, 90_000n]) {
      await assert.rejects(client.writeContract({ ...token, functionName: 'transfer', args: [to, 5n], gas }), (error) => {
        const { errorName, args } = error.walk((it) => it instanceof viem.ContractFunctionRevertedError).data
        assert.deepEqual([errorName, args], ['ERC20InsufficientBalance', [client.account.address, 0n, 5n]])
        return true
      })
    }
    assert.equal(await client.getTransactionCount(client.account), 2)
  })

  test('viem sends each type of transaction, and pays exactly what its receipt says', async () => {
    const [client, to] = [freshClient(), stranger()]
    let balance = await client.getBalance(client.account)
    const accessList = [{ address: to, storageKeys: [] }]
    for (const fields of [{ type: 'legacy' }, { type: 'eip2930', accessList }, { type: 'eip1559' }]) {
      const receipt = await client.sendTransactionSync({ to, value: 3n, ...fields })
      balance -= 3n + receipt.gasUsed * receipt.effectiveGasPrice
      assert.deepEqual([receipt.type, await client.getBalance(client.account)], [fields.type, balance])
      const { input: data, ...sent } = await client.getTransaction({ hash: receipt.transactionHash })
      assert.equal(viem.keccak256(viem.serializeTransaction({ ...sent, data }, sent)), receipt.transactionHash)
    }
    assert.equal(await client.getBalance({ address: to }), 9n)
  })

  test('ethers deploys, writes, reads logs, and understands a revert and a used nonce', async (t) => {
    const provider = new ethers.JsonRpcProvider(URL)
    t.after(() => provider.destroy())
    const [wallet, to] = [new ethers.Wallet(freshKey(), provider), stranger()]
    const token = await new ethers.ContractFactory(MONEY.abi, MONEY.bytecode, wallet).deploy('Test', wallet.address)
    await token.waitForDeployment()
    const receipt = await (await token.mint(to, 7)).wait()
    assert.deepEqual([receipt.status, receipt.gasPrice, await token.balanceOf(to)], [1, BASE_FEE, 7n])
    const events = await token.queryFilter(token.filters.Transfer(null, to))
    assert.deepEqual(events.map((it) => it.args.value), [7n])
    assert.ok((await receipt.getBlock()).transactions.includes(receipt.hash))

    const isShort = (data) => token.interface.parseError(data).name === 'ERC20InsufficientBalance'
    await assert.rejects(token.transfer(to, 5), (it) => it.code === 'CALL_EXCEPTION' && isShort(it.data))
    await Promise.all([
      assert.rejects(token.transfer(to, 5, { gasLimit: 90_000 }), (it) => isShort(it.error.data)),
      assert.rejects(wallet.sendTransaction({ to, nonce: 0 }), { code: 'NONCE_EXPIRED' }),
      assert.rejects(wallet.sendTransaction({ to, value: 10n ** 19n, gasLimit: 21_000 }), { code: 'INSUFFICIENT_FUNDS' }),
    ])
  })

  test('viem and ethers watch for events', async (t) => {
    const [client, seenBy] = [freshClient(), new Set()]
    const token = await deployMoney(client)
    const provider = new ethers.JsonRpcProvider(URL, undefined, { pollingInterval: 250 })
    const contract = await new ethers.Contract(token.address, token.abi, provider).on('Transfer', () => seenBy.add('ethers'))
    t.after(() => contract.removeAllListeners())
    t.after(client.watchContractEvent({ ...token, eventName: 'Transfer', onLogs: () => seenBy.add('viem') }))
    await until('both have seen one', async () => {
      await client.writeContract({ ...token, functionName: 'mint', args: [stranger(), 1n] })
      return seenBy.size === 2
    })
  })

  test("MetaMask's code signs a checkout, and viem finds its parts on both ledgers", async () => {
    const [sdk, key] = [await connect(network.gateways[0]), network.keys[1]]
    const from = privateKeyToAccount(key).address
    const reader = (ledger) => viem.createPublicClient({ transport: viem.http(`${checker.url}/eth/${ledger}`) })
    const [money, tickets] = [reader(LEDGER), reader('ticketing-evm')]
    const office = { abi: abiOf('BoxOffice'), address: viem.slice(viem.keccak256(viem.toHex('box-office/premiere')), 12) }
    const term = (functionName) => tickets.readContract({ ...office, functionName })
    const data = viem.encodeFunctionData({ ...office, functionName: 'buy', args: [1n] })
    const bundle = sdk.build([
      { ledger: LEDGER, action: 'transfer', from, to: await term('organizer'), amount: await term('price') },
      { ledger: 'ticketing-evm', action: 'call', from, to: office.address, data, payment: 1 },
    ])
    const typedData = typedDataOf(await call('sb_getNetwork'), bundle)
    const signature = metamask.signTypedData({ privateKey: Buffer.from(key.slice(2), 'hex'), data: typedData, version: 'V4' })
    const outcome = await sdk.sendAndWait({ bundle, signatures: [signature] })
    assert.equal(outcome.status, Status.applied)

    const event = (abi) => viem.getAbiItem({ abi, name: 'Transfer' })
    const parts = [
      { client: money, filter: { event: event(viem.erc20Abi), args: { from } } },
      { client: tickets, filter: { event: event(viem.erc721Abi), args: { to: from } } },
    ]
    for (const [place, { client, filter }] of parts.entries()) {
      // The bundle is known to be applied, so the very first answer must have it.
      const logs = await client.getLogs({ ...filter, fromBlock: 0n })
      assert.equal(logs.length, 1)
      const { bundleId, step, from: sender } = await client.getTransaction({ hash: logs[0].transactionHash })
      assert.deepEqual([bundleId, Number(step.number), sender], [outcome.id, place + 1, from.toLowerCase()])
      assert.equal((await client.getTransactionReceipt({ hash: logs[0].transactionHash })).status, 'success')
    }
  })
}
