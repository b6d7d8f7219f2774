// JSON-RPC to the gateway that served the page, over one WebSocket that is opened again when it is lost.

const PATIENCE_MS = 5000

let connection
let lastId = 0

function open() {
  const socket = new WebSocket(new URL('.', location.href).href.replace(/^http/, 'ws'))
  const waiting = new Map()
  const opened = new Promise((resolve) => (socket.onopen = resolve))
  socket.onmessage = ({ data }) => {
    const answer = JSON.parse(data)
    waiting.get(answer.id)?.(answer)
  }
  socket.onclose = () => waiting.forEach((end) => end({ error: { message: 'the gateway cannot be reached' } }))
  return { socket, waiting, opened }
}

/** Fails with an error that has the API's `code`, if it came from the gateway. */
export function call(method, params = {}) {
  if (!connection || connection.socket.readyState >= WebSocket.CLOSING) connection = open()
  const { socket, waiting, opened } = connection
  const id = ++lastId
  return new Promise((resolve, reject) => {
    const end = ({ result, error }) => {
      clearTimeout(deadline)
      waiting.delete(id)
      error ? reject(Object.assign(new Error(), error)) : resolve(result)
    }
    const deadline = setTimeout(end, PATIENCE_MS, { error: { message: 'the gateway does not answer' } })
    waiting.set(id, end)
    opened.then(() => waiting.has(id) && socket.send(JSON.stringify({ jsonrpc: '2.0', id, method, params })))
  })
}
