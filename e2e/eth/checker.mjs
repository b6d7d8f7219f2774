// Stands between stock tools and a gateway, and checks every result against Ethereum's own schemas.

import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import Ajv from 'ajv'
import { until } from '../network.mjs'

const { results, components } = JSON.parse(readFileSync(new URL('execution-apis.json', import.meta.url), 'utf8'))
const ajv = new Ajv({ strict: false })
const schemas = new Map(Object.entries(results).map(([name, it]) => [name, ajv.compile({ ...it, components })]))

export async function post(url, message) {
  const options = { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(message) }
  return (await fetch(url, options)).json()
}

/** Whether a slow machine may be the cause. No contract here reverts without data, and no transaction is held. */
export function isPassing({ code, message, data }) {
  const lacksDetails = (code === 3 && data === '0x') || (data?.reason === 'held' && !message.includes('too high'))
  return [2001, 2003, 4, -32002, -32005].includes(code) || ['too_busy', 'expired'].includes(data?.reason) || lacksDetails
}

/** Repeats a message while it meets passing trouble, as docs/reference/eth-api.md tells clients to. */
export function postPatiently(url, message) {
  return until('a call is answered', async () => {
    const answer = await post(url, message)
    return ![answer].flat().some(({ error }) => error && isPassing(error)) && answer
  })
}

export async function startChecker(gateway) {
  const [unchecked, breaches] = [new Set(schemas.keys()), []]
  const check = (method, result) => {
    const fits = schemas.get(method)
    // An empty list fits both alternatives of this schema, of which it wants exactly one.
    if (!fits || result === undefined || (method === 'eth_getLogs' && result.length === 0)) return
    if (result !== null) unchecked.delete(method)
    if (!fits(result)) breaches.push(`${method}: ${ajv.errorsText(fits.errors)}: ${JSON.stringify(result)}`)
  }
  const server = createServer(async (request, response) => {
    try {
      const message = await json(request)
      const answer = await postPatiently(gateway + request.url, message)
      for (const [place, { result }] of [answer].flat().entries()) check([message].flat()[place].method, result)
      // A connection that is kept could time out just as a tool sends on it.
      response.writeHead(200, { 'content-type': 'application/json', connection: 'close' }).end(JSON.stringify(answer))
    } catch (error) {
      response.writeHead(502).end(String(error))
    }
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')
  return { url: `http://127.0.0.1:${server.address().port}`, check, unchecked, breaches, stop: () => server.close() }
}
