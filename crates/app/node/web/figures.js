// The rate, the waits and the backlog, each with its last minute.

import { duration, find, make, number, setText, sum } from './dom.js'

const POINTS = 60
/** Singles' outcomes come in bursts, once a slot, so a figure covers this many samples or slots. */
const WINDOW = 3

class Figure {
  #value = make('b', '–')
  #note = make('span.quiet')
  #chart = svg('svg', { viewBox: `0 0 ${POINTS - 1} 1.1`, preserveAspectRatio: 'none' })

  constructor(id, title, colour) {
    this.#chart.style.color = `var(${colour})`
    this.#chart.append(svg('path'), svg('polyline'))
    find('#figures').append(
      make('div.card.figure', { id }, make('h2', title), make('p', this.#value, this.#note), this.#chart),
    )
  }

  show(value, note, series) {
    setText(this.#value, value)
    setText(this.#note, note)
    const [most, start] = [Math.max(1, ...series), POINTS - series.length]
    const points = series.map((point, place) => `${start + place},${1.07 - point / most}`).join(' ')
    this.#chart.firstChild.setAttribute('d', `M${start},1.1 ${points} ${POINTS - 1},1.1`)
    this.#chart.lastChild.setAttribute('points', points)
  }
}

function svg(tag, attributes = {}) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag)
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value)
  return element
}

export class Figures {
  #rate = new Figure('rate', 'Applied, on all ledgers', '--kind-0')
  #wait = new Figure('wait', 'Median wait, at this gateway', '--kind-2')
  #pending = new Figure('pending', 'Saved, not yet final', '--link')
  #failed = new Figure('failed', 'Failed, at this gateway', '--kind-3')

  show(model) {
    const rates = ratesOf(model)
    this.#rate.show(number(sum(rates.slice(-WINDOW), Number) / WINDOW), 'a second', rates)
    const pending = model.samples.slice(-POINTS).map((sample) => sample.pending)
    this.#pending.show(number(pending.at(-1) ?? 0), 'at the second’s peak', pending)

    const windows = model.samples
      .slice(1)
      .map((later, place) => between(model.samples[Math.max(0, place + 1 - WINDOW)], later))
    const [last, recent] = [windows.at(-1), windows.slice(-POINTS)]
    if (!last) return
    const wait =
      last.medianMs === undefined
        ? ['–', 'no outcomes just now']
        : [duration(last.medianMs), `p99 ${duration(last.p99Ms)}`]
    this.#wait.show(
      ...wait,
      recent.map((it) => it.medianMs ?? 0),
    )
    this.#failed.show(
      number(last.failedPerS),
      `a second, ${number(last.refusedPerS)} refused`,
      recent.map((it) => it.failedPerS),
    )
  }
}

/** Transactions a second in each of the last slots. A bundle counts once, however many parts it has. */
function ratesOf({ ledgers, dueSlot, network }) {
  const rates = Array(POINTS).fill(0)
  for (const block of ledgers.flatMap((ledger) => ledger.timeline)) {
    const place = POINTS - 1 - (dueSlot - block.slot)
    if (place in rates)
      rates[place] += ((block.singles + sum(block.links, (link) => link.first)) * 1000) / network.slotMs
  }
  return rates
}

/** What happened between two of the gateway's samples. */
function between(earlier, later) {
  const before = new Map(earlier.waitsMs)
  const waits = later.waitsMs.map(([waitMs, count]) => [waitMs, count - (before.get(waitMs) ?? 0)])
  const quantile = (share) => {
    let left = Math.max(1, share * sum(waits, ([, count]) => count))
    return waits.find(([, count]) => (left -= count) <= 0)?.[0]
  }
  const perS = (key) => ((later[key] - earlier[key]) * 1000) / (later.atMs - earlier.atMs)
  return { medianMs: quantile(0.5), p99Ms: quantile(0.99), failedPerS: perS('failed'), refusedPerS: perS('refused') }
}
