// What an indexer knows: an account's holdings and history, an order, and an event's sales.

import { step } from './bundle-view.js'
import { findIndexer } from './controls.js'
import { brief, bundleLink, clock, count, make, number, pill, setText, sleep } from './dom.js'
import { call } from './rpc.js'

const PAGE = 10
const REFRESH_MS = 1000
const MAX_SEATS_SHOWN = 20

export const showAccount = (panel, account) =>
  follow(panel, 'Account', async (ask, paging) => {
    const owned = await ask('sb_getHoldings', { account })
    const page = (await ask('sb_getHistory', { account, ...paging })).value
    const { holdings, tokens, notCovered } = owned.value
    const rows = [...holdings.map(holding), ...tokens.map(token)]
    const body = [
      make('code.quiet', account),
      make('h3', 'Holdings'),
      rows.length > 0 ? make('ol.rows.holdings', rows) : make('p.quiet', 'None.'),
      notCovered.length > 0 && make('p.quiet', `What it owns on ${notCovered.join(', ')} may not be listed in full.`),
      make('h3', 'History'),
    ]
    return { answer: owned, body, page }
  })

export const showOrders = (panel, reference) =>
  follow(panel, 'Order', async (ask, paging) => {
    const answer = await ask('sb_getOrders', { reference, ...paging })
    return { answer, body: [make('code.quiet', reference), make('h3', 'Applied bundles')], page: answer.value }
  })

export const showSales = (panel, ledger, event) =>
  follow(panel, `${event} on ${ledger}`, async (ask, paging) => {
    const answer = await ask('sb_getSales', { ledger, event, ...paging })
    const { seatsLeft, takings, bundles } = answer.value
    const body = [
      make('p', `${count(seatsLeft, 'seat')} left`),
      make('ol.rows.takings', takings.map(taken)),
      make('h3', 'Purchases and refunds'),
    ]
    return { answer, body, page: bundles }
  })

/** Shows what `read` gives, and keeps it fresh. It is drawn again only if it has changed, so that text can be selected. */
async function follow(panel, title, read) {
  const url = await findIndexer()
  if (!url) {
    const advice = 'This page has an indexer only under `superbuilder up`. Use the commands holdings, history, order and sales.'
    return panel.show(make('h2', title), make('p.quiet', advice))
  }
  const ask = (method, params) => call(method, params, { name: 'the indexer', url })
  const asOf = make('p.quiet')
  let before, drawn, wake
  const turn = (label, to) => Object.assign(make('button', label), { onclick: () => wake((before = to)) })
  while (panel.isCurrent()) {
    const turned = new Promise((resolve) => (wake = resolve))
    const isFirst = before === undefined
    const { answer, body, page } = await read(ask, { before, limit: PAGE })
    const waits = Object.keys(answer.troubles).map((subject) => ` It waits for ${subject}.`)
    setText(asOf, `As of ${answer.asOf.timeMs ? clock(answer.asOf.timeMs) : 'the genesis'}.${waits.join('')}`)
    const contents = JSON.stringify([answer.value, answer.alarms, page])
    if (contents !== drawn) {
      panel.show(
        make('h2', title, answer.alarms > 0 && pill('bad', count(answer.alarms, 'alarm'))),
        asOf,
        body,
        page.entries.length > 0 ? page.entries.map(entry) : make('p.quiet', 'None.'),
        page.next !== null && turn('Older', page.next),
        !isFirst && turn('Newest', undefined),
      )
    }
    drawn = contents
    await Promise.race([turned, sleep(REFRESH_MS)])
  }
}

const row = (left, right) => make('li', make('span', left), make('span.quiet', right))

function holding({ ledger, kind, asset, amount, seats }) {
  const what = kind === 'tickets' ? make('a', { href: `#${ledger}/event/${asset}` }, asset) : asset || kind
  const detail = kind === 'listed' ? ', listed' : seats.length > 0 && `, seats ${firstFew(seats)}`
  return row([`${number(amount)} `, what, detail], ledger)
}

function token({ ledger, contract, event, amount, ids }) {
  return row([`${BigInt(amount).toLocaleString('en')} ${event ?? brief(contract)}`, ids.length > 0 && `, ids ${firstFew(ids)}`], ledger)
}

const firstFew = (all) => (all.length > MAX_SEATS_SHOWN ? [...all.slice(0, MAX_SEATS_SHOWN), '…'] : all).join(', ')

function taken({ money, sold, paid, refunded, paidBack }) {
  const refunds = refunded > 0 && `, ${number(refunded)} refunded for ${number(paidBack)}`
  return row([`${number(sold)} sold for ${number(paid)}`, refunds], money)
}

const entry = ({ id, timeMs, steps }) => make('ol.rows.entry', row(bundleLink(id), clock(timeMs)), steps.map(step))
