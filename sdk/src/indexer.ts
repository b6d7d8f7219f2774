// The methods of an indexer.

import type { Address } from 'viem'
import { DEFAULT_PATIENCE_MS } from './client.js'
import { ApiError } from './errors.js'
import { Gateways, sleep } from './gateways.js'
import type { Alarm, Answer, Entry, Feed, FeedEntry, FeedQuery, Holders, Holdings, Page, Paging, Sales, SeatMap } from './indexed.js'

/** Between two questions about a feed that has nothing new. */
const FEED_PAUSE_MS = 250
const MAX_LIMIT = 500

/** A client of one indexer, since another would not take its cursors. Each call is tried for 30 s by default. */
export function connectIndexer(url: string, { patienceMs = DEFAULT_PATIENCE_MS }: { patienceMs?: number } = {}): Indexer {
  return new Indexer(new Gateways([url], patienceMs))
}

/** Each answer has its `value`, and says as of when that held. Make one with {@link connectIndexer}. */
export class Indexer {
  constructor(private readonly server: Gateways) {}

  /** What an account owns. */
  holdings(account: Address): Promise<Answer<Holdings>> {
    return this.call('sb_getHoldings', { account })
  }

  /** An account's bundles, newest first. */
  history(account: Address, paging: Paging = {}): Promise<Answer<Page<Entry>>> {
    return this.call('sb_getHistory', { account, ...paging })
  }

  /** The bundles with a reference, however old. Without an `account`, anyone's count. */
  orders(reference: string, options: Paging & { account?: Address } = {}): Promise<Answer<Page<Entry>>> {
    return this.call('sb_getOrders', { reference, ...options })
  }

  /** An event's takings, purchases and refunds. */
  sales(ledger: string, event: string, paging: Paging = {}): Promise<Answer<Sales>> {
    return this.call('sb_getSales', { ledger, event, ...paging })
  }

  /** The state of each numbered seat, for up to 200,000. */
  seatMap(ledger: string, event: string, range: { firstSeat?: number; count?: number } = {}): Promise<Answer<SeatMap>> {
    return this.call('sb_getSeatMap', { ledger, event, ...range })
  }

  /** The accounts that have an event's tickets, in the order of their addresses. */
  holders(ledger: string, event: string, paging: { after?: Address | null; limit?: number } = {}): Promise<Answer<Holders>> {
    return this.call('sb_getHolders', { ledger, event, ...paging })
  }

  /** The split bundles and replaced chains that it has found. */
  alarms(paging: Paging = {}): Promise<Answer<Page<Alarm>>> {
    return this.call('sb_getAlarms', paging)
  }

  /** One page of a feed, oldest first. It throws `Code.forked` if a restore has taken back what came up to `after`. */
  feed(query: FeedQuery = {}): Promise<Answer<Feed>> {
    return this.call('sb_getFeed', query)
  }

  /** Each entry of a feed once, as it comes. It waits through any outage, and throws as {@link feed} does. */
  async *follow(query: FeedQuery = {}, { signal }: { signal?: AbortSignal } = {}): AsyncGenerator<FeedEntry> {
    for (let after = query.after; ; ) {
      const answer = await this.call<Feed>('sb_getFeed', { limit: MAX_LIMIT, ...query, after }, signal).catch((error) => {
        if (!(error instanceof ApiError && error.isTransient)) throw error
      })
      yield* answer?.value.entries ?? []
      after = answer?.value.next ?? after
      if (!answer?.value.hasMore) await sleep(FEED_PAUSE_MS)
    }
  }

  private async call<T>(method: string, params: object, signal?: AbortSignal): Promise<Answer<T>> {
    signal?.throwIfAborted()
    const ending = await this.server.persist<Answer<T>>(method, params, signal)
    signal?.throwIfAborted()
    if ('error' in ending) throw ending.error
    return ending.result
  }
}
