// A ticket shop's server. It has the organizer's key, and signs each cart and each sale.
// A `fan` here is a viem account. In a real shop the fan's wallet signs, and the two signatures are combined.

export const [MONEY, TICKETS] = ['payments-0', 'ticketing-0']

export class Shop {
  constructor(client, organizer, event) {
    Object.assign(this, { client, organizer, event })
  }

  /** With the sale closed, nobody buys past the shop. */
  open(seats, price) {
    const create = this.#step('create-numbered-event', { amount: seats, price, accepts: ['payments'] })
    return this.#send([create, this.#step('close-sale'), this.#step('record-prices')])
  }

  setPrice(price) {
    return this.#send([this.#step('set-price', { price })])
  }

  /** The seat comes back by itself when the bundle expires, which is at `until`. */
  async putInCart(fan, seat, lifetimeS) {
    const reserve = this.#step('reserve-seats', { to: fan.address, seat, amount: 1 })
    const bundle = this.client.build([reserve], { lifetimeS })
    return { ...(await this.client.sendAndWait(await this.client.sign(bundle, this.organizer))), until: bundle.expiresAt }
  }

  /** A `voucher` is the organizer's reference, so only one fan can use it. */
  checkOut(fan, seat, price, voucher) {
    const sale = this.#step('sell-ticket', { to: fan.address, seat, amount: 1, price, payment: 2 })
    return this.#send([sale, transfer(fan, this.organizer, price)], fan, { reference: voucher })
  }

  /** Pays back what the seat has cost. The fan need not sign. */
  async refund(fan, seat) {
    const { refundPrice } = await this.client.seat(TICKETS, this.event, seat)
    const refund = this.#step('refund-ticket', { to: fan.address, seat, amount: 1, payment: 2 })
    return this.#send([refund, transfer(this.organizer, fan, refundPrice)])
  }

  /** Pays back a sum that both have signed. */
  takeBack(fan, seat, price) {
    const given = this.#step('return-ticket', { from: fan.address, seat, amount: 1, price, payment: 2 })
    return this.#send([given, transfer(this.organizer, fan, price)], fan)
  }

  /** The door builds a new bundle for each visitor. One that the visitor brings may have opened another door already. */
  async admit(fan, seat) {
    const bundle = this.client.build([this.#step('redeem-ticket', { from: fan.address, seat, amount: 1 })])
    return this.client.sendAndWait(await this.client.sign(bundle, fan))
  }

  #step(action, fields) {
    return { ledger: TICKETS, action, from: this.organizer.address, asset: this.event, ...fields }
  }

  async #send(steps, fan, options) {
    const signers = fan ? [this.organizer, fan] : [this.organizer]
    return this.client.sendAndWait(await this.client.sign(this.client.build(steps, options), ...signers))
  }
}

/** The back office's books. A real one stores them and the cursor in one transaction of its database. */
export class Books {
  cursor = null
  /** The ids of the bundles that are booked. */
  ids = []
  #sums = new Map()

  /** Books the feed up to the bundle `lastId`. */
  async catchUp(indexer, query, lastId) {
    for await (const { id, cursor, changes } of indexer.follow({ ...query, after: this.cursor })) {
      for (const { account, kind, change } of changes) this.#sums.set(`${account} ${kind}`, this.sum(account, kind) + change)
      this.cursor = cursor
      this.ids.push(id)
      if (id === lastId) return
    }
  }

  sum(account, kind) {
    return this.#sums.get(`${account.toLowerCase()} ${kind}`) ?? 0
  }
}

export function transfer(from, to, amount) {
  return { ledger: MONEY, action: 'transfer', from: from.address, to: to.address, amount }
}
