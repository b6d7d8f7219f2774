// The types of api.ts, narrowed where the SDK knows more than the schema says.
// Amounts are below 2^53, so numbers hold them exactly.

import type { Address, Hex, TypedDataDomain } from 'viem'
import type * as Api from './api.js'

/** One action on one ledger. A field that the action does not use is left at zero. */
export type Step = Required<Omit<Api.Step, 'data'>> & Pick<Api.Step, 'data'>

/** A step without the fields that its action does not use. A number may be a bigint. */
export type StepInput = Pick<Step, 'ledger' | 'action' | 'from'> & {
  [Field in keyof Step]?: (Step[Field] extends number ? number | bigint : Step[Field]) | undefined
}

/** Stands for every account in a `grant` or `revoke`. */
export const ANYONE: Address = '0xffffffffffffffffffffffffffffffffffffffff'

/** Steps that take effect together or not at all. */
export type Bundle = Omit<Api.Bundle, 'steps'> & { steps: Step[] }

/** `hints` has one for each signature, if it is there: see `withHints`. */
export type SignedBundle = { bundle: Bundle; signatures: Hex[]; hints?: Hex[] }

/**
 * The `reason` of a single whose every copy was destroyed before it reached an archive, and which an operator has
 * given up. It is the only failure that can follow an `applied`.
 */
export const LOST = 'lost'

/** Why a bundle failed. A step counts from 1, and is absent for one that expired, or was cancelled, overridden or lost. */
export type Failure = Omit<Api.Failure, 'reason'> & {
  /** A later release may have further reasons. */
  reason: Api.Reason | (string & {})
}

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
  | { status: typeof Status.pending; waitingFor: Api.WaitingFor }
  | ({ status: typeof Status.applied } & Landing)
  | ({ status: typeof Status.failed } & Failure)
)

/** A status after which the bundle cannot land. One that is pruned may have landed before. */
export type Outcome = Exclude<
  Report,
  { status: typeof Status.pending } | { status: typeof Status.unknown; never?: undefined }
>

/** What a bundle would do now: `failure` is null if it would succeed. */
export type Simulation = Omit<Api.Simulation, 'failure' | 'revertData'> & { failure: Failure | null; revertData?: Hex }

/** The answer to `sb_getNetwork`. */
export type FullNetworkInfo = Omit<Api.NetworkInfo, 'typedData'> & {
  typedData: { domain: TypedDataDomain; types: Record<string, { name: string; type: string }[]> }
}

/** As much of it as building and signing need. */
export type NetworkInfo = Pick<FullNetworkInfo, 'typedData'> & {
  network: Pick<Api.Network, 'name' | 'slotMs' | 'maxLifetimeS'> & Partial<Pick<Api.Network, 'builders'>> & { ledgers: Pick<Api.LedgerInfo, 'name' | 'kind'>[] }
}
