// Pay on one ledger and get a ticket on another, or do neither.  KEY=0x… node checkout.mjs
import { createClient, http, toHex, zeroAddress } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const { request } = createClient({ transport: http(process.env.GATEWAY ?? 'http://127.0.0.1:8545', { timeout: 40_000 }) })
const call = (method, ...params) => request({ method, params })
const buyer = privateKeyToAccount(process.env.KEY)

const { network, typedData } = await call('sb_getNetwork')
const { value: event } = await call('sb_getEvent', 'ticketing-0', 'cup-final')
const step = { from: buyer.address, to: zeroAddress, asset: '', price: 0, seat: 0, payment: 0, accepts: [] }
const bundle = {
  network: network.name,
  steps: [
    { ...step, ledger: 'payments-0', action: 'transfer', to: event.organizer, amount: event.price },
    { ...step, ledger: 'ticketing-0', action: 'buy-ticket', asset: 'cup-final', amount: 1, payment: 1 },
  ],
  expiresAt: Math.floor(Date.now() / 1000) + 60,
  salt: toHex(crypto.getRandomValues(new Uint8Array(8))),
}

const signature = await buyer.signTypedData({ ...typedData, primaryType: 'Bundle', message: bundle })
const signed = { bundle, signatures: [signature] }
try {
  console.log(await call('sb_sendAndWait', signed)) // status 200: on both ledgers; 400: on neither; 100: saved, ask again
} catch (error) {
  console.error(`${error.details}\nIt may still land, and running this again would buy twice. Give sb_sendAndWait this instead:`)
  console.error(JSON.stringify(signed))
  process.exitCode = 1
}
