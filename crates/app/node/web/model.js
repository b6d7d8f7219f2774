// What the page knows of the network. It reads pulses and summaries, so full blocks cost it no more than empty ones.

import { sleep, styleOf, sum } from './dom.js'
import { call } from './rpc.js'

const HEALTH_EVERY_MS = 200
const TRAFFIC_EVERY_MS = 1000
/** Without news for this long, the page says so, and its clock stops: silence is not a stall. */
const LOST_AFTER_MS = 1500
/** A block is sealed when its slot ends at the latest, and this page hears of it well within this time. */
const HEARD_WITHIN_MS = 600
const MAX_BLOCKS = 128
const MAX_SAMPLES = 66
const MAX_OUTAGES = 32
const KIND_COLOURS = 5

/** A ledger or a builder group. */
class Group {
  /** A ledger's last summaries, oldest first. */
  blocks = []
  /** Those that have a column. When a ledger's time goes back, its newer blocks take the place of those since that slot. */
  timeline = []
  /** The times, as `{ fromMs, untilMs }`, in which this page saw it without a leader. */
  outages = []
  health = { leader: null, silentMs: 0, pulse: null }
  #isFetching = false

  constructor(info, colour) {
    Object.assign(this, { name: info.name, members: info.members, isLedger: 'kind' in info, colour })
  }

  hear(health, timeMs) {
    if (health.leader === null) {
      if (this.health.leader !== null || this.outages.length === 0) {
        this.outages = [...this.outages.slice(-MAX_OUTAGES), { fromMs: timeMs - health.silentMs }]
      }
      this.outages.at(-1).untilMs = timeMs
    }
    this.health = health
    if (this.isLedger && health.leader !== null && !this.#isFetching) this.#fetchSummaries()
  }

  async #fetchSummaries() {
    const unsettled = this.blocks.find((block) => block.links.some((link) => link.open > 0))
    const fromHeight = unsettled?.height ?? (this.blocks.at(-1)?.height ?? 0) + 1
    if (fromHeight > this.health.pulse.height) return
    this.#isFetching = true
    try {
      const summaries = await call('sb_getSummaries', { ledger: this.name, fromHeight })
      this.blocks = [...this.blocks.filter((block) => block.height < fromHeight), ...summaries].slice(-MAX_BLOCKS)
      this.timeline = this.blocks.filter(({ slot }, place) => this.blocks.slice(place + 1).every((it) => it.slot > slot))
    } catch {
      // The next pulse asks again.
    }
    this.#isFetching = false
  }
}

export class Model {
  network
  /** The ledgers, then the builder groups. */
  groups = []
  /** Once a second: the gateway's counts, and the most bundles that were pending since the last time. */
  samples = []
  #mostPending = 0
  #heard = { timeMs: 0, atMs: -Infinity }

  get ledgers() {
    return this.groups.filter((group) => group.isLedger)
  }

  get isLost() {
    return performance.now() - this.#heard.atMs > LOST_AFTER_MS
  }

  /** The gateway's time. */
  get nowMs() {
    return this.#heard.timeMs + (this.isLost ? 0 : performance.now() - this.#heard.atMs)
  }

  /** The last slot whose blocks should all be sealed by now. */
  get dueSlot() {
    return this.#dueSlotAt(this.nowMs)
  }

  #dueSlotAt(timeMs) {
    return Math.floor(this.slotAt(timeMs - HEARD_WITHIN_MS)) - 1
  }

  /** The slot of a moment, with its fraction. */
  slotAt(timeMs) {
    return timeMs / this.network.slotMs
  }

  /** A ledger is judged by its own time, which may be far from the gateway's. */
  isStalled({ isLedger, health: { leader, pulse, silentMs } }) {
    if (!isLedger) return leader === null
    return !pulse || pulse.slot < this.#dueSlotAt(pulse.timeMs + silentMs)
  }

  /** Keeps itself up to date for ever, and calls `show` several times a second. */
  follow(show) {
    const repeat = async (everyMs, refresh) => {
      for (;;) await Promise.all([refresh().catch(() => {}), sleep(everyMs)])
    }
    repeat(HEALTH_EVERY_MS, () => this.#refreshHealth())
    repeat(TRAFFIC_EVERY_MS, () => this.#refreshTraffic())
    setInterval(show, HEALTH_EVERY_MS)
  }

  async #refreshHealth() {
    const { timeMs, groups } = await call('sb_getHealth')
    const atMs = performance.now()
    if (this.isLost || groups.length !== this.groups.length) await this.#refreshNetwork()
    // Small differences are the network's jitter, and would make the lanes tremble.
    const isOnTime = Math.abs(timeMs - this.nowMs) < HEALTH_EVERY_MS / 2 && !this.isLost
    this.#heard = { timeMs: isOnTime ? this.#heard.timeMs + atMs - this.#heard.atMs : timeMs, atMs }
    for (const health of groups) this.groups.find((group) => group.name === health.name).hear(health, timeMs)
    this.#mostPending = Math.max(
      this.#mostPending,
      sum(groups, ({ pulse }) => pulse?.pending ?? 0),
    )
  }

  async #refreshNetwork() {
    const { network } = await call('sb_getNetwork')
    if (JSON.stringify(network) === JSON.stringify(this.network)) return
    const kinds = [...new Set(network.ledgers.map((ledger) => ledger.kind))]
    const colour = ({ kind }) => styleOf(kind ? `--kind-${kinds.indexOf(kind) % KIND_COLOURS}` : '--link')
    this.groups = [...network.ledgers, ...network.builders].map((info) => new Group(info, colour(info)))
    this.network = network
  }

  async #refreshTraffic() {
    const traffic = await call('sb_getTraffic')
    const hasRestarted = ['applied', 'failed', 'refused'].some((key) => traffic[key] < this.samples.at(-1)?.[key])
    const earlier = hasRestarted ? [] : this.samples.slice(1 - MAX_SAMPLES)
    this.samples = [...earlier, { ...traffic, pending: this.#mostPending, atMs: performance.now() }]
    this.#mostPending = 0
  }
}

/** How many parts a block accepted, whatever has become of them. */
export const partsOf = (block) => sum(block.links, (link) => link.open + link.void + link.committed)
