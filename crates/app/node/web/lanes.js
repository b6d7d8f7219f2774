// The picture: a lane for each group, a column for each slot, and time running to the left.

import { clock, count, find, styleOf, sum } from './dom.js'
import { partsOf } from './model.js'

const COLUMN = 36
const OWN_WIDTH = 13
const PARTS_WIDTH = 4
/** From a column's left edge to the first link's thread, and the room that several threads share. */
const THREAD = 26
const THREAD_ROOM = 7
/** From the line of the present to the right edge, where the newest block is born. */
const AHEAD = 50
/** In columns, from the present slot's to where a stall that goes on must end to touch that line. */
const NOW = 1.2
const SLOTS_PER_LABEL = 5

export class Lanes {
  /** The hashes of the blocks that the inspector shows. */
  selection = []
  #canvas = find('#stage canvas')
  #pen = this.#canvas.getContext('2d')
  #colours = Object.fromEntries(['card', 'line', 'text', 'quiet', 'bad', 'link'].map((it) => [it, styleOf(`--${it}`)]))
  #axis = parseFloat(styleOf('--axis'))
  #font = getComputedStyle(document.body).fontFamily
  #stillness = matchMedia('(prefers-reduced-motion: reduce)')
  #model
  /** The present frame's measures. */
  #view

