// Checking a receipt with nothing but the network's public keys, as `Receipt::verify` does in crates/core/protocol.
//
// A receipt is a stranger's JSON, whatever its type says. So each value is checked for its form as it is hashed.

import { ed25519 } from '@noble/curves/ed25519'
import { blake3 } from '@noble/hashes/blake3'
import { type Hex, bytesToHex, concatBytes, hexToBytes, hexToNumber, numberToBytes, slice, stringToBytes } from 'viem'
import type { CommitProof, Header, LinkAt, Network, PartProof, PlaceProof, Proof, Reach, Receipt } from './api.js'
import { bundleId, typedDataOf } from './bundle.js'
import type { Bundle, FullNetworkInfo } from './types.js'

/** Children of one node of a Merkle tree. */
const FAN_OUT = 16

/** Why a receipt proves nothing. */
export class Forgery extends Error {
  override name = 'Forgery'
}

/**
 * The id of the bundle that `receipt` proves to have landed. It throws a {@link Forgery} if it proves nothing.
 * Whoever gives you the keys in `trusted` could forge any receipt.
 */
export function verifyReceipt(trusted: FullNetworkInfo, receipt: Receipt): Hex {
  return orForgery(() => verify(trusted, receipt))
}

/** The same for the proof of a single's place, which can be had before its block is sealed. */
export function verifyPlaceProof(trusted: FullNetworkInfo, placeProof: PlaceProof): Hex {
  return orForgery(() => {
    const { bundle, section, proof, signature } = placeProof
    const { id, ledgers } = identify(trusted, bundle as Bundle, 1)
    const { network, ledger, height, slot, parent, own } = section
    const digest = hash('own section', text(network), text(ledger), number(height), number(slot), bytes(parent), bytes(own))
    const isShown = network === trusted.network.name && ledger === ledgers[0] && rootWith(id, proof) === own.toLowerCase()
    if (!isShown || !hasSigned(trusted, ledger, id, inBlock(height), digest, signature)) throw unshown({ ledger: ledgers[0]! })
    return id
  })
}

function orForgery(check: () => Hex): Hex {
  try {
    return check()
  } catch (cause) {
    throw cause instanceof Forgery ? cause : new Forgery('the receipt is malformed', { cause })
  }
}

/** The id and the ledgers of a bundle of this network, which must have so many parts. */
function identify(trusted: FullNetworkInfo, bundle: Bundle, partCount: number) {
  const { network } = trusted
  const ledgers = [...new Set(bundle.steps.map((step) => step.ledger))]
  const isKnown = bundle.network === network.name && ledgers.every((name) => keyOf(network, name))
  if (!isKnown || ledgers.length !== partCount) throw new Forgery('the bundle is not one of this network')
  ensure(isJust(bundle, 'Bundle', typedDataOf(trusted, bundle).types), 'a bundle with only the fields that are signed')
  return { id: bundleId(trusted, bundle), ledgers }
}

function verify(trusted: FullNetworkInfo, { bundle, parts, commit }: Receipt): Hex {
  const { id, ledgers } = identify(trusted, bundle as Bundle, parts.length)
  const places = ledgers.map((ledger, index) => place(id, ledger, parts[index]!))
  const uncommitted = new Forgery("the receipt does not show that the bundle's builder group committed it")
  if (places.length > 1 !== Boolean(commit)) throw uncommitted
  if (commit) {
    const candidates = places[0]!.isInOwnSection ? places : places.slice(0, 1)
    const certified = candidates.find(({ ledger }) => isCommitted(trusted, id, ledger, commit))
    if (!certified) throw uncommitted
    if (!certified.isInOwnSection && commit.link.height !== certified.block.header.height) throw unshown(certified)
  }
  const missing = places.find((it) => !isInSignedBlock(trusted, id, it, commit?.link))
  if (missing) throw unshown(missing)
  return id
}

/** Where a receipt says that one part is. That of a bundle is in the own section if its ledger has restored it. */
type Place = ReturnType<typeof place>

function place(id: Hex, ledger: string, { block, proof }: PartProof) {
  const root = rootWith(id, proof)
  return { ledger, block, root, isInOwnSection: root === block.header.own.toLowerCase() }
}

function unshown({ ledger }: { ledger: string }): Forgery {
  return new Forgery(`the receipt does not show the bundle in a signed block of ${ledger}`)
}

function keyOf(network: Network, ledger: string): Hex | undefined {
  return network.ledgers.find(({ name }) => name === ledger)?.key
}

function isCommitted(trusted: FullNetworkInfo, id: Hex, ledger: string, commit: CommitProof): boolean {
  const { network } = trusted
  const serving = network.builders.filter(({ fromExpiryS }) => fromExpiryS <= hexToNumber(slice(id, 0, 4)))
  const home = serving[hexToNumber(slice(id, 28)) % serving.length]
  const { link, proof, signature } = commit
  const about = [text(network.name), text(link.group), number(link.number), number(link.slot), text(ledger), number(link.height)]
  const digest = hash('certificate', ...about, bytes(rootWith(id, proof)), bytes(commit.void))
  return home?.name === link.group && hasSigned(trusted, link.group, id, onLink(link), digest, signature)
}

