// Following a chain. It uses the same calls and retries as all else, so it goes on through any gateway that answers.

import type { Block, SignedHeader } from './api.js'
import type { Client } from './client.js'
import { ApiError, Code } from './errors.js'
import { sleep } from './gateways.js'

/** The pause after a round that brought no block. */
const EMPTY_ROUND_PAUSE_MS = 100

export type FollowOptions = {
  /** The first height. The default is that of the next block. */
  fromHeight?: number
  /** Ends the loop, by throwing the signal's reason. */
  signal?: AbortSignal
}

/** What is read at each height. */
type Reader<Item> = {
  read(client: Client, at: { ledger: string; height: number }, signal?: AbortSignal): Promise<Item>
  sealOf(item: Item): SignedHeader
}

export const BLOCKS: Reader<Block> = {
  read: (client, at, signal) => client.request('sb_getBlock', at, signal),
  sealOf: (block) => block.seal,
}

export const HEADERS: Reader<SignedHeader> = {
  read: (client, at, signal) => client.request('sb_getHeader', at, signal),
  sealOf: (header) => header,
}

/** One item for each height, in order. It reads the next only when asked, so a slow reader builds up no queue. */
export async function* follow<Item>(client: Client, ledger: string, reader: Reader<Item>, { fromHeight, signal }: FollowOptions) {
  let sealed = (await client.request('sb_getHead', { ledger }, signal)).height
  const readWhenSettled = async (height: number) => {
    for (; ; await sleep(EMPTY_ROUND_PAUSE_MS)) {
      try {
        if (sealed < height) sealed = await client.request('sb_waitForHeight', { ledger, height }, signal)
        if (sealed >= height) return await reader.read(client, { ledger, height }, signal)
      } catch (error) {
        if (!willPass(error)) throw error
      }
    }
  }
  let parent: string | undefined
  for (let height = Math.max(fromHeight ?? sealed + 1, 1); ; height++) {
    const item = await readWhenSettled(height)
    const { header, hash } = reader.sealOf(item)
    if (parent && header.parent !== parent) {
      throw new ApiError(Code.forked, `block ${height} of ${ledger} does not follow the last: read its chain again`, 'forked')
    }
    parent = hash
    yield item
  }
}

/** A sealed height is not found if an override has shortened the chain, which then grows again. */
function willPass(error: unknown): boolean {
  return error instanceof ApiError && (error.isTransient || error.code === Code.notFound || error.code === Code.overLimit)
}
