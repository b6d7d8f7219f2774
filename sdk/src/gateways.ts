// One call, through whichever gateway answers. Gateways hold no state and every call is safe to repeat.

import { ApiError, Code } from './errors.js'

/** A frozen gateway looks like a slow one, so after this long the next one is asked as well. */
const ASK_ANOTHER_AFTER_MS = 500
/** The pause after an attempt that failed. */
const RETRY_AFTER_MS = 50

/** How a call ended. With `unsure`, some attempt at it may have taken effect unseen. */
export type Ending<T> = { result: T } | { error: ApiError; unsure: boolean }

/** What a gateway said, if anything. */
type Answer<T> = { result: T } | { error: ApiError } | undefined

export class Gateways {
  /** The gateway that last gave an answer comes first. */
  #urls: string[]
  #patienceMs: number

  constructor(urls: string[], patienceMs: number) {
    if (urls.length === 0) throw new Error('a client needs a gateway')
    this.#urls = [...urls]
    this.#patienceMs = patienceMs
  }

  /** Asks the gateways in turn, each at most once at a time, until one gives a lasting answer. */
  persist<T>(method: string, params: object): Promise<Ending<T>> {
    const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method, params })
    const idle = [...this.#urls]
    const over = new AbortController()
    let error = new ApiError(Code.unavailable, 'no gateway answered in time')
    let [underWay, unsure] = [0, false]
    let nextAttempt: ReturnType<typeof setTimeout>

    return new Promise((resolve) => {
      const end = (answer: { result: T } | { error: ApiError }) => {
        clearTimeout(nextAttempt)
        clearTimeout(deadline)
        over.abort()
        resolve('error' in answer ? { ...answer, unsure: unsure || underWay > 0 } : answer)
      }
      const attemptAfter = (pauseMs: number) => {
        clearTimeout(nextAttempt)
        nextAttempt = setTimeout(attempt, pauseMs)
      }
      const attempt = async () => {
        const url = idle.shift()
        if (url === undefined) return
        attemptAfter(ASK_ANOTHER_AFTER_MS)
        underWay += 1
        const answer = await post<T>(url, body, over.signal)
        underWay -= 1
        if (over.signal.aborted) return
        if (answer && ('result' in answer || !answer.error.isTransient)) {
          this.#urls = [url, ...this.#urls.filter((other) => other !== url)]
          return end(answer)
        }
        // `fetch` does not say whether a request that got no answer was ever sent.
        unsure ||= !answer || answer.error.code === Code.outcomeUnknown
        error = answer?.error ?? error
        idle.push(url)
        attemptAfter(answer?.error.retryAfterMs ?? RETRY_AFTER_MS)
      }
      const deadline = setTimeout(() => end({ error }), this.#patienceMs)
      void attempt()
    })
  }
}

async function post<T>(url: string, body: string, signal: AbortSignal): Promise<Answer<T>> {
  try {
    const response = await fetch(url, { method: 'POST', headers: { 'content-type': 'application/json' }, body, signal })
    const answer = await response.json()
    if ('result' in answer) return { result: answer.result }
    const { code, message, data } = answer.error
    return typeof code === 'number' ? { error: new ApiError(code, message, data) } : undefined
  } catch {
    return undefined
  }
}
