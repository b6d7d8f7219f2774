// Following a chain. It uses the same calls and retries as all else, so it goes on through any gateway that answers.

import type { Block, SignedHeader } from './api.js'
import type { Client } from './client.js'
import { ApiError, Code } from './errors.js'
import { sleep } from './gateways.js'
import type { KnownNetwork } from './network.js'

/** The pause after a round that brought no block. */
const EMPTY_ROUND_PAUSE_MS = 100
/** The pause while only gateways that have missed the ledger answer. */
const MISSED_LEDGER_PAUSE_MS = 1000

export type FollowOptions = {
  /** The first height. The default is that of the next block. */
  fromHeight?: number
  /** Ends the loop, by throwing the signal's reason. */
  signal?: AbortSignal
}

/** What became of a block's linked parts. Its header covers the accepted ones, so the void ones tell it all. */
type Outcomes = { voidIds: string; settledAtMs: number }

/** What is read at each height. */
type Reader<Item> = {
  read(client: Client, at: { ledger: string; height: number }, signal?: AbortSignal): Promise<Item>
  sealOf(item: Item): SignedHeader
  outcomesOf(item: Item): Outcomes | undefined
}

export const BLOCKS: Reader<Block> = {
  read: (client, at, signal) => client.request('sb_getBlock', at, signal),
  sealOf: (block) => block.seal,
  outcomesOf({ linked }) {
    const withParts = linked.filter((section) => section.committed.length + section.void.length > 0)
    if (withParts.length === 0) return undefined
    const voidIds = withParts.flatMap((section) => section.void.map(([, id]) => id)).join()
    return { voidIds, settledAtMs: Math.max(...withParts.map((section) => section.settledAtMs)) }
  },
}

export const HEADERS: Reader<SignedHeader> = {
  read: (client, at, signal) => client.request('sb_getHeader', at, signal),
  sealOf: (header) => header,
  outcomesOf: () => undefined,
}

/** One item for each height, in order. It reads the next only when asked, so a slow reader builds up no queue. */
export async function* follow<Item>(
  client: Client,
  known: KnownNetwork,
  ledger: string,
  reader: Reader<Item>,
  { fromHeight, signal }: FollowOptions,
) {
  const head = async () => (await client.request('sb_getHead', { ledger }, signal)).height
  const forked = (what: string) => new ApiError(Code.forked, `${what}: read the chain of ${ledger} again`, 'forked')
  let sealed = await head()
  /** The height that the reader takes the chain to have reached. */
  let passed = fromHeight === undefined ? sealed : 0
  const readWhenSettled = async (height: number) => {
    for (; ; await sleep(EMPTY_ROUND_PAUSE_MS)) {
      try {
        if (sealed < height) sealed = await client.request('sb_waitForHeight', { ledger, height }, signal)
        if (sealed >= height) return await reader.read(client, { ledger, height }, signal)
        // A gateway may be behind, so only the leader's word shows that the chain has become shorter.
        if (sealed < passed && (await head()) < passed) throw forked(`block ${passed} is gone`)
      } catch (error) {
        if (error instanceof ApiError && error.lacksLedger) {
          if (await known.hasLost(ledger)) throw forked('the ledger is gone')
          await sleep(MISSED_LEDGER_PAUSE_MS)
        } else if (!willPass(error)) throw error
        sealed = 0
      }
    }
  }
  let parent: string | undefined
  // A header is signed before its linked parts are settled. Until a header is sealed after that, a restore can decide
  // them another way and leave every hash as it was. So those blocks are read again.
  let unpinned: (Outcomes & { height: number; sealedAtMs: number })[] = []
  for (let height = Math.max(fromHeight ?? sealed + 1, 1); ; height++) {
    const item = await readWhenSettled(height)
    const [{ header, hash }, outcomes] = [reader.sealOf(item), reader.outcomesOf(item)]
    if (parent && header.parent !== parent) throw forked(`block ${height} does not follow the last`)
    for (const given of unpinned) {
      const now = reader.outcomesOf(await readWhenSettled(given.height))
      if (now?.voidIds !== given.voidIds) throw forked(`the parts of block ${given.height} have other outcomes now`)
    }
    const { sealedAtMs } = header
    // The lower bound keeps a block from staying for long after its ledger's time has gone back.
    unpinned = unpinned.filter((it) => it.sealedAtMs <= sealedAtMs && sealedAtMs <= it.settledAtMs)
    if (outcomes) unpinned.push({ ...outcomes, height, sealedAtMs })
    parent = hash
    passed = height
    yield item
  }
}

/** A sealed height is not found if an override has shortened the chain, which then grows again. */
function willPass(error: unknown): boolean {
  return error instanceof ApiError && (error.isTransient || error.code === Code.notFound || error.code === Code.overLimit)
}