function isInSignedBlock(trusted: FullNetworkInfo, id: Hex, { ledger, block, root, isInOwnSection }: Place, link?: LinkAt): boolean {
  const { header, signature } = block
  const sealed = header.links.find(({ group }) => group === link?.group)
  const isInLink = sealed?.accepted.toLowerCase() === root && sealed.number === link?.number && header.slot === link.slot
  return (
    (isInOwnSection || isInLink) &&
    header.network === trusted.network.name &&
    header.ledger === ledger &&
    headerHash(header) === block.hash.toLowerCase() &&
    hasSigned(trusted, ledger, id, inBlock(header.height), block.hash, signature)
  )
}

function headerHash({ network, ledger, height, slot, sealedAtMs, parent, own, links, settled, effects }: Header): Hex {
  const start = [text(network), text(ledger), number(height), number(slot), number(sealedAtMs), bytes(parent), bytes(own)]
  const sealed = links.flatMap((link) => [text(link.group), number(link.number), bytes(link.accepted)])
  return hash('block', ...start, number(links.length), ...sealed, bytes(settled), bytes(effects))
}

/** The root of the list, if `leaf` is where the proof says. */
function rootWith(leaf: Hex, { index, count, siblings }: Proof): Hex {
  ensure(Number.isSafeInteger(index) && Number.isSafeInteger(count) && index >= 0 && index < count, 'a place in a list')
  const unused = siblings.map((sibling) => bytes(sibling))
  let node = bytes(leaf)
  for (let at = index, width = count; width > 1; at = Math.floor(at / FAN_OUT), width = Math.ceil(width / FAN_OUT)) {
    const others = Math.min(FAN_OUT, width - at + (at % FAN_OUT)) - 1
    ensure(unused.length >= others, 'more siblings')
    node = blake3(concatBytes(unused.splice(0, others).toSpliced(at % FAN_OUT, 0, node)))
  }
  ensure(unused.length === 0, 'fewer siblings')
  return hash('list', number(count), node)
}

/** viem would hash a value with further fields, or the number 97 in place of "a", as if it were the genuine one. */
function isJust(value: unknown, type: string, types: FullNetworkInfo['typedData']['types']): boolean {
  const fields = types[type]
  if (fields) {
    const isField = ([key, it]: [string, unknown]) => fields.some((field) => field.name === key && isJust(it, field.type, types))
    return Object.entries(value as object).every(isField)
  }
  if (type.endsWith('[]')) return Array.isArray(value) && value.every((it) => isJust(it, type.slice(0, -2), types))
  if (type.startsWith('uint')) return Number.isSafeInteger(value)
  return type === 'string' ? typeof value === 'string' : isBytes(value)
}

/** Whether a group had come so far when it retired a key. */
type IsWithin = (reach: Reach) => boolean

function inBlock(height: number): IsWithin {
  return (reach) => height <= reach.height
}

function onLink(link: LinkAt): IsWithin {
  return (reach) => link.number <= (reach.links[link.group] ?? -1)
}

/** Whether one of the group's keys has made the signature. A retired key is good only for what was there before. */
function hasSigned({ network, keyChanges }: FullNetworkInfo, group: string, id: Hex, isWithin: IsWithin, digest: Hex, signature: Hex): boolean {
  const first = [...network.ledgers, ...network.builders].find(({ name }) => name === group)!.key
  const changes = Object.entries(keyChanges ?? {}).find(([name]) => name === group)?.[1] ?? []
  return [first, ...changes.map(({ key }) => key)].some((key, index) => {
    const reach = changes[index]?.oldKeyUpTo
    const isGood = !reach || (isWithin(reach) && hexToNumber(slice(id, 0, 4)) <= reach.expiryS)
    return isGood && isSigned(key, digest, signature)
  })
}

function isSigned(key: Hex, digest: Hex, signature: Hex): boolean {
  return ed25519.verify(bytes(signature, 64), bytes(digest), bytes(key), { zip215: false })
}

/** The hash of a record's fields, after a word that says what kind of record it is. */
function hash(purpose: string, ...fields: Uint8Array[]): Hex {
  return bytesToHex(blake3(concatBytes([text(purpose), ...fields])))
}

function text(name: string): Uint8Array {
  ensure(typeof name === 'string', 'a name')
  const encoded = stringToBytes(name)
  return concatBytes([numberToBytes(encoded.length, { size: 1 }), encoded])
}

function number(value: number): Uint8Array {
  ensure(Number.isSafeInteger(value), 'a whole number')
  return numberToBytes(value, { size: 8 })
}

function bytes(value: Hex, size = 32): Uint8Array {
  ensure(isBytes(value) && value.length === 2 + 2 * size, `${size} bytes`)
  return hexToBytes(value)
}

function isBytes(value: unknown): boolean {
  return typeof value === 'string' && /^0x([0-9a-fA-F]{2})*$/.test(value)
}

function ensure(isSo: boolean, expected: string): void {
  if (!isSo) throw new Forgery(`the receipt is malformed: expected ${expected}`)
}
