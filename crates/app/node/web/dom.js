// Making elements, and writing numbers. Text always goes in as text, never as markup.

export const find = (selector) => document.querySelector(selector)

/** `make('p.quiet', { title }, 'text', child)`. The attributes may be left out, and so are false children. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split('.')
  const element = document.createElement(tag)
  element.classList.add(...classes)
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) element.setAttribute(name, value)
  }
  element.append(...children.flat().filter(Boolean))
  return element
}

/** Leaves unchanged text alone, so that neither a selection nor a screen reader is disturbed. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text
}

export const styleOf = (name) => getComputedStyle(document.documentElement).getPropertyValue(name)

export const number = (value) => Math.round(value).toLocaleString('en')
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`
export const duration = (ms) => (ms < 1000 ? `${number(ms)} ms` : `${(ms / 1000).toFixed(ms < 10_000 ? 2 : 0)} s`)
export const clock = (ms) => new Date(ms).toLocaleTimeString('en-GB')
export const preciseClock = (ms) => `${clock(ms)}.${String(Math.floor(ms % 1000)).padStart(3, '0')}`
export const brief = (hex) => `${hex.slice(0, 10)}…${hex.slice(-8)}`
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0)
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms))

export const bundleLink = (id) => make('a', { href: `#${id}` }, make('code', brief(id)))
export const accountLink = bundleLink
export const blockLink = (ledger, height, text) => make('a', { href: `#${ledger}/${height}` }, text)
export const pill = (tone, text) => make('span.pill', { 'data-tone': tone }, text)
