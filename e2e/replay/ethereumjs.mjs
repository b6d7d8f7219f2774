// Replays an EVM ledger on @ethereumjs/vm, which shares no code with it, and compares every receipt and every root.
//
//     node e2e/replay/ethereumjs.mjs DIR/eth/LEDGER...      after `superbuilder run FILE --keep DIR`

import assert from 'node:assert/strict'
import { open, readFile } from 'node:fs/promises'
import { fileURLToPath } from 'node:url'
import { createBlock, createBlockHeaderFromRPC } from '@ethereumjs/block'
import { Mainnet, createCustomCommon } from '@ethereumjs/common'
import { MerklePatriciaTrie } from '@ethereumjs/mpt'
import { RLP } from '@ethereumjs/rlp'
import { Caches, MerkleStateManager } from '@ethereumjs/statemanager'
import { createFeeMarket1559Tx, createTxFromRPC } from '@ethereumjs/tx'
import { Account, bigIntToUnpaddedBytes, bytesToHex, createAddressFromString, hexToBytes, setLengthLeft } from '@ethereumjs/util'
import { createVM, encodeReceipt, runTx } from '@ethereumjs/vm'
import { keccak256 } from 'viem'

const PAYMENTS = createAddressFromString(`0x${'5b00'.padStart(40, '0')}`)
const word = (number) => setLengthLeft(bigIntToUnpaddedBytes(BigInt(number)), 32)

/** Replays `PATH.jsonl` from `PATH.genesis.json`. It throws at the first difference, or counts what it compared. */
export async function replay(path) {
  const { alloc } = JSON.parse(await readFile(`${path}.genesis.json`, 'utf8'))
  const stateManager = await openingState(alloc)
  const counts = { blocks: 0, raw: 0, steps: 0, lateSteps: 0 }
  let [vm, parentHash] = [undefined, bytesToHex(word(0))]
  for await (const line of (await open(`${path}.jsonl`)).readLines()) {
    const { block, receipts } = JSON.parse(line)
    const where = `block ${Number(block.number)} of ${path}`
    const [transactionsTrie, receiptsTrie] = [new MerklePatriciaTrie(), new MerklePatriciaTrie()]
    let gasUsed = 0n
    assert.equal(receipts.length, block.transactions.length, where)
    for (const [index, shown] of block.transactions.entries()) {
      vm ??= await createVM({ common: commonOf(shown.chainId), stateManager })
      const { encoded, result } = await (shown.step ? runStep : runRaw)(vm, shown, block, gasUsed)
      gasUsed += result.totalGasSpent
      assert.deepEqual(receiptOf(encoded, result), essentials(receipts[index]), `receipt ${index} in ${where}`)
      await transactionsTrie.put(RLP.encode(index), encoded)
      await receiptsTrie.put(RLP.encode(index), encodeReceipt(result.receipt, Number(shown.type)))
      counts[shown.step ? 'steps' : 'raw']++
      if (shown.step && shown.step.blockNumber !== block.number) counts.lateSteps++
    }
    const header = createBlockHeaderFromRPC(block, { common: commonOf(1), skipConsensusFormatValidation: true })
    const found = {
      stateRoot: bytesToHex(await stateManager.getStateRoot()),
      transactionsRoot: bytesToHex(transactionsTrie.root()),
      receiptsRoot: bytesToHex(receiptsTrie.root()),
      hash: bytesToHex(header.hash()),
      parentHash,
    }
    for (const [field, value] of Object.entries(found)) assert.equal(value, block[field], `${field} of ${where}`)
    parentHash = block.hash
    counts.blocks++
  }
  return counts
}

const commonOf = (chainId) => createCustomCommon({ chainId: Number(chainId) }, Mainnet, { hardfork: 'osaka' })

async function openingState(alloc) {
  const state = new MerkleStateManager({ caches: new Caches() })
  for (const [at, { nonce = 0, balance = 0, code, storage = {} }] of Object.entries(alloc)) {
    const address = createAddressFromString(at)
    await state.putAccount(address, new Account(BigInt(nonce), BigInt(balance)))
    if (code) await state.putCode(address, hexToBytes(code))
    for (const [key, value] of Object.entries(storage)) {
      await state.putStorage(address, word(key), bigIntToUnpaddedBytes(BigInt(value)))
    }
  }
  return state
}

function blockAt(vm, { number, timestamp, baseFeePerGas, gasLimit, miner }) {
  const header = { number, timestamp, baseFeePerGas, gasLimit, coinbase: miner }
  return createBlock({ header }, { common: vm.common, skipConsensusFormatValidation: true })
}

async function runRaw(vm, shown, block, blockGasUsed) {
  const tx = await createTxFromRPC(shown, { common: vm.common })
  return { encoded: tx.serialize(), result: await runTx(vm, { tx, block: blockAt(vm, block), blockGasUsed }) }
}

/** All that a replay adds to a stock EVM: a step has no signature or nonce, sees its own block, and may name a payment. */
async function runStep(vm, shown, block, blockGasUsed) {
  const { to, input: data, value, gas: gasLimit, maxFeePerGas, step } = shown
  const from = createAddressFromString(shown.from)
  const { nonce } = (await vm.stateManager.getAccount(from)) ?? new Account()
  const fields = { to, data, value, gasLimit, maxFeePerGas, nonce: shown.nonce }
  const tx = createFeeMarket1559Tx(fields, { common: vm.common, freeze: false })
  tx.getSenderAddress = () => from
  step.payment?.forEach((content, slot) => vm.evm.transientStorage.put(PAYMENTS, word(slot), word(content)))
  const seen = blockAt(vm, { ...block, number: step.blockNumber, timestamp: step.timestamp })
  const result = await runTx(vm, { tx, block: seen, blockGasUsed, skipNonce: true })
  await vm.stateManager.modifyAccountFields(from, { nonce })
  if ((await vm.stateManager.getAccount(from)).isEmpty()) await vm.stateManager.deleteAccount(from)
  const signature = [shown.yParity, shown.r, shown.s].map(BigInt)
  return { encoded: Uint8Array.of(tx.type, ...RLP.encode([...tx.raw().slice(0, 9), ...signature])), result }
}

const receiptOf = (encoded, { receipt, totalGasSpent }) => ({
  transactionHash: keccak256(encoded),
  status: receipt.status,
  gasUsed: totalGasSpent,
  cumulativeGasUsed: receipt.cumulativeBlockGasUsed,
  logsBloom: bytesToHex(receipt.bitvector),
  logs: receipt.logs.map(([at, topics, data]) => [bytesToHex(at), topics.map(bytesToHex), bytesToHex(data)]),
})

const essentials = ({ transactionHash, status, gasUsed, cumulativeGasUsed, logsBloom, logs }) => ({
  transactionHash,
  status: Number(status),
  gasUsed: BigInt(gasUsed),
  cumulativeGasUsed: BigInt(cumulativeGasUsed),
  logsBloom,
  logs: logs.map(({ address, topics, data }) => [address, topics, data]),
})

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  for (const path of process.argv.slice(2)) console.log(path, 'is identical:', await replay(path))
}
