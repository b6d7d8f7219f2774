// The SDK against the protocol's published test vectors.

import assert from 'node:assert/strict'
import { generateKeyPairSync, sign } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { buildBundle, bundleId, signBundle, signCancellation, withHints } from '@superbuilder/sdk'
import { Forgery, verifyPlaceProof, verifyReceipt } from '@superbuilder/sdk/receipts'
import { bytesToHex, hexToBytes } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { alterations } from './forgeries.mjs'

const vectors = JSON.parse(readFileSync(new URL('../docs/vectors.json', import.meta.url)))
const account = privateKeyToAccount(vectors.wallet.secret)

for (const name of ['single', 'bundle']) {
  test(`a ${name} gets the published id and signature`, async () => {
    const { id, signed } = vectors[name]
    assert.equal(bundleId(vectors, signed.bundle), id)
    assert.deepEqual(await signBundle(vectors, signed.bundle, [account]), signed)
  })

  test(`a ${name} gets the published hints`, async () => {
    const { hints, signed } = vectors[name]
    assert.deepEqual(await withHints(vectors, signed), { ...signed, hints })
  })
}

test('a bundle is built for the builder group that is named, among those that take its expiry', () => {
  const builders = [0, 2 ** 32 - 1, 0, 0].map((fromExpiryS, number) => ({ name: `builder-${number}`, fromExpiryS }))
  const info = { ...vectors, network: { ...vectors.network, builders } }
  const build = (name, home) => buildBundle(info, vectors[name].signed.bundle.steps, { home })
  for (const [place, home] of ['builder-0', 'builder-2', 'builder-3'].entries()) {
    for (let count = 0; count < 10; count++) {
      assert.equal(Number.parseInt(bundleId(info, build('bundle', home)).slice(-8), 16) % 3, place)
    }
  }
  for (const home of ['builder-1', 'nobody']) assert.throws(() => build('bundle', home), /not a builder group/)
  assert.doesNotThrow(() => build('single', 'nobody'))
})

test('a cancellation gets the published signature', async () => {
  const { id, signature } = vectors.cancellation.signed
  assert.equal(await signCancellation(vectors, id, account), signature)
})

test('the published receipt passes, but not once anything in it is changed', () => {
  assert.equal(verifyReceipt(vectors, vectors.receipt), vectors.bundle.id)
  const forgeries = [...alterations(vectors.receipt)]
  assert.ok(forgeries.length > 70)
  for (const forged of forgeries) assert.throws(() => verifyReceipt(vectors, forged), Forgery)
})

test("the published proof of a single's place passes, but not once anything in it is changed", () => {
  assert.equal(verifyPlaceProof(vectors, vectors.placeProof), vectors.single.id)
  const forgeries = [...alterations(vectors.placeProof), { ...vectors.placeProof, bundle: vectors.receipt.bundle }]
  assert.ok(forgeries.length > 15)
  for (const forged of forgeries) assert.throws(() => verifyPlaceProof(vectors, forged), Forgery)
})

test('a receipt that is cut down, or that says more than is signed, does not pass', () => {
  const edits = [
    (it) => delete it.commit,
    (it) => delete it.bundle,
    (it) => it.parts.reverse(),
    (it) => (it.bundle.steps[1].row = 'front'),
    (it) => (it.bundle.steps[1].amount = '1'),
    // The bytes that are hashed stay the same.
    ({ parts: [{ block }] }) => {
      const { settled, effects } = block.header
      Object.assign(block.header, { settled: settled + effects.slice(2, 4), effects: `0x${effects.slice(4)}` })
    },
  ]
  for (const edit of edits) {
    const forged = structuredClone(vectors.receipt)
    edit(forged)
    assert.throws(() => verifyReceipt(vectors, forged), Forgery, String(edit))
  }
})

test("only the bundle's own builder group can commit it", () => {
  const [builder] = vectors.network.builders
  const verdict = (builders) => {
    try {
      return verifyReceipt({ ...vectors, network: { ...vectors.network, builders } }, vectors.receipt)
    } catch (error) {
      return error.name
    }
  }
  const other = { ...builder, name: 'builder-1' }
  assert.deepEqual([verdict([builder, other]), verdict([other, builder])].sort(), [vectors.bundle.id, 'Forgery'])
  const later = { ...other, fromExpiryS: vectors.receipt.bundle.expiresAt + 1 }
  assert.deepEqual([verdict([builder, later]), verdict([later, builder])], [vectors.bundle.id, vectors.bundle.id])
})

test('a retired key is good only as far as it had come, and the next key is good anywhere', () => {
  const { receipt } = vectors
  const [{ block }, { link }] = [receipt.parts[0], receipt.commit]
  const { publicKey, privateKey } = generateKeyPairSync('ed25519')
  const key = bytesToHex(Buffer.from(publicKey.export({ format: 'jwk' }).x, 'base64url'))
  const reach = { height: block.header.height, links: { [link.group]: link.number }, expiryS: receipt.bundle.expiresAt, generation: 0, index: 0 }
  const passes = (group, oldKeyUpTo, judged = receipt) => {
    const keyChanges = { [group]: [{ announcedIn: 2, key, isUsed: true, oldKeyUpTo }] }
    try {
      return verifyReceipt({ ...vectors, keyChanges }, judged) === vectors.bundle.id
    } catch (error) {
      assert.ok(error instanceof Forgery)
      return false
    }
  }
  const { ledger } = block.header
  for (const group of [ledger, link.group]) {
    assert.ok(passes(group, undefined) && passes(group, reach))
    assert.ok(!passes(group, { ...reach, expiryS: reach.expiryS - 1 }))
  }
  assert.ok(!passes(ledger, { ...reach, height: reach.height - 1 }))
  assert.ok(!passes(link.group, { ...reach, links: { [link.group]: link.number - 1 } }))
  assert.ok(!passes(link.group, { ...reach, links: {} }))

  const byNextKey = structuredClone(receipt)
  byNextKey.parts[0].block.signature = bytesToHex(sign(null, hexToBytes(block.hash), privateKey))
  assert.ok(passes(ledger, { ...reach, height: 0 }, byNextKey) && !passes(link.group, reach, byNextKey))
})