  constructor(model) {
    this.#model = model
    this.#canvas.onclick = (event) => {
      const hit = this.#blockAt(event)
      if (hit) location.hash = `${hit.ledger.name}/${hit.block.height}`
    }
    this.#canvas.onpointermove = (event) => this.#showTip(event)
    this.#canvas.onpointerleave = () => (find('#tip').hidden = true)
    const frame = () => {
      requestAnimationFrame(frame)
      if (model.network) this.#draw()
    }
    frame()
  }

  #x = (slot) => this.#view.width - AHEAD - (this.#view.now - slot) * COLUMN
  #y = (lane) => this.#axis + (lane + 0.5) * this.#view.lane

  /** Grows with the logarithm, up to 10,000, so that one transaction can be told from none. */
  #heightOf(transactions) {
    const most = Math.min(this.#view.lane - 6, 44)
    return transactions ? 6 + (most - 6) * Math.min(1, Math.log10(1 + transactions) / 4) : 6
  }

  #draw() {
    this.#measure()
    const { groups } = this.#model
    this.#drawGrid()
    groups.forEach((group, lane) => this.#drawStalls(group, lane))
    groups.forEach((group, lane) => group.isLedger || this.#drawLinks(group, lane))
    this.#model.ledgers.forEach((ledger, lane) => this.#drawChain(ledger, lane))
    groups.forEach((group, lane) => this.#labelStall(group, lane))
    this.#drawSelection()
    this.#fadeLeftEdge()
  }

  #measure() {
    const [canvas, model] = [this.#canvas, this.#model]
    const { clientWidth: width, clientHeight: height } = canvas
    const pixels = [width, height].map((length) => Math.round(length * devicePixelRatio))
    if (canvas.width !== pixels[0] || canvas.height !== pixels[1]) [canvas.width, canvas.height] = pixels
    this.#pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0)
    this.#pen.clearRect(0, 0, width, height)
    const exact = model.slotAt(model.nowMs)
    const now = this.#stillness.matches ? Math.floor(exact) + 1 : exact
    const first = Math.floor(now - width / COLUMN)
    this.#view = { width, height, now, first, lane: (height - this.#axis) / model.groups.length }
  }

  #drawGrid() {
    const { width, height, now, first, lane: laneHeight } = this.#view
    const { groups, network } = this.#model
    groups.forEach((group, lane) => {
      const top = Math.round(this.#y(lane) - laneHeight / 2)
      if (group.colour !== groups[lane - 1]?.colour) this.#box(this.#colours.line, 1, [0, top, width, 1])
      if (!group.isLedger) this.#box(group.colour, 0.035, [0, top, width, laneHeight])
    })
    for (let slot = first - (first % SLOTS_PER_LABEL); slot < now - 1; slot += SLOTS_PER_LABEL) {
      this.#text(clock(slot * network.slotMs), this.#colours.quiet, this.#x(slot) + OWN_WIDTH / 2, this.#axis / 2)
    }
    this.#box(this.#colours.text, 0.18, [this.#x(now) + COLUMN, this.#axis, 1, height])
    this.#text('now', this.#colours.text, this.#x(now) + COLUMN - 8, this.#axis / 2)
  }

  /** Where a ledger skipped slots, or a builder group had no leader: between which columns, and for how long. */
  #stallsOf(group) {
    const { slotMs } = this.#model.network
    if (!group.isLedger) {
      const slotAt = (timeMs) => this.#model.slotAt(timeMs)
      return group.outages.map(({ fromMs, untilMs }) => [slotAt(fromMs) + 1, slotAt(untilMs) + NOW, untilMs - fromMs])
    }
    const stalls = group.timeline.flatMap(({ height, slot }, place) => {
      const parent = group.timeline[place - 1]
      const skipped = parent?.height === height - 1 ? slot - parent.slot - 1 : 0
      return skipped ? [[slot - skipped, slot, skipped * slotMs]] : []
    })
    if (!this.#model.isStalled(group)) return stalls
    const from = (group.health.pulse?.slot ?? 0) + 1
    return [...stalls, [from, this.#view.now + NOW, from > 1 ? (this.#view.now - from) * slotMs : undefined]]
  }

  #drawStalls(group, lane) {
    const pen = this.#pen
    const height = Math.min(this.#view.lane - 8, 36)
    const top = this.#y(lane) - height / 2
    for (const [from, until] of this.#stallsOf(group)) {
      const left = this.#x(Math.max(from, this.#view.first)) - 4
      const right = Math.min(this.#x(until), this.#view.width + COLUMN) - 7
      if (right <= left) continue
      pen.save()
      this.#box(this.#colours.bad, 0.13, [left, top, right - left, height], 6)
      pen.clip()
      this.#stroke(this.#colours.bad, 0.3, 1, () => {
        for (let x = left - height; x < right; x += COLUMN / 4) {
          pen.moveTo(x, top + height)
          pen.lineTo(x + height, top)
        }
      })
      pen.restore()
    }
  }

  #labelStall(group, lane) {
    for (const [from, until, lengthMs] of this.#stallsOf(group)) {
      const [left, right] = [Math.max(this.#x(from), 0), Math.min(this.#x(until), this.#view.width)]
      if (right - left < 4 * COLUMN) continue
      const label = group.isLedger ? 'no block' : 'no leader'
      const [x, y] = [(left + right) / 2 - 5, this.#y(lane)]
      this.#box('#2a1620', 1, [x - 54, y - 10, 108, 20], 10)
      this.#text(lengthMs ? `${label} for ${Math.floor(lengthMs / 1000)} s` : label, '#ff97a3', x, y)
    }
  }

  /** A link is a thread from its builder group's lane, with a branch to each block that holds parts of it. */
  #drawLinks(builder, builderLane) {
    const { ledgers, groups } = this.#model
    const links = new Map()
    ledgers.forEach((ledger, lane) => {
      for (const { slot, hash, links: summaries } of ledger.timeline) {
        const summary = slot >= this.#view.first && summaries.find((it) => it.group === builder.name)
        if (summary) links.set(slot, [...(links.get(slot) ?? []), { ...summary, hash, lane }])
      }
    })
    const offset = THREAD + (THREAD_ROOM * (builderLane - ledgers.length)) / (groups.length - ledgers.length)
    for (const [slot, ends] of links) this.#drawLink(slot, ends, this.#x(slot) + offset, this.#y(builderLane))
  }

  #drawLink(slot, ends, x, bottom) {
    const [pen, colour] = [this.#pen, this.#colours.link]
    const isOpen = ends.some((end) => end.open > 0)
    const isPicked = ends.some((end) => this.selection.includes(end.hash))
    pen.setLineDash(isOpen ? [3, 3] : [])
    this.#stroke(colour, isPicked ? 1 : 0.5, isPicked ? 1.5 : 1, () => {
      for (const { lane } of ends) {
        pen.moveTo(this.#x(slot) + OWN_WIDTH + PARTS_WIDTH + 1, this.#y(lane))
        pen.quadraticCurveTo(x, this.#y(lane), x, this.#y(lane) + 10)
      }
      pen.moveTo(x, this.#y(ends[0].lane) + 10)
      pen.lineTo(x, bottom)
    })
    pen.setLineDash([])
    const radius = 2.5 + this.#heightOf(sum(ends, (end) => end.first)) / 4.5
    this.#stroke(colour, 1, 1.5, () => {
      for (const [across, down] of [
        [0, -1],
        [1, 0],
        [0, 1],
        [-1, 0],
      ])
        pen.lineTo(x + across * radius, bottom + down * radius)
      pen.closePath()
    })
    pen.fillStyle = isOpen ? this.#colours.card : colour
    pen.fill()
  }

  #drawChain(ledger, lane) {
    const y = this.#y(lane)
    ledger.timeline.forEach((block, place) => {
      if (block.slot < this.#view.first) return
      const [x, own] = [this.#x(block.slot), this.#heightOf(block.singles)]
      const gap = COLUMN - OWN_WIDTH
      if (ledger.timeline[place - 1]?.slot === block.slot - 1) this.#box(ledger.colour, 0.2, [x - gap, y - 0.5, gap, 1])
      this.#box(ledger.colour, block.singles ? 0.92 : 0.36, [x, y - own / 2, OWN_WIDTH, own], 3)
      if (block.links.length) this.#drawParts(block, x + OWN_WIDTH + 1, y)
    })
  }

  #drawParts(block, x, y) {
    const [parts, colour] = [partsOf(block), this.#colours.link]
    const height = this.#heightOf(parts)
    if (block.links.some((link) => link.open > 0)) {
      return this.#stroke(colour, 1, 1, () =>
        this.#pen.roundRect(x + 0.5, y - height / 2, PARTS_WIDTH - 1, height, 1.5),
      )
    }
    this.#box(colour, 1, [x, y - height / 2, PARTS_WIDTH, height], 1.5)
    const voided = sum(block.links, (link) => link.void)
    if (voided)
      this.#box(this.#colours.bad, 1, [x, y - height / 2, PARTS_WIDTH, Math.max(3, (height * voided) / parts)], 1.5)
  }

  #drawSelection() {
    const height = Math.min(this.#view.lane - 4, 42)
    this.#model.ledgers.forEach((ledger, lane) => {
      const block = ledger.timeline.find(({ hash }) => this.selection.includes(hash))
      if (!block) return
      const box = [this.#x(block.slot) - 4, this.#y(lane) - height / 2, OWN_WIDTH + PARTS_WIDTH + 9, height]
      this.#stroke(this.#colours.text, 1, 1.5, () => this.#pen.roundRect(...box, 6))
    })
  }

  #fadeLeftEdge() {
    const fade = this.#pen.createLinearGradient(0, 0, 2 * COLUMN, 0)
    fade.addColorStop(0, this.#colours.card)
    fade.addColorStop(1, `${this.#colours.card}00`)
    this.#box(fade, 1, [0, 0, 2 * COLUMN, this.#view.height])
  }

  #box(fill, alpha, box, radius = 0) {
    Object.assign(this.#pen, { fillStyle: fill, globalAlpha: alpha })
    this.#pen.beginPath()
    this.#pen.roundRect(...box, radius)
    this.#pen.fill()
  }

  #stroke(colour, alpha, width, trace) {
    Object.assign(this.#pen, { strokeStyle: colour, globalAlpha: alpha, lineWidth: width })
    this.#pen.beginPath()
    trace()
    this.#pen.stroke()
  }

  #text(text, colour, x, y) {
    const font = `11px ${this.#font}`
    Object.assign(this.#pen, { fillStyle: colour, globalAlpha: 1, font, textAlign: 'center', textBaseline: 'middle' })
    this.#pen.fillText(text, x, y)
  }

  #blockAt({ offsetX, offsetY }) {
    if (!this.#view) return undefined
    const ledger = this.#model.ledgers[Math.floor((offsetY - this.#axis) / this.#view.lane)]
    const block = ledger?.timeline.find(({ slot }) => Math.abs(offsetX - this.#x(slot) - OWN_WIDTH / 2) <= COLUMN / 2)
    return block && { ledger, block }
  }

  #showTip(event) {
    const [hit, tip] = [this.#blockAt(event), find('#tip')]
    this.#canvas.style.cursor = hit ? 'pointer' : ''
    tip.hidden = !hit
    if (!hit) return
    const { ledger, block } = hit
    tip.textContent = `${ledger.name}, block ${block.height}\n${count(block.singles, 'single')}, ${count(partsOf(block), 'part')}`
    tip.style.left = `${Math.min(event.offsetX + 14, this.#view.width - tip.offsetWidth - 8)}px`
    tip.style.top = `${Math.max(event.offsetY - tip.offsetHeight - 10, 4)}px`
  }
}
