// A block: its header at once, and its contents if they are few or are asked for.

import { blockLink, brief, bundleLink, make, number, pill, preciseClock, sum } from './dom.js'
import { partsOf } from './model.js'
import { call } from './rpc.js'

/** A block that may hold more is fetched only when asked for: a full one is tens of megabytes. */
const MAX_UNASKED = 500
const MAX_LISTED = 40

export async function showBlock(panel, ledger, height) {
  const { header, hash } = await call('sb_getHeader', { ledger, height })
  const summary = (await call('sb_getSummaries', { ledger, fromHeight: height })).find((it) => it.hash === hash)
  panel.select([hash])
  const frame = (counts, ...body) => {
    const status = counts && (counts.open ? pill('warn', 'open') : pill('good', 'settled'))
    panel.show(
      make('h2', `${ledger}, block ${number(height)}`, status),
      make('code.quiet', hash),
      facts(header, counts),
      ...body,
    )
  }
  const counts = summary && countsOfSummary(summary)
  const load = async () => {
    frame(counts, make('p.quiet', 'Fetching…'))
    try {
      const block = await call('sb_getBlock', { ledger, height })
      frame(
        countsOfBlock(block),
        list(
          'Parts of bundles',
          block.linked.flatMap((it) => it.committed),
        ),
        list('Singles', block.own),
      )
    } catch (error) {
      frame(counts, make('p.quiet', error.message), button)
    }
  }
  const button = Object.assign(make('button', 'Fetch its contents'), { onclick: load })
  summary && summary.singles + partsOf(summary) <= MAX_UNASKED ? await load() : frame(counts, button)
}

function countsOfSummary({ singles, links }) {
  const total = (key) => sum(links, (link) => link[key])
  return { singles, committed: total('committed'), void: total('void'), open: total('open') }
}

function countsOfBlock({ own, linked }) {
  const total = (key) => sum(linked, (section) => section[key].length)
  return { singles: own.length, committed: total('committed'), void: total('void'), open: 0 }
}

function facts({ ledger, height, slot, sealedAtMs, parent, links }, counts) {
  const rows = [
    ['Slot', String(slot)],
    ['Sealed', preciseClock(sealedAtMs)],
    ['Parent', height > 1 && blockLink(ledger, height - 1, make('code', brief(parent)))],
    ['Links', links.map((link) => `${link.group}, link ${number(link.number)}`).join('; ') || 'none'],
    ['Singles', counts && number(counts.singles)],
    ['Parts committed', counts && number(counts.committed)],
    ['Parts void', counts?.void && number(counts.void)],
    ['Parts open', counts?.open && number(counts.open)],
  ]
  return make(
    'dl',
    rows.flatMap(([name, value]) => (value ? [make('dt', name), make('dd', value)] : [])),
  )
}

function list(title, bundles) {
  if (bundles.length === 0) return []
  const row = ({ id, bundle }) => make('li', bundleLink(id), make('span.quiet', bundle.steps.at(-1).action))
  const rest = bundles.length > MAX_LISTED && make('li.quiet', `and ${number(bundles.length - MAX_LISTED)} more`)
  return [make('h3', title), make('ul.rows', bundles.slice(0, MAX_LISTED).map(row), rest)]
}
