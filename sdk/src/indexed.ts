// What an indexer answers. docs/reference/indexer.md explains each field.

import type { Address, Hex } from 'viem'
import type { Step } from './types.js'

/** The result of every method. */
export type Answer<T> = {
  value: T
  asOf: { timeMs: number; heights: Record<string, number> }
  alarms: number
  troubles: Record<string, string>
  disk: { usedBytes: number; freeBytes: number; daysLeft: number | null }
}

export type Kind = 'money' | 'points' | 'tickets' | 'redeemed' | 'items' | 'listed'

export type Holdings = {
  holdings: { ledger: string; kind: Kind; asset: string; amount: number; seats: number[] }[]
  tokens: { ledger: string; contract: Address; event: string | null; amount: string; ids: string[]; amounts?: string[] }[]
  notCovered: string[]
}

/** A bundle that is applied on all its ledgers. */
export type Entry = { id: Hex; timeMs: number; heights: Record<string, number>; steps: Step[] }

/** Newest first. `next` is the `before` of the older ones. */
export type Page<T> = { entries: T[]; next: number | null }
export type Paging = { before?: number | null; limit?: number }

export type Sales = {
  seatsLeft: number
  takings: { money: string; sold: number; paid: number; refunded: number; paidBack: number }[]
  /** The seats that were given away or returned for nothing, if there are any. */
  free?: { sold: number; returned: number }
  bundles: Page<Entry>
}

/** `map` has a letter for each seat: `.` if it is free, `c` if it is in a cart, `s` if it is sold, and `r` if it is redeemed. */
export type SeatMap = { seats: number; firstSeat: number; map: string }

export type Holder = { account: Address; tickets: number; redeemed: number; seats: number[]; redeemedSeats: number[] }
export type Holders = { entries: Holder[]; next: Address | null }

/** An account, or a ledger and an event, or nothing for all bundles. `after` is the cursor of the last entry that you have. */
export type FeedQuery = { account?: Address; ledger?: string; event?: string; after?: string | null; limit?: number }
export type Change = { ledger: string; account: Address; kind: Kind; asset: string; change: number }
export type FeedEntry = Entry & { cursor: string; changes: Change[]; notCovered: string[] }
export type Feed = { entries: FeedEntry[]; next: string | null; hasMore: boolean }

export type Alarm = { split: { ids: Hex[]; missingFrom: string; liar: string | null } } | { replaced: { ledger: string; height: number; hash: Hex } }
