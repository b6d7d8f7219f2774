// JSON-RPC, over one WebSocket to each server that is opened again when it is lost.

const PATIENCE_MS = 5000
const GATEWAY = { name: 'the gateway', url: new URL('.', location.href).href }

const connections = new Map()
let lastId = 0

function open({ name, url }) {
  const socket = new WebSocket(url.replace(/^http/, 'ws'))
  const waiting = new Map()
  const opened = new Promise((resolve) => (socket.onopen = resolve))
  socket.onmessage = ({ data }) => {
    const answer = JSON.parse(data)
    waiting.get(answer.id)?.(answer)
  }
  socket.onclose = () => waiting.forEach((end) => end({ error: { message: `${name} cannot be reached` } }))
  return { socket, waiting, opened }
}

/** Asks the gateway that served the page, or another `server`. An error that came from there has the API's `code`. */
export function call(method, params = {}, server = GATEWAY) {
  const last = connections.get(server.url)
  if (!last || last.socket.readyState >= WebSocket.CLOSING) connections.set(server.url, open(server))
  const { socket, waiting, opened } = connections.get(server.url)
  const id = ++lastId
  return new Promise((resolve, reject) => {
    const end = ({ result, error }) => {
      clearTimeout(deadline)
      waiting.delete(id)
      error ? reject(Object.assign(new Error(), error)) : resolve(result)
    }
    const deadline = setTimeout(end, PATIENCE_MS, { error: { message: `${server.name} does not answer` } })
    waiting.set(id, end)
    opened.then(() => waiting.has(id) && socket.send(JSON.stringify({ jsonrpc: '2.0', id, method, params })))
  })
}
