// The SDK against the protocol's published test vectors.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { bundleId, signBundle, signCancellation, withHints } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'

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

test('a cancellation gets the published signature', async () => {
  const { id, signature } = vectors.cancellation.signed
  assert.equal(await signCancellation(vectors, id, account), signature)
})
