// Hints let a node with `client_hints` check many signatures together. No node trusts them.

import { concat, hashTypedData, hexToBigInt, parseSignature, recoverPublicKey, slice, toHex } from 'viem'
import type { Hex } from 'viem'
import { typedDataOf } from './bundle.js'
import type { NetworkInfo, SignedBundle } from './types.js'

/** The prime of secp256k1, whose points have y² = x³ + 7. */
const PRIME = 2n ** 256n - 2n ** 32n - 977n

/** The same bundle with a hint for each signature. It takes no secret, so it works with any wallet. */
export async function withHints(info: NetworkInfo, signed: SignedBundle): Promise<SignedBundle> {
  const hash = hashTypedData(typedDataOf(info, signed.bundle))
  return { ...signed, hints: await Promise.all(signed.signatures.map((signature) => hint(hash, signature))) }
}

/** The `x` and `y` of the signer's key, and then the `y` of the point whose `x` is the signature's `r`. */
async function hint(hash: Hex, signature: Hex): Promise<Hex> {
  const { r, yParity } = parseSignature(signature)
  const root = power(hexToBigInt(r) ** 3n + 7n, (PRIME + 1n) / 4n)
  const y = root % 2n === BigInt(yParity) ? root : PRIME - root
  return concat([slice(await recoverPublicKey({ hash, signature }), 1), toHex(y, { size: 32 })])
}

function power(base: bigint, exponent: bigint): bigint {
  let result = 1n
  for (const bit of exponent.toString(2)) result = (result * result * (bit === '1' ? base : 1n)) % PRIME
  return result
}
