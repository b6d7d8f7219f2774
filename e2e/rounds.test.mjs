// With rounds, an outcome is told while its blocks are open. Whatever a program asks next must show it, and never deny it.

import assert from 'node:assert/strict'
import { after, test } from 'node:test'
import { Status, connect } from '@superbuilder/sdk'
import { verifyPlaceProof, verifyReceipt } from '@superbuilder/sdk/receipts'
import { createPublicClient, encodeFunctionData, http, keccak256, parseAbi, slice, toHex } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { PATIENCE_MS, replicasOf, startNetwork, until } from './network.mjs'

const network = await startNetwork(['--ledgers', 'payments=1,ticketing=1', '--evm', 'payments-evm,ticketing-evm', '--round-ms', '40'])
after(() => network.stop())
const client = await connect(network.gateways, { patienceMs: PATIENCE_MS })
const buyers = network.keys.slice(0, 3).map((key) => privateKeyToAccount(key))
const { organizer, price } = await client.event('ticketing-0', 'cup-final')
const PURCHASES = 3

async function land(buyer, steps) {
  const outcome = await client.sendAndWait(await client.sign(client.build(steps), buyer))
  assert.equal(outcome.status, Status.applied)
  return outcome
}

const payment = ({ address }, ledger = 'payments-0') => ({ ledger, action: 'transfer', from: address, to: organizer, amount: price })
const has = (block, id) => [...block.own, ...block.linked.flatMap((it) => it.committed)].some((it) => it.id === id)

test('right after an outcome, every call shows the bundle', () =>
  Promise.all(
    buyers.map(async (buyer) => {
      const buy = { ledger: 'ticketing-0', action: 'buy-ticket', from: buyer.address, asset: 'cup-final', amount: 1, payment: 1 }
      for (let bought = 1; bought <= PURCHASES; bought++) {
        const { id, link } = await land(buyer, [payment(buyer), buy])
        const ledger = 'ticketing-0'
        const [{ value, asOf }, head, { included }] = await Promise.all([
          client.call('sb_getTickets', { ledger, event: 'cup-final', account: buyer.address }),
          client.call('sb_getHead', { ledger }),
          client.call('sb_getPart', { ledger, id }),
        ])
        const { height } = included
        assert.equal(value, bought)
        assert.ok(asOf.height > height || (asOf.height === height && (asOf.sealed || asOf.withParts)))
        assert.ok((head.open ?? head.height) >= height)

        const [header, block, certificate, settled, receipt] = await Promise.all([
          client.call('sb_getHeader', { ledger, height }),
          client.call('sb_getBlock', { ledger, height }),
          client.call('sb_getCertificate', { group: 'builder-0', link, ledger }),
          client.call('sb_getSettledCertificate', { group: 'builder-0', height, ledger }),
          client.receipt(id),
        ])
        assert.deepEqual([block.seal, receipt.parts[1].block], [header, header])
        assert.ok(has(block, id))
        assert.deepEqual(settled.parts, certificate.parts)
        assert.deepEqual(certificate.parts.filter(([it]) => it === id), [[id, 'committed']])
        assert.equal(verifyReceipt(client.info, receipt), id)
      }
    }),
  ))

test("right after an outcome, Ethereum's methods show it, and its block is finalized only once its link has ended", async () => {
  const ledger = 'ticketing-evm'
  const ethereum = createPublicClient({ transport: http(`${network.gateways[0]}/eth/${ledger}`) })
  const abi = parseAbi(['function buy(uint256)', 'function organizer() view returns (address)', 'function balanceOf(address) view returns (uint256)'])
  const [office, tickets] = ['box-office', 'tickets'].map((it) => slice(keccak256(toHex(`${it}/premiere`)), 12))
  const isInDoubt = (error) => error.walk((it) => [2002, 2003].includes(it.code))
  const attempt = (read) => read().then((it) => [it], (error) => (isInDoubt(error) ? undefined : Promise.reject(error)))
  const patiently = async (read) => (await until('a read is answered', () => attempt(read)))[0]
  const read = (address, functionName, args, blockTag) => patiently(() => ethereum.readContract({ abi, address, functionName, args, blockTag }))
  const [seller, data] = [await read(office, 'organizer'), encodeFunctionData({ abi, functionName: 'buy', args: [1n] })]

  const buyAndLook = async (buyer) => {
    const buy = { ledger, action: 'call', from: buyer.address, to: office, data, payment: 1 }
    for (let bought = 1n; bought <= PURCHASES; bought++) {
      const { id } = await land(buyer, [{ ...payment(buyer, 'payments-evm'), to: seller }, buy])
      assert.equal(await read(tickets, 'balanceOf', [buyer.address]), bought)
      const { height } = (await client.call('sb_getPart', { ledger, id })).included
      const finalized = await ethereum.getBlock({ blockTag: 'finalized' })
      const head = await client.call('sb_getHead', { ledger })
      assert.ok(finalized.number <= height || head.height >= height, 'an open block has no finalized parts')
      assert.equal(await read(tickets, 'balanceOf', [buyer.address], 'finalized'), bought)
      assert.equal(verifyReceipt(client.info, await client.receipt(id)), id)
    }
  }
  await Promise.all(buyers.map(buyAndLook))
})

test('a single has a proof of its place while the builder is dead, and its receipt agrees', () =>
  network.struck('SIGKILL', replicasOf('builder-0'), async () => {
    const { id } = await land(buyers[0], [payment(buyers[0])])
    const proof = await client.placeProof(id)
    assert.equal(verifyPlaceProof(client.info, proof), id)
    const [{ block, proof: path }] = (await client.receipt(id)).parts
    assert.deepEqual([{ ...block.header, ...proof.section }, proof.proof], [block.header, path])
  }))
