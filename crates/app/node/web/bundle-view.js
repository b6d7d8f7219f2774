// A bundle, and its journey from saved to final.

import { accountLink, blockLink, brief, make, number, pill, preciseClock } from './dom.js'
import { call } from './rpc.js'

const [UNKNOWN, PRUNED, PENDING, APPLIED, FAILED] = [0, 1, 100, 200, 400]
const WAIT_ROUND_MS = 300
/** The home in the id of a bundle that touches several ledgers. */
const LINKED = 0xffff
const NOBODY = `0x${'0'.repeat(40)}`
const WAITING_FOR = {
  slot: 'for its turn',
  votes: 'for its ledgers’ votes',
  hold: 'for another bundle, which holds something that it needs',
}

/** Follows it until it is no longer pending. */
export async function showBundle(panel, id) {
  const { network } = panel.model
  const framed = (status, ...body) => [make('h2', 'Bundle', status), make('code.quiet', id), ...body.flat()]
  const frame = (...contents) => panel.show(framed(...contents))
  const journey = (...stages) => [make('h3', 'Journey'), make('ol.journey', saved(network, id), ...stages)]

  let report = await call('sb_getStatus', { id })
  while (report.status === PENDING && panel.isCurrent()) {
    const why = WAITING_FOR[report.waitingFor] ?? `for ${report.waitingFor.ledger}, which does not answer`
    frame(pill('warn', 'pending'), journey(stage('Waiting', why, { tone: 'warn' })))
    report = await call('sb_waitForOutcome', { id, timeoutMs: WAIT_ROUND_MS })
  }

  const prospect = report.never ? ', and none ever can be.' : ' so far. One may still be on its way.'
  if (report.status === UNKNOWN) frame(pill('bad', 'unknown'), make('p', `No bundle with this id has been saved${prospect}`))
  if (report.status === PRUNED) frame(pill('warn', 'pruned'), make('p', 'It is older than the history that is kept.'))
  if (report.status === FAILED) frame(pill('bad', 'failed'), journey(failure(report)))
  if (report.status !== APPLIED) return

  // The outcome needs only the bundle's home. The receipt needs each of its ledgers' seals, so it comes later.
  const final = stage('Final', 'applied on all its ledgers')
  panel.known = framed(pill('good', 'applied'), journey(final))
  panel.show(panel.known)
  const receipt = await call('sb_getReceipt', { id })
  const headers = receipt.parts.map((part) => part.block.header)
  panel.select(receipt.parts.map((part) => part.block.hash))
  frame(
    pill('good', 'applied'),
    journey(landing(receipt.commit, headers, network.slotMs, final)),
    make('h3', 'Steps'),
    make('ol.rows', receipt.bundle.steps.map(step)),
    make('h3', 'Signed by'),
    [...new Set(receipt.bundle.steps.map(({ from }) => from))].map(accountLink),
  )
}

function stage(title, detail, { tone = 'good', time } = {}) {
  return make('li', { 'data-tone': tone }, make('b', title), time && make('time', time), make('p', detail))
}

function saved({ ledgers }, id) {
  const home = parseInt(id.slice(10, 14), 16)
  return stage('Saved', `in the log of ${home === LINKED ? 'its builder group' : ledgers[home]?.name}`)
}

function failure({ reason, step, ledger }) {
  const where = step ? `step ${step}, on ${ledger}. ` : ''
  return stage(`Failed: ${reason.replaceAll('_', ' ')}`, `${where}It is in no block, and cost nothing.`, {
    tone: 'bad',
  })
}

function landing(commit, headers, slotMs, final) {
  const slotStartMs = headers[0].slot * slotMs
  const inOrder = headers.toSorted((one, other) => one.sealedAtMs - other.sealedAtMs)
  const seals = inOrder.map(({ ledger, height, sealedAtMs }) => {
    const block = blockLink(ledger, height, `${ledger}, block ${number(height)}`)
    return stage('Sealed', block, { time: `+${number(sealedAtMs - slotStartMs)} ms` })
  })
  const time = preciseClock(slotStartMs)
  if (!commit) return [stage('Cut', 'run in the block’s own section', { time }), final, ...seals]
  const linked = stage('Linked', `by ${commit.link.group}, in link ${number(commit.link.number)}`, { time })
  const certified = stage('Certified', 'each of its ledgers voted for it')
  // With rounds, ledgers vote while their blocks are open, and seal them only when the slot ends.
  const hadRounds = inOrder[0].sealedAtMs >= slotStartMs + slotMs
  return hadRounds ? [linked, final, ...seals, certified] : [linked, ...seals, certified, final]
}

export function step({ ledger, action, amount, asset, from, to, data }) {
  if (action === 'reference' && data) return reference({ ledger, from, data })
  const details = data ? [to !== NOBODY && brief(to)] : [amount && number(amount), asset]
  const what = [action, ...details].filter(Boolean).join(' ')
  return make('li', { title: `signed by ${from}` }, make('span', what), make('span.quiet', ledger))
}

function reference({ ledger, from, data }) {
  const text = data.slice(2).replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16)))
  const link = make('a', { href: `#order/${encodeURIComponent(text)}` }, text)
  return make('li', { title: `signed by ${from}` }, make('span', 'order ', link, ` of ${brief(from)}`), make('span.quiet', ledger))
}
