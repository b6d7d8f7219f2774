// The API's JSON, as docs/api.md describes it. Amounts are below 2^53, so numbers hold them exactly.

import type { Address, Hex, TypedDataDomain } from 'viem'

/** One action on one ledger. A field that the action does not use is left at zero. */
export type Step = {
  ledger: string
  action: string
  /** Who acts, and must sign. */
  from: Address
  to: Address
  /** The event or item. */
  asset: string
  amount: number
  price: number
  /** The first numbered seat, counting from 1. */
  seat: number
  /** The number, counting from 1, of the transfer in this bundle that pays for this step. */
  payment: number
  /** The money that a seller takes: ledgers, or families of them. */
  accepts: string[]
  /** On an EVM ledger, what the contract is called with. */
  data?: Hex
}

/** A step without the fields that its action does not use. A number may be a bigint. */
export type StepInput = Pick<Step, 'ledger' | 'action' | 'from'> & {
  [Field in keyof Step]?: (Step[Field] extends number ? number | bigint : Step[Field]) | undefined
}

/** Stands for every account in a `grant` or `revoke`. */
export const ANYONE: Address = '0xffffffffffffffffffffffffffffffffffffffff'

/** Steps that take effect together or not at all. */
export type Bundle = { network: string; steps: Step[]; expiresAt: number; salt: Hex }

/** `hints` has one for each signature, if it is there: see `withHints`. */
export type SignedBundle = { bundle: Bundle; signatures: Hex[]; hints?: Hex[] }

/**
 * The `reason` of a single whose every copy was destroyed before it reached an archive, and which an operator has
 * given up. It is the only failure that can follow an `applied`.
 */
export const LOST = 'lost'

/** Why a bundle failed. A step counts from 1, and is absent for one that expired, or was cancelled, overridden or lost. */
export type Failure = { reason: string; step?: number | null; ledger?: string | null }

/**
 * Where a bundle landed. A single, which touches one ledger, has the height of its block. Any other has the
 * number of its builder group's link, and `sb_getPart` gives its height on each ledger.
 */
export type Landing = { height: number; link?: never } | { link: number; height?: never }

/** EIP-5792's codes, and two outside its ranges. */
export const Status = { unknown: 0, pruned: 1, pending: 100, applied: 200, failed: 400 } as const

/** A bundle's status. */
export type Report = { id: Hex } & (
  /** It is not saved so far. Unless `never` is set, a send that is still on its way may yet save it. */
  | { status: typeof Status.unknown; never?: undefined }
  | { status: typeof Status.unknown; never: true }
  | { status: typeof Status.pruned }
  | { status: typeof Status.pending; waitingFor: 'slot' | 'votes' | 'hold' | { ledger: string } }
  | ({ status: typeof Status.applied } & Landing)
  | ({ status: typeof Status.failed } & Failure)
)

/** A status after which the bundle cannot land. One that is pruned may have landed before. */
export type Outcome = Exclude<
  Report,
  { status: typeof Status.pending } | { status: typeof Status.unknown; never?: undefined }
>

/** What a bundle would do now: `failure` is null if it would succeed. */
export type Simulation = {
  failure: Failure | null
  asOf: Record<string, { height: number; sealed: boolean }>
  /** What the failing step would revert with, if it is on an EVM ledger. */
  revertData?: Hex
  /** For each EVM ledger on which only one such bundle could land in a slot, the reasons. */
  notShared?: Record<string, string[]>
}

/** The answer to `sb_getNetwork`. */
export type NetworkInfo = {
  network: { name: string; slotMs: number; maxLifetimeS: number; ledgers: { name: string; kind: string }[] }
  typedData: { domain: TypedDataDomain; types: Record<string, { name: string; type: string }[]> }
}
