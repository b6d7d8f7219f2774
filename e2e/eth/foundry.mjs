// Foundry's `cast` and `forge`, as npm has them for Linux on x86-64.

import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { cpSync, mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { test } from 'node:test'
import { promisify } from 'node:util'
import { getContractAddress } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { ROOT } from '../network.mjs'
import { URL, freshKey, stranger } from './ledger.mjs'

const options = { skip: `${process.platform}-${process.arch}` !== 'linux-x64' && 'these builds of Foundry do not run here' }

/** A copy of the project, and a function that runs a tool in it. */
function openProject(t) {
  const cwd = mkdtempSync(join(tmpdir(), 'superbuilder-forge-'))
  t.after(() => rmSync(cwd, { recursive: true }))
  cpSync(join(ROOT, 'e2e/eth/project'), cwd, { recursive: true })
  cpSync(join(ROOT, 'node_modules/@openzeppelin'), join(cwd, 'lib/openzeppelin'), { recursive: true })
  const env = { PATH: process.env.PATH, HOME: cwd, FOUNDRY_SOLC: join(ROOT, 'e2e/eth/solc.mjs') }
  return async (tool, ...words) => {
    const program = join(ROOT, `node_modules/@foundry-rs/${tool}-linux-amd64/bin/${tool}`)
    return (await promisify(execFile)(program, [...words, '--rpc-url', URL], { cwd, env })).stdout.trim()
  }
}

export function foundry() {
  test('forge create deploys, and cast sends, calls, reads logs and shows a revert', options, async (t) => {
    const [run, signer, to] = [openProject(t), ['--private-key', freshKey()], stranger()]
    const created = await run('forge', 'create', 'src/Token.sol:Token', '--broadcast', '--json', ...signer)
    const token = JSON.parse(created).deployedTo
    const mint = (...words) => run('cast', 'send', token, 'mint(address,uint256)', to, ...words, ...signer)
    const receipt = JSON.parse(await mint('7', '--json'))
    assert.equal(receipt.status, '0x1')
    assert.equal(await run('cast', 'call', token, 'balanceOf(address)(uint256)', to), '7')
    const logs = await run('cast', 'logs', '--from-block', '0', '--address', token, '--json')
    assert.deepEqual(JSON.parse(logs), receipt.logs)
    assert.match(await run('cast', 'block', receipt.blockHash, '--full'), new RegExp(receipt.transactionHash))
    await assert.rejects(mint('0', '--gas-limit', '90000'), /execution reverted: nothing to mint/)
  })

  test('forge script lands 21 transactions', options, async (t) => {
    const [run, key] = [openProject(t), freshKey()]
    await run('forge', 'script', 'src/Token.sol:Deploy', '--broadcast', '--private-key', key)
    const token = getContractAddress({ from: privateKeyToAddress(key), nonce: 0n })
    assert.equal(await run('cast', 'call', token, 'totalSupply()(uint256)'), '210')
  })
}
