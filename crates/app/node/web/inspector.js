// The side panel. The address says what it shows: `#0x…` is a bundle or an account, `#payments-0/42` a block,
// `#ticketing-0/cup-final` an event, and `#order/A-17` an order.

import { showBlock } from './block-view.js'
import { showBundle } from './bundle-view.js'
import { find, make, sleep } from './dom.js'
import { showAccount, showOrders, showSales } from './index-view.js'

const ASK_AGAIN_AFTER_MS = 500
/** The API's codes for *unavailable*, *in doubt* and *unknown home*, and the lack of one for no answer at all. */
const TRANSIENT = [2002, 2003, 2007, undefined]

export function startInspector(model, lanes) {
  let current
  const inspect = () => {
    const panel = (current = {
      model,
      /** What stays on show if the rest cannot be had. */
      known: [],
      isCurrent: () => current === panel,
      show: (...children) =>
        panel.isCurrent() && find('#inspector').replaceChildren(...children.flat().filter(Boolean)),
      select: (selection) => panel.isCurrent() && (lanes.selection = selection),
    })
    panel.select([])
    persist(panel, viewOf(model, location.hash.slice(1)))
  }
  addEventListener('hashchange', inspect)
  find('#search').onsubmit = (event) => {
    event.preventDefault()
    const query = event.target.query.value.trim()
    const [, reference] = query.match(/^order[\s/]\s*(.+)$/i) ?? []
    location.hash = reference ? `order/${encodeURIComponent(reference)}` : query.toLowerCase().replace(/[\s#/]+/, '/')
  }
  inspect()
}

function viewOf(model, query) {
  const [, reference] = query.match(/^order\/(.+)$/) ?? []
  if (reference) return (panel) => showOrders(panel, decodeURIComponent(reference))
  for (const { name, blocks } of model.ledgers) {
    const block = blocks.find(({ hash }) => hash === query)
    if (block) return (panel) => showBlock(panel, name, block.height)
  }
  if (/^0x[0-9a-f]{64}$/.test(query)) return (panel) => showBundle(panel, query)
  const [, ledger, height] = query.match(/^([a-z0-9._-]+)\/(\d+)$/) ?? []
  if (ledger) return (panel) => showBlock(panel, ledger, Number(height))
  if (/^0x[0-9a-f]{40}$/.test(query)) return (panel) => showAccount(panel, query)
  const [, seller, event] = query.match(/^([a-z0-9._-]+)\/(?:event\/)?([a-z0-9._-]+)$/) ?? []
  if (event) return (panel) => showSales(panel, seller, event)
  return (panel) => panel.show(query ? notice('Not understood', HOW_TO_ASK) : welcome())
}

async function persist(panel, view) {
  while (panel.isCurrent()) {
    try {
      return await view(panel)
    } catch (error) {
      const isTransient = TRANSIENT.includes(error.code)
      panel.show(panel.known, notice(isTransient ? 'No answer yet' : 'No answer', error.message))
      if (!isTransient) return
      await sleep(ASK_AGAIN_AFTER_MS)
    }
  }
}

const HOW_TO_ASK = "Search for a bundle's id, an address, a ledger and a height or event, “order” and a reference, or a recent block's hash."

const notice = (title, text) => [make('h2', title), make('p.quiet', text)]

const welcome = () => [
  make('h2', 'Reading the lanes'),
  make(
    'p.quiet',
    'Each lane is a ledger, which seals one block in each slot. The more a block holds, the taller it is.',
  ),
  make(
    'p.quiet',
    'A gold thread is a link. It ties together the blocks that hold the parts of one slot’s bundles, and each bundle lands on all its ledgers or on none.',
  ),
  make('p.quiet', 'A ledger that stalls delays only the bundles that touch it. The others carry on.'),
  make('p', `Click a block to look inside. ${HOW_TO_ASK}`),
]
