// Building, naming and signing bundles. None of this needs a connection.

import { concat, hashTypedData, isAddress, isAddressEqual, recoverAddress, slice, stringToHex, toHex, zeroAddress } from 'viem'
import type { Account, Address, Hex, LocalAccount, Transport, WalletClient, Chain } from 'viem'
import type { Bundle, NetworkInfo, SignedBundle, Step, StepInput } from './types.js'

/** A key (`privateKeyToAccount`), or a wallet client with an account, such as a browser's. */
export type Signer = LocalAccount | WalletClient<Transport, Chain | undefined, Account>

export type BuildOptions = {
  /** For how long the bundle may land: 60 s by default. */
  lifetimeS?: number
  /**
   * An order's reference. Of the bundles with the same one and the same first signer, only one lands within a day.
   * It becomes step 1, so each `payment`, and the `step` of a failure, counts one higher than in the steps given.
   */
  reference?: string
  /** The builder group that is to take it, such as `builder-1`. A single has none, and ignores this. */
  home?: string
}

const DEFAULT_LIFETIME_S = 60
/** The home in the id of a bundle that touches several ledgers. */
export const LINKED = 0xffff
/** The first ledger of these kinds keeps the references that name none. */
const BUILT_IN_KINDS = ['payments', 'loyalty', 'ticketing', 'marketplace']

/** A new bundle. Each has a salt of its own, so building twice and sending both pays twice, unless they have a reference. */
export function buildBundle(info: NetworkInfo, steps: StepInput[], options: BuildOptions = {}): Bundle {
  // The id names the group, and the salt decides the id. So this takes about as many tries as there are groups.
  for (;;) {
    const bundle = withFreshSalt(info, steps, options)
    if (options.home === undefined || isAtHome(info, bundle, options.home)) return bundle
  }
}

function isAtHome(info: NetworkInfo, bundle: Bundle, wanted: string): boolean {
  if (home(info, bundle) !== LINKED) return true
  const serving = (info.network.builders ?? []).filter(({ fromExpiryS }) => fromExpiryS <= bundle.expiresAt)
  const place = serving.findIndex(({ name }) => name === wanted)
  if (place < 0) throw new Error(`home: ${wanted} is not a builder group that takes this bundle`)
  return Number(slice(bundleId(info, bundle), -4)) % serving.length === place
}

function withFreshSalt({ network }: NetworkInfo, steps: StepInput[], options: BuildOptions): Bundle {
  const lifetimeS = options.lifetimeS ?? Math.min(DEFAULT_LIFETIME_S, network.maxLifetimeS)
  const built = steps.map(buildStep)
  return {
    network: network.name,
    steps: options.reference === undefined ? built : withReference(network, built, options.reference),
    expiresAt: Math.floor(Date.now() / 1000) + lifetimeS,
    salt: toHex(crypto.getRandomValues(new Uint8Array(8))),
  }
}

function withReference(network: NetworkInfo['network'], steps: Step[], reference: string): Step[] {
  const [ledger, from] = [keeperOf(network, reference), steps[0]?.from ?? zeroAddress]
  const moved = steps.map((step) => ({ ...step, payment: step.payment && step.payment + 1 }))
  return [buildStep({ ledger, action: 'reference', from, data: stringToHex(reference) }), ...moved]
}

