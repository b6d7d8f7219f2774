// The buttons of a local network. They post to `superbuilder up`, never to a gateway.

import { find, make } from './dom.js'

const settings = async () => (await fetch('settings.json')).json()

/** The URL of the indexer that `superbuilder up` has started, if there is one. */
export async function findIndexer() {
  const { controlsPort } = await settings()
  return controlsPort && (await post(`http://127.0.0.1:${controlsPort}/indexer`)).url
}

export async function startControls(model) {
  const { controlsPort } = await settings()
  // Inside another site's frame, a click could be stolen.
  if (!controlsPort || window.top !== window) return

  const ledgers = find('#controls select')
  ledgers.append(...model.ledgers.map(({ name }) => make('option', name)))
  for (const button of document.querySelectorAll('#controls button')) {
    const { path, ledger } = button.dataset
    if (ledger && !model.ledgers.some(({ name }) => name === ledger)) button.remove()
    button.onclick = () =>
      press(button, `http://127.0.0.1:${controlsPort}/${path === 'freeze' ? `freeze/${ledgers.value}` : path}`)
  }
  find('#controls').hidden = false
}

async function press(button, url) {
  button.disabled = true
  const { message, id, forMs } = await post(url)
  find('#controls p').textContent = `${message}.`
  if (id) location.hash = id
  if (forMs) await countDown(button, forMs)
  button.disabled = false
}

async function post(url) {
  try {
    return await (await fetch(url, { method: 'POST' })).json()
  } catch {
    return { message: '`superbuilder up` does not answer. If it was restarted, reload this page' }
  }
}

async function countDown(button, forMs) {
  const left = button.appendChild(make('span.left'))
  await left.animate({ transform: ['scaleX(1)', 'scaleX(0)'] }, forMs).finished
  left.remove()
}
