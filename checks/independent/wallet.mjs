// The SDK's side of answers.py. It reads the cases, and prints what a careful reader of sdk/README.md would conclude from each.
import { json } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { ApiError, Code, Status, connect } from '@superbuilder/sdk'
import { privateKeyToAccount } from 'viem/accounts'

const { cases, lifeS, patienceS } = await json(process.stdin)
const saved = (id) => ({ conclusion: 'saved', said: id })
const outcome = (report) => ({ conclusion: report.status === Status.applied ? 'applied' : 'no effect', said: report })
const failure = ({ code, message }) => ({ conclusion: code === Code.outcomeUnknown ? 'in doubt' : 'no effect', said: { code, message } })

/** After a send that may have been saved, the README offers these calls. An error from one of them tells nothing. */
async function afterwards(client, signed, ask) {
  await client.send(signed).catch(() => {})
  return ask(client.id(signed.bundle)).then(outcome, (error) => ({ conclusion: 'in doubt', said: error.message }))
}

const callers = {
  send: (client, signed) => client.send(signed).then(saved),
  sendAndWait: (client, signed) => client.sendAndWait(signed).then(outcome),
  call: (client, signed) => client.call('sb_sendBundle', { bundle: signed }).then(saved),
  'call with an array': async (client, signed) => {
    const [item] = await client.call('sb_sendBundles', { bundles: [signed] })
    return item.error ? failure(item.error) : saved(item.result)
  },
  'send, then wait': (client, signed) => afterwards(client, signed, (id) => client.wait(id)),
  'send, then cancel': (client, signed, payer) => afterwards(client, signed, (id) => client.cancel(id, payer)),
}

async function run({ caller, urls, key, steps }, number) {
  await sleep(number * 100)
  const client = await connect(urls, { patienceMs: patienceS * 1000 }).catch((error) => error)
  if (client instanceof ApiError) return { conclusion: 'no effect', said: client.message }
  const payer = privateKeyToAccount(key)
  const signed = await client.sign(client.build(steps, { lifetimeS: lifeS }), payer)
  return callers[caller](client, signed, payer).catch((error) => (error instanceof ApiError ? failure(error) : { conclusion: 'crashed', said: `${error}` }))
}

console.log(JSON.stringify(await Promise.all(cases.map(run))))