function keeperOf({ ledgers }: NetworkInfo['network'], reference: string): string {
  if (typeof reference !== 'string' || !/^[!-~]{1,100}$/.test(reference)) {
    throw new Error('reference: expected 1 to 100 characters of ASCII, without spaces')
  }
  const keeper = reference.startsWith('@')
    ? reference.match(/^@([^/]+)\//)?.[1]
    : ledgers.find(({ kind }) => BUILT_IN_KINDS.includes(kind))?.name
  if (keeper) return keeper
  throw new Error(`reference: no ledger keeps ${reference}: begin it with @LEDGER/, for a ledger that does not run the EVM`)
}

function buildStep({ data = '0x', ...step }: StepInput): Step {
  const { from, to = zeroAddress, asset = '', amount = 0, price = 0, seat = 0, payment = 0, accepts = [] } = step
  return {
    ...step,
    from: checkedAddress('from', from),
    to: checkedAddress('to', to),
    asset,
    amount: exactNumber('amount', amount),
    price: exactNumber('price', price),
    seat: exactNumber('seat', seat),
    payment: exactNumber('payment', payment),
    accepts,
    // A gateway of version 0.1 refuses the field.
    ...(data !== '0x' && { data: checkedData(data) }),
  }
}

/** The beginning of a log, as viem's `encodeEventTopics` and `encodeAbiParameters` give it. */
export type ExpectedLog = {
  /** The contract that emits it. */
  address: Address
  /** Its first topics. Those at the end may be `null`, which stands for any. */
  topics: readonly (Hex | Hex[] | null)[]
  /** The first words of its data. All its topics must then be given. */
  data?: Hex
}

/** The step that fails the bundle unless `call`, which must come straight before it, emits such a log. */
export function expectLog({ ledger, from }: StepInput, { address, topics, data = '0x' }: ExpectedLog): StepInput {
  const words = [...topics]
  while (data === '0x' && words.at(-1) === null) words.pop()
  if (!words.every((word): word is Hex => typeof word === 'string' && word.length === 66)) {
    throw new Error('topics: each must be one word of 32 bytes, and only the last ones may be left open')
  }
  return { ledger, action: 'expect-log', from, to: address, data: concat([...words, data]) }
}

/** viem would pad an odd digit, and hash any other text as text. */
function checkedData(data: Hex): Hex {
  if (/^0x([0-9a-fA-F]{2})*$/.test(data)) return data
  throw new Error('data: expected 0x, and then two hexadecimal digits for each byte')
}

/** What a bundle's signers sign. If any step has data, then every step is signed with that field. */
export function typedDataOf({ typedData }: NetworkInfo, bundle: Bundle) {
  const hasData = bundle.steps.some(({ data = '0x' }) => data !== '0x')
  if (!hasData) return { ...typedData, primaryType: 'Bundle', message: bundle }
  const fields = [...(typedData.types['Step'] ?? []), { name: 'data', type: 'bytes' }]
  const types: typeof typedData.types = { ...typedData.types, Step: fields }
  const steps = bundle.steps.map((step) => ({ ...step, data: step.data ?? '0x' }))
  return { ...typedData, types, primaryType: 'Bundle', message: { ...bundle, steps } }
}

/** An address in capitals alone has no checksum, but viem would refuse it. */
function checkedAddress(field: string, typed: Address): Address {
  const address = /^0x[0-9A-F]+$/.test(typed) ? typed.toLowerCase() : typed
  if (isAddress(address)) return address
  throw new Error(`${field}: ${typed} is mistyped: it needs 40 digits, and any capitals must match its checksum (EIP-55)`)
}

function exactNumber(field: string, value: number | bigint): number {
  if (typeof value !== 'bigint') return value
  if (value >= 0 && value <= Number.MAX_SAFE_INTEGER) return Number(value)
  throw new RangeError(`${field}: ${value} is not between 0 and 2^53 - 1`)
}

/** The id that the network will give it: four bytes of expiry, two of home, and 26 of the digest. */
export function bundleId(info: NetworkInfo, bundle: Bundle): Hex {
  const digest = hashTypedData(typedDataOf(info, bundle))
  return concat([toHex(bundle.expiresAt, { size: 4 }), toHex(home(info, bundle), { size: 2 }), slice(digest, 6)])
}

function home({ network }: NetworkInfo, { steps }: Bundle): number {
  const [ledger, ...others] = new Set(steps.map((step) => step.ledger))
  if (others.length > 0) return LINKED
  const place = network.ledgers.findIndex(({ name }) => name === ledger)
  if (place < 0) throw new Error(`the network ${network.name} has no ledger ${ledger}`)
  return place
}

/** Who must sign, in the order of the signatures. An Ethereum transaction in a `raw` step has its own. */
export function signersOf({ steps }: Bundle): Address[] {
  if (steps.some(({ action, data = '0x' }) => action === 'raw' && data !== '0x')) return []
  return [...new Set(steps.map((step) => step.from.toLowerCase() as Address))]
}

/** Has it signed by each account that acts in it. `signers` may come in any order. */
export async function signBundle(info: NetworkInfo, bundle: Bundle, signers: Signer[]): Promise<SignedBundle> {
  const signatures: Hex[] = []
  for (const address of signersOf(bundle)) {
    const signer = signers.find((it) => isAddressEqual('account' in it ? it.account.address : it.address, address))
    if (!signer) throw new Error(`${address} must sign this bundle`)
    signatures.push(await signatureOf(info, bundle, signer))
  }
  return { bundle, signatures }
}

/** One party's signature. It covers every step, and is worth nothing without those of the other parties. */
export function signatureOf(info: NetworkInfo, bundle: Bundle, signer: Signer): Promise<Hex> {
  return (signer as LocalAccount).signTypedData(typedDataOf(info, bundle))
}

/** Puts together what the parties have signed apart, in any order. It throws unless each has signed this very bundle. */
export async function withSignatures(info: NetworkInfo, bundle: Bundle, signatures: Hex[]): Promise<SignedBundle> {
  const hash = hashTypedData(typedDataOf(info, bundle))
  const signers = await Promise.all(signatures.map((signature) => recoverAddress({ hash, signature })))
  const signatureBy = (address: Address) => {
    const signature = signatures[signers.findIndex((signer) => isAddressEqual(signer, address))]
    if (!signature) throw new Error(`${address} has not signed this bundle`)
    return signature
  }
  return { bundle, signatures: signersOf(bundle).map(signatureBy) }
}

/** One of a bundle's signers' wish that it should not land. */
export function signCancellation(info: NetworkInfo, id: Hex, signer: Signer): Promise<Hex> {
  const message = { network: info.network.name, id }
  return (signer as LocalAccount).signTypedData({ ...info.typedData, primaryType: 'Cancel', message })
}
