// What a client knows of its network. Ledgers and builder groups are added, a gateway can miss that, and a restore can
// lose them. A ledger that is then added again may get another place, and its singles other ids.

import type { Hex } from 'viem'
import { bundleId, LINKED } from './bundle.js'
import type { Gateways } from './gateways.js'
import type { Bundle, FullNetworkInfo } from './types.js'

/** A client that makes calls reads the network again this often. */
const BUSY_READ_GAP_MS = 10_000
/** And one that makes none, this often. */
const IDLE_READ_GAP_MS = 60_000
/** So many of the ids that a client has computed are remembered. */
const MAX_OWN_IDS = 10_000

/** Another id that the same single may have. It `isLikely` if a restore may have moved that ledger, or this client has seen it move. */
export type Alias = { id: Hex; isLikely: boolean }

/** The place of a single's ledger, or `LINKED`. */
export function placeIn(id: Hex): number {
  return parseInt(id.slice(10, 14), 16)
}

/** No restore loses the first ledger. */
export function mayHaveAliases(id: Hex): boolean {
  return placeIn(id) !== 0 && placeIn(id) !== LINKED
}

export class KnownNetwork {
  #askedAtMs = performance.now()
  /** Each place and name that an earlier `info` had together. */
  #places = new Set<string>()
  /** The ids with aliases that it has computed, oldest first. It has seen the ledger that each of those means. */
  #ownIds = new Set<Hex>()

  constructor(
    private readonly gateways: Gateways,
    public info: FullNetworkInfo,
  ) {
    keepFresh(new WeakRef(this))
  }

  /** Reads it again in the background, unless that was done a moment ago. */
  refresh(): void {
    if (performance.now() - this.#askedAtMs < BUSY_READ_GAP_MS) return
    this.#askedAtMs = performance.now()
    // A survey is brief even in an outage, so it does not keep a program from ending.
    void this.#survey(1).then(({ newest }) => newest && this.#consider(newest, []))
  }

  /** Reads it again, and looks further if the answer lacks one of `ledgers`. It throws if no gateway answers. */
  async read(ledgers: string[] = [], signal?: AbortSignal): Promise<void> {
    const ending = await this.gateways.persist<FullNetworkInfo>('sb_getNetwork', {}, signal)
    if ('error' in ending) throw ending.error
    await this.#consider(ending.result, ledgers)
  }

  /** Best effort: it is for the network to refuse a ledger that does not exist. */
  async learn(ledgers: string[]): Promise<void> {
    if (!lists(this.info, ledgers)) await this.read(ledgers).catch(() => undefined)
  }

  /** Whether every URL answers, and no gateway behind them knows `ledger`. */
  async hasLost(ledger: string): Promise<boolean> {
    const { newest, isComplete } = await this.#survey()
    return isComplete && newest !== undefined && !lists(newest, [ledger])
  }

  async #consider(info: FullNetworkInfo, ledgers: string[]): Promise<void> {
    if (follows(info, this.info)) this.#adopt(info)
    if (this.info === info && lists(info, ledgers)) return
    // That gateway has missed a change, or a restore has undone one. Only the other gateways can tell which.
    const { newest = info, isComplete } = await this.#survey()
    if (isComplete || !follows(this.info, newest)) this.#adopt(newest)
  }

  async #survey(times?: number) {
    const { results, isComplete } = await this.gateways.survey<FullNetworkInfo>('sb_getNetwork', times)
    const latest = Math.max(...results.map((it) => it.network?.revision ?? -1))
    return { newest: results.find((it) => it.network?.revision === latest), isComplete }
  }

  #adopt(info: FullNetworkInfo): void {
    this.info.network.ledgers.forEach(({ name }, place) => this.#places.add(`${place} ${name}`))
    this.info = info
  }

  idOf(bundle: Bundle): Hex {
    const id = bundleId(this.info, bundle)
    if (mayHaveAliases(id)) this.#ownIds.add(id)
    if (this.#ownIds.size > MAX_OWN_IDS) this.#ownIds = new Set([...this.#ownIds].slice(MAX_OWN_IDS / 2))
    return id
  }

  /** The ids that a single has if `id` was computed when its ledger had another place. */
  aliasesOf(id: Hex): Alias[] {
    const { network, fixedPlaces } = this.info
    return network.ledgers.flatMap(({ name }, place) => {
      if (place === 0 || place === placeIn(id)) return []
      const alias = `${id.slice(0, 10)}${place.toString(16).padStart(4, '0')}${id.slice(14)}` as Hex
      const mayHaveMoved = !this.#ownIds.has(id) && Math.min(place, placeIn(id)) >= (fixedPlaces ?? Infinity)
      return [{ id: alias, isLikely: mayHaveMoved || this.#places.has(`${placeIn(id)} ${name}`) }]
    })
  }
}

/** The timer keeps neither the client nor the program alive. */
function keepFresh(known: WeakRef<KnownNetwork>): void {
  const timer = setInterval(() => (known.deref() ? known.deref()?.refresh() : clearInterval(timer)), IDLE_READ_GAP_MS)
  ;(timer as unknown as { unref?(): void }).unref?.()
}

function lists({ network }: FullNetworkInfo, ledgers: string[]): boolean {
  return ledgers.every((ledger) => network.ledgers.some(({ name }) => name === ledger))
}

/** Whether `later` can have come of `earlier` without a restore. */
function follows({ network: later }: FullNetworkInfo, { network: earlier }: FullNetworkInfo): boolean {
  return later.revision >= earlier.revision && earlier.ledgers.every(({ name }, place) => later.ledgers[place]?.name === name)
}
