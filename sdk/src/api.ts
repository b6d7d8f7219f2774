// Made from docs/openrpc.json. To refresh: npm run generate --workspace sdk

/**
 * The name of a network, group, action or asset.
 */
export type Name = string
/**
 * An Ethereum address. One in mixed case must match its EIP-55 checksum.
 */
export type Address = `0x${string}`
/**
 * Any number of bytes.
 */
export type Data = `0x${string}`
/**
 * Random bytes that tell two otherwise equal bundles apart.
 */
export type Salt = `0x${string}`
/**
 * An EIP-712 signature: `r`, `s` and `v`.
 */
export type Signature = `0x${string}`
/**
 * The `x` and `y` of a signer's key, and the `y` of the point whose `x` is the signature's `r`.
 */
export type Hint = `0x${string}`
/**
 * A bundle's id, which depends on its body alone.
 */
export type BundleId = `0x${string}`
/**
 * What a pending bundle waits for.
 */
export type WaitingFor =
  | 'slot'
  | {
      ledger: Name
    }
  | 'votes'
  | 'hold'
/**
 * Why a bundle failed. Disks hold these by their order, so add new ones at the end.
 */
export type Reason =
  | 'expired'
  | 'held'
  | 'vetoed'
  | 'cancelled'
  | 'insufficient_funds'
  | 'sold_out'
  | 'seat_taken'
  | 'no_such_seat'
  | 'not_found'
  | 'already_exists'
  | 'not_owned'
  | 'not_issuer'
  | 'wrong_payee'
  | 'wrong_amount'
  | 'money_not_accepted'
  | 'overflow'
  | 'rule_broken'
  | 'not_authorised'
  | 'state_full'
  | 'overridden'
  | 'too_busy'
  | 'lost'
  | 'not_organizer'
  | 'sale_closed'
  | 'over_limit'
  | 'reverted'
  | 'reference_used'
  | 'too_many_references'
  | 'redeemed'
/**
 * Why a call, or one item of it, has no result. This is the `data` of the JSON-RPC error.
 */
export type ApiError =
  | ('outcome_unknown' | 'unavailable' | 'in_doubt' | 'pruned' | 'not_found' | 'unknown_home' | 'forked')
  | {
      refused: Refusal
    }
  | {
      over_limit: string
    }
  | {
      invalid_request: string
    }
/**
 * A bundle that was refused was not saved by that call. Steps count from 1.
 */
export type Refusal =
  | ('too_large' | 'wrong_network' | 'bad_signature' | 'expired' | 'lives_too_long' | 'denied')
  | {
      malformed: {
        detail: string
      }
    }
  | {
      unknown_ledger: {
        step: number
        ledger: Name
      }
    }
  | {
      invalid_step: {
        step: number
        detail: string
      }
    }
  | {
      amount_overflow: {
        step: number
      }
    }
  | {
      no_payment: {
        step: number
      }
    }
  | {
      payment_reused: {
        step: number
      }
    }
  | {
      overloaded: {
        retryAfterMs: number
      }
    }
  | {
      not_switched: {
        step: number
        format: number
      }
    }
  | {
      ledger_closed: {
        step: number
        ledger: Name
      }
    }
/**
 * A numbered seat.
 */
export type Seat =
  | {
      state: 'free'
    }
  | {
      state: 'reserved'
      /**
       * The only one who can get it.
       */
      account: Address
      /**
       * When that ends, in seconds since 1970.
       */
      until: number
    }
  | {
      state: 'sold'
      /**
       * Its owner.
       */
      account: Address
      /**
       * What its buyer paid, if the event recorded that.
       */
      paid?: number | null
      /**
       * What a refund must pay for it.
       */
      refundPrice: number
    }
  | {
      state: 'redeemed'
      /**
       * Its owner.
       */
      account: Address
    }
/**
 * Names an order, in 1 to 100 characters of ASCII without spaces. One that begins with `@LEDGER/` is kept by that
 * ledger, and any other by the network's first payments, loyalty, ticketing or marketplace ledger.
 */
export type Reference = string
/**
 * Bytes, written `0x…`.
 */
export type Hex = string
/**
 * The value of a raw key.
 */
export type Value = number | Hex
/**
 * Whether one ledger's chain holds a bundle's part. While the part is open there is no answer
 * but *in doubt*.
 */
export type PartStatus =
  | 'absent'
  | {
      included: {
        /**
         * The height of its block.
         */
        height: number
      }
    }
  | 'pruned'
/**
 * A BLAKE3 hash.
 */
export type Hash = `0x${string}`
/**
 * A group's Ed25519 signature.
 */
export type GroupSignature = `0x${string}`
/**
 * A [`Block`] in the nodes' binary encoding, written in base64.
 */
export type EncodedBlock = string
/**
 * What a builder group's log says of one bundle of a link.
 */
export type Decision = 'open' | 'committed' | 'void'
/**
 * A group's Ed25519 key.
 */
export type PublicKey = `0x${string}`
/**
 * How far a ledger has come in leaving.
 *
 * This interface was referenced by `Departures`'s JSON-Schema definition
 * via the `patternProperty` "^[a-z0-9._-]{0,23}$".
 */
export type Departure = 'closed' | 'left'

export interface Methods {
  /**
   * Saves a bundle and returns its id. From then on it cannot be lost, and it ends applied on all
   * its ledgers or failed on all. Sending it again is safe and gives the same id.
   */
  sb_sendBundle: {
    params: {
      /**
       * The bundle and its signatures.
       */
      bundle: {
        /**
         * What is signed.
         */
        bundle: Bundle
        /**
         * One for each of [`Bundle::signers`]. A `raw` step has its signature in its data, and none here.
         */
        signatures: Signature[]
        /**
         * None, or one for each signature. They make the check cheaper on nodes that have `client_hints`. A wrong one
         * changes no answer.
         */
        hints?: Hint[]
      }
    }
    result: BundleId
  }
  /**
   * Saves a bundle as `sb_sendBundle` does, with the same errors, and returns its status once it is no longer
   * pending. The status is 100 if the time is up first, if this gateway loses touch with the bundle's group,
   * or if it needs the room for other clients. The bundle is saved then: call `sb_waitForOutcome`, or this again.
   */
  sb_sendAndWait: {
    params: {
      /**
       * The bundle and its signatures.
       */
      bundle: {
        /**
         * What is signed.
         */
        bundle: Bundle
        /**
         * One for each of [`Bundle::signers`]. A `raw` step has its signature in its data, and none here.
         */
        signatures: Signature[]
        /**
         * None, or one for each signature. They make the check cheaper on nodes that have `client_hints`. A wrong one
         * changes no answer.
         */
        hints?: Hint[]
      }
      /**
       * How long to wait: 30,000 at most, which is the default. The call waits for the saving in any case.
       */
      timeoutMs?: number | null
    }
    result: Report
  }
  /**
   * Saves many bundles. Each gets its own id or error, in order, unless an overloaded gateway refuses the call.
   */
  sb_sendBundles: {
    params: {
      /**
       * The bundles and their signatures.
       *
       * Items: A signed bundle on its way in.
       */
      bundles: {
        /**
         * What is signed.
         */
        bundle: Bundle
        /**
         * One for each of [`Bundle::signers`]. A `raw` step has its signature in its data, and none here.
         */
        signatures: Signature[]
        /**
         * None, or one for each signature. They make the check cheaper on nodes that have `client_hints`. A wrong one
         * changes no answer.
         */
        hints?: Hint[]
      }[]
      /**
       * An outcome subscription of this connection, on which each saved bundle's outcome is to come.
       */
      notify?: number | null
    }
    /**
     * Items: The answer for one item of an array: `{"result": …}`, or `{"error": …}` as in JSON-RPC.
     */
    result: (
      | {
          result: BundleId
        }
      | {
          error: Error
        }
    )[]
  }
  /**
   * Runs a bundle on the present state of its ledgers, and neither saves it nor needs signatures.
   * It fails as `expired` if one of those ledgers has passed its expiry. It does not foresee `state_full`,
   * a ledger's policy, or a life that is too long.
   */
  sb_simulate: {
    params: {
      /**
       * The bundle.
       */
      bundle: Bundle
    }
    result: Simulation
  }
  /**
   * Fails a pending bundle as `cancelled`, unless it lands first. Returns its status afterwards:
   * only a final one says which happened. While the ledgers vote on it, or none of them has received it, it stays pending: call again.
   * The signature is looked at, and a stranger's refused, only while the bundle is pending.
   */
  sb_cancel: {
    params: {
      /**
       * The bundle's id, and one of its signers' signature of the typed data `Cancel`.
       */
      cancellation: Cancellation
    }
    result: Report
  }
  /**
   * A bundle's status, from the group that saves it.
   */
  sb_getStatus: {
    params: {
      /**
       * The bundle.
       */
      id: BundleId
    }
    result: Report
  }
  /**
   * Many bundles' statuses. Each gets its own status or error, in order.
   */
  sb_getStatuses: {
    params: {
      /**
       * The bundles.
       */
      ids: BundleId[]
    }
    /**
     * Items: The answer for one item of an array: `{"result": …}`, or `{"error": …}` as in JSON-RPC.
     */
    result: (
      | {
          result: Report
        }
      | {
          error: Error
        }
    )[]
  }
  /**
   * Returns a bundle's status once it is no longer pending, or else when the time is up. One that is not
   * saved is 0 at once: unless `never` is set, ask again.
   */
  sb_waitForOutcome: {
    params: {
      /**
       * The bundle.
       */
      id: BundleId
      /**
       * How long to wait: 30,000 at most, which is the default. The home gets 800 ms to answer in any case.
       */
      timeoutMs?: number | null
    }
    result: Report
  }
  /**
   * Adds bundles to an outcome subscription of this connection.
   */
  sb_watchOutcomes: {
    params: {
      /**
       * The subscription.
       */
      subscription: number
      /**
       * The bundles.
       */
      ids: BundleId[]
    }
    result: null
  }
  /**
   * An account's money or points. On an EVM ledger, its balance of the token that the genesis names as money, in the units of a step's `amount`.
   */
  sb_getBalance: {
    params: {
      /**
       * A payments, loyalty or EVM ledger.
       */
      ledger: Name
      /**
       * The account.
       */
      account: Address
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value: number
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * How many tickets of an event an account has.
   */
  sb_getTickets: {
    params: {
      /**
       * A ticketing ledger.
       */
      ledger: Name
      /**
       * The event.
       */
      event: Name
      /**
       * The account.
       */
      account: Address
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value: number
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * Who has a numbered seat, if anyone.
   */
  sb_getSeatOwner: {
    params: {
      /**
       * A ticketing ledger.
       */
      ledger: Name
      /**
       * The event.
       */
      event: Name
      /**
       * The seat, counting from 1.
       */
      seat: number
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value?: Address | null
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * Whether a numbered seat is free, reserved, sold or redeemed, if there is such a seat. For many seats, ask an indexer.
   */
  sb_getSeat: {
    params: {
      /**
       * A ticketing ledger.
       */
      ledger: Name
      /**
       * The event.
       */
      event: Name
      /**
       * The seat, counting from 1.
       */
      seat: number
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value?: Seat | null
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * An event's terms and the seats left, if there is such an event.
   */
  sb_getEvent: {
    params: {
      /**
       * A ticketing ledger.
       */
      ledger: Name
      /**
       * The event.
       */
      event: Name
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value?: Event | null
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * How many of an item an account owns, without those that it has listed.
   */
  sb_getItems: {
    params: {
      /**
       * A marketplace ledger.
       */
      ledger: Name
      /**
       * The item.
       */
      item: Name
      /**
       * The account.
       */
      account: Address
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value: number
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * A seller's listing of an item, if it has any listed.
   */
  sb_getListing: {
    params: {
      /**
       * A marketplace ledger.
       */
      ledger: Name
      /**
       * The item.
       */
      item: Name
      /**
       * The seller.
       */
      seller: Address
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value?: Listing | null
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * The id of the applied bundle in which an account has used an order's reference, while that is remembered: for a day
   * at least. A bundle that is pending or has failed does not count. `sb_getReceipt` shows what the bundle did.
   */
  sb_getReference: {
    params: {
      /**
       * The `from` of the reference's step.
       */
      account: Address
      /**
       * The reference, as text.
       */
      reference: Reference
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value?: BundleId | null
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * Whether an account may create events, items and programmes: it has a grant, or anyone has.
   */
  sb_mayCreate: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The account.
       */
      account: Address
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value: boolean
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * Raw keys of any kind of ledger, all read at one point.
   */
  sb_getValues: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The keys, of 24 bytes each.
       */
      keys: Hex[]
    }
    /**
     * Something read from a ledger's state.
     */
    result: {
      /**
       * What was read.
       */
      value: Value[]
      /**
       * The point in the chain at which it had exactly this value.
       */
      asOf: AsOf
    }
  }
  /**
   * Whether a ledger's chain holds a bundle's part. An open part is *in doubt*, never absent.
   */
  sb_getPart: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The bundle.
       */
      id: BundleId
    }
    result: PartStatus
  }
  /**
   * Where a ledger's chain ends. To read every block that holds an outcome so far, go up to `open` if that is given.
   */
  sb_getHead: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
    }
    result: Head
  }
  /**
   * Returns the height of a ledger's last sealed block, as this gateway has heard it, once that is at
   * least `height`, or else after a few seconds. It fails with 2002 once the gateway has heard no leader for 2 s.
   */
  sb_waitForHeight: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The height to wait for.
       */
      height: number
    }
    result: number
  }
  /**
   * The signed header of a sealed block, which need not be settled yet. For the block that is open, it waits for the seal.
   */
  sb_getHeader: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The height, counting from 1.
       */
      height: number
    }
    result: SignedHeader
  }
  /**
   * A sealed and settled block. For the block that is open, it waits for the end of the slot.
   */
  sb_getBlock: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The height, counting from 1.
       */
      height: number
    }
    result: Block
  }
  /**
   * The same block in the nodes' own encoding, which is a third of the size and far cheaper.
   */
  sb_getEncodedBlock: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The height, counting from 1.
       */
      height: number
    }
    result: EncodedBlock
  }
  /**
   * How much each of a ledger's last blocks holds, oldest first. Its leader remembers 128 at most, and
   * fewer after a restart. This is cheap however full the blocks are.
   */
  sb_getSummaries: {
    params: {
      /**
       * The ledger.
       */
      ledger: Name
      /**
       * The lowest height that is wanted.
       */
      fromHeight: number
    }
    result: BlockSummary[]
  }
  /**
   * A builder group's decisions on what it offered one ledger in one link. For a link of rounds, it waits for the end of the slot.
   */
  sb_getCertificate: {
    params: {
      /**
       * The builder group.
       */
      group: Name
      /**
       * The link's number, as in an applied bundle's status.
       */
      link: number
      /**
       * The ledger.
       */
      ledger: Name
    }
    result: Certificate
  }
  /**
   * The last certificate by which a ledger settled a link, without the votes. Two that decide one bundle in
   * different ways are proof against the builder group.
   */
  sb_getSettledCertificate: {
    params: {
      /**
       * The builder group.
       */
      group: Name
      /**
       * The height of the block that sealed its link.
       */
      height: number
      /**
       * The ledger, which is the one that answers.
       */
      ledger: Name
      /**
       * Asks instead for the instalment before the last. That is kept only if the last does not repeat it.
       */
      disowned?: boolean
    }
    result: Certificate
  }
  /**
   * The decisions by which a ledger has so far settled a link's rounds, also if that link has not ended. Two of one round
   * that decide one bundle in different ways are proof against the builder group. A link that was not made of rounds has none.
   */
  sb_getSettledRounds: {
    params: {
      /**
       * The builder group.
       */
      group: Name
      /**
       * The height of the block that took its link.
       */
      height: number
      /**
       * The ledger, which is the one that answers.
       */
      ledger: Name
    }
    result: RoundDecision[]
  }
  /**
   * Proof that an applied bundle is in a block of each of its ledgers, which can be checked offline. An outcome comes
   * before its blocks are sealed, so a call that follows it waits for the end of that slot.
   */
  sb_getReceipt: {
    params: {
      /**
       * The bundle.
       */
      id: BundleId
    }
    result: Receipt
  }
  /**
   * Proof of an applied single's place in its ledger's chain, which can be checked offline. Unlike a receipt, it does
   * not wait for the block to be sealed. It needs no builder group.
   */
  sb_getPlaceProof: {
    params: {
      /**
       * The single.
       */
      id: BundleId
    }
    result: PlaceProof
  }
  /**
   * The network's ledgers, builder groups and public keys, and the EIP-712 domain and types to sign with.
   */
  sb_getNetwork: {
    params: {}
    result: NetworkInfo
  }
  /**
   * Each group's leader and pulse, as this gateway last heard them.
   */
  sb_getHealth: {
    params: {}
    result: Health
  }
  /**
   * What has become of the bundles sent through this gateway since it started, and how long they waited.
   */
  sb_getTraffic: {
    params: {}
    result: Traffic
  }
  /**
   * The gateway's time in milliseconds since 1970. A result shows that it is neither frozen nor cut off:
   * while it hears no leader at all, the answer is *unavailable*.
   */
  sb_ping: {
    params: {}
    result: number
  }
}
/**
 * Steps that take effect together or not at all.
 */
export interface Bundle {
  /**
   * The only network on which it may land.
   */
  network: Name
  /**
   * The steps. Those on one ledger run in this order.
   */
  steps: Step[]
  /**
   * The last moment at which it may land, in seconds since 1970.
   */
  expiresAt: number
  /**
   * Makes it unique.
   */
  salt: Salt
}
/**
 * One action on one ledger. [`action`] says which fields each action uses.
 */
export interface Step {
  /**
   * Where it runs.
   */
  ledger: Name
  /**
   * What it does.
   */
  action: Name
  /**
   * Who acts, and must sign.
   */
  from: Address
  /**
   * The other party.
   */
  to?: Address & string
  /**
   * The event or item.
   */
  asset?: Name
  /**
   * How much, or how many.
   */
  amount?: number
  /**
   * The price of one.
   */
  price?: number
  /**
   * The first numbered seat, counting from 1.
   */
  seat?: number
  /**
   * The number, counting from 1, of the transfer in this bundle that pays for this step.
   */
  payment?: number
  /**
   * The money that a seller takes: ledgers (`payments-0`) or families of them (`payments`).
   */
  accepts?: Name[]
  /**
   * What a contract is called with, the words of an expected log, or the text of a reference. If any step has some, each step is signed with this field.
   */
  data?: Data
}
/**
 * A bundle and its status.
 */
export interface Report {
  /**
   * The bundle.
   */
  id: BundleId
  /**
   * As in EIP-5792: 100 pending, 200 applied on all its ledgers, 400 failed with no effect on any.
   * Outside its ranges, so that neither passes for a failure: 0 not saved so far, and 1 pruned,
   * which may have been any of them.
   */
  status: number
  /**
   * For 0: present, and true, once it never can be saved. Without it, a send that is still on its way may
   * yet save it.
   */
  never?: boolean | null
  /**
   * For 100: what it waits for.
   */
  waitingFor?: WaitingFor | null
  /**
   * For 200, of a single: the height of the block that holds it.
   */
  height?: number | null
  /**
   * For 200, of any other bundle: the number of its builder group's link. `sb_getPart` gives each part's height.
   */
  link?: number | null
  /**
   * For 400: why.
   */
  reason?: Reason | null
  /**
   * For 400: the step that could not run, counting from 1.
   */
  step?: number | null
  /**
   * For 400: that step's ledger.
   */
  ledger?: Name | null
}
/**
 * A JSON-RPC error.
 */
export interface Error {
  /**
   * Stable.
   */
  code: number
  /**
   * For people.
   */
  message: string
  /**
   * The same, typed.
   */
  data: ApiError
}
/**
 * What a bundle would do now.
 */
export interface Simulation {
  /**
   * Why it would fail, or nothing if it would succeed.
   */
  failure?: Failure | null
  /**
   * The point at which each of its ledgers was read.
   */
  asOf: {
    [k: string]: AsOf
  }
  /**
   * What the failing step would revert with, if it is on an EVM ledger.
   */
  revertData?: Data | null
  /**
   * Why it would fail, in words, if that is on an EVM ledger and no contract reverts.
   */
  cause?: string | null
  /**
   * For each EVM ledger on which only one such bundle could land in a round, or without rounds in a slot, the reasons.
   */
  notShared?: {
    /**
     * This interface was referenced by `undefined`'s JSON-Schema definition
     * via the `patternProperty` "^[a-z0-9._-]{0,23}$".
     */
    [k: string]: string[]
  }
}
/**
 * A final failure. Nothing of the bundle took effect.
 */
export interface Failure {
  /**
   * Why.
   */
  reason: Reason
  /**
   * The step that could not run, counting from 1. `None` if it expired, or was cancelled, overridden or lost.
   */
  step?: number | null
  /**
   * That step's ledger.
   */
  ledger?: Name | null
}
/**
 * The point in a ledger's chain at which a read was made.
 *
 * This interface was referenced by `undefined`'s JSON-Schema definition
 * via the `patternProperty` "^[a-z0-9._-]{0,23}$".
 */
export interface AsOf {
  /**
   * The newest block that had been cut, or 0.
   */
  height: number
  /**
   * Whether the read comes after that whole block. If not, it comes after the block's own section.
   */
  sealed: boolean
  /**
   * Present if that block is not sealed, and the read also comes after the parts that have landed in it so far.
   */
  withParts?: boolean
  /**
   * Present if the read also shows the singles that have run early, and will be in the next block.
   */
  withSingles?: boolean
}
/**
 * A signer's wish that a pending bundle should not land.
 */
export interface Cancellation {
  /**
   * The bundle.
   */
  id: BundleId
  /**
   * Any one of its signers' signature over [`eip712::cancel_digest`].
   */
  signature: Signature
}
/**
 * An event on a ticketing ledger.
 */
export interface Event {
  /**
   * Who is paid.
   */
  organizer: Address
  /**
   * The price of one seat.
   */
  price: number
  /**
   * The money that is taken: ledgers, or families of them.
   */
  accepts: Name[]
  /**
   * Whether buyers name their seats.
   */
  numbered: boolean
  /**
   * How many seats it has.
   */
  seats: number
  /**
   * How many are unsold.
   */
  seatsLeft: number
  /**
   * Whether its organizer has closed the sale.
   */
  closed: boolean
  /**
   * The most tickets that one account may hold, if there is a limit.
   */
  limit?: number | null
  /**
   * What a refund must pay for a seat whose price is not recorded: the highest price that the event has had.
   */
  refundPrice: number
  /**
   * Whether a seat that is sold now keeps its price, for a refund.
   */
  recordsPrices?: boolean
}
/**
 * One seller's offer of an item on a marketplace ledger.
 */
export interface Listing {
  /**
   * The price of one.
   */
  price: number
  /**
   * The money that is taken: ledgers, or families of them.
   */
  accepts: Name[]
  /**
   * How many are for sale.
   */
  itemsLeft: number
}
/**
 * The end of a ledger's chain.
 */
export interface Head {
  /**
   * The height of the newest sealed block, or 0. It may not be settled yet.
   */
  height: number
  /**
   * That block's slot.
   */
  slot: number
  /**
   * The height of the last block that is not sealed and already holds something: the next, or with early
   * singles the one after. Outcomes in it may have been told. A call for that block or its header waits for its seal.
   */
  open?: number | null
}
/**
 * A header with its ledger's signature.
 */
export interface SignedHeader {
  /**
   * The header.
   */
  header: Header
  /**
   * Its [`Header::hash`].
   */
  hash: Hash
  /**
   * The ledger's signature of `hash`.
   */
  signature: GroupSignature
}
/**
 * What a block's hash covers.
 */
export interface Header {
  /**
   * The network.
   */
  network: Name
  /**
   * The ledger.
   */
  ledger: Name
  /**
   * 1 for the first block, then one more for each.
   */
  height: number
  /**
   * The ledger's time at the cut, in slots since 1970. A ledger that is down skips slots, and after its
   * time has gone back a slot can come again.
   */
  slot: number
  /**
   * The ledger's time at the seal.
   */
  sealedAtMs: number
  /**
   * The hash of the block before, or zero.
   */
  parent: Hash
  /**
   * The root of the ids in the own section.
   */
  own: Hash
  /**
   * The links sealed in it, in order.
   */
  links: SealedLink[]
  /**
   * The root of the digests of the certificates settled since the parent.
   */
  settled: Hash
  /**
   * Covers every write to the state since the parent.
   */
  effects: Hash
}
/**
 * One builder group's link, as a block records it.
 */
export interface SealedLink {
  /**
   * The builder group.
   */
  group: Name
  /**
   * The number that it gave the link.
   */
  number: number
  /**
   * The root of the ids of the parts accepted from it, in the block's order.
   */
  accepted: Hash
}
/**
 * A sealed and wholly settled block. Replay `own`, then each of `linked`, in order.
 * An EVM ledger runs a part only when it is settled, so replay each part where that ledger's Ethereum blocks list it.
 */
export interface Block {
  /**
   * Its header, hash and signature.
   */
  seal: SignedHeader
  /**
   * The singles that succeeded, in the order in which they ran. After an override of the ledger, also the lost parts that it has restored.
   */
  own: CheckedBundle[]
  /**
   * One section for each of the header's links.
   */
  linked: LinkedSection[]
}
/**
 * A bundle that passed [`SignedBundle::check`], as logs and blocks hold it.
 */
export interface CheckedBundle {
  /**
   * Its id.
   */
  id: BundleId
  /**
   * Its body.
   */
  bundle: Bundle
  /**
   * Its signatures.
   */
  signatures: Signature[]
}
/**
 * What became of one link's parts in a block.
 */
export interface LinkedSection {
  /**
   * The builder group.
   */
  group: Name
  /**
   * The bundles whose parts are in the chain, in the block's order.
   */
  committed: CheckedBundle[]
  /**
   * Places that were reserved and never filled: each one's index among the accepted parts, and
   * its id. They are not in the chain, and are given only so that the header can be checked.
   */
  void: [number, BundleId][]
  /**
   * The ledger's time when the last of them was settled.
   */
  settledAtMs: number
}
/**
 * How much a sealed block holds. It is as small for a full block as for an empty one.
 */
export interface BlockSummary {
  /**
   * Its height.
   */
  height: number
  /**
   * Its slot.
   */
  slot: number
  /**
   * Its hash.
   */
  hash: Hash
  /**
   * How many singles its own section holds.
   */
  singles: number
  /**
   * One for each of its header's links.
   */
  links: LinkSummary[]
}
/**
 * What has so far become of the parts that a block accepted from one link.
 */
export interface LinkSummary {
  /**
   * The builder group.
   */
  group: Name
  /**
   * How many are not yet settled.
   */
  open: number
  /**
   * How many are void.
   */
  void: number
  /**
   * How many are in the chain.
   */
  committed: number
  /**
   * How many of those are their bundle's first part. Summed over ledgers, this counts each bundle once.
   */
  first: number
}
/**
 * A builder group's decisions on one ledger's candidate. A later instalment repeats the earlier.
 */
export interface Certificate {
  /**
   * The link, and the ledger's block.
   */
  link: LinkAt
  /**
   * The ledger that it is for.
   */
  ledger: Name
  /**
   * The candidate's parts in order, each with its decision.
   */
  parts: [BundleId, Decision][]
  /**
   * The votes of the other ledgers that those parts touch.
   */
  votes: PeerVote[]
  /**
   * The group's signature of [`Certificate::digest`].
   */
  signature: GroupSignature
}
/**
 * Names a link, and the block of one ledger that it was offered to. A group that has been restored from
 * old disks can repeat a number or a height, so all of it must match.
 */
export interface LinkAt {
  /**
   * The height of that block.
   */
  height: number
  /**
   * The slot, which is the same for every block that holds one of the link's parts.
   */
  slot: number
  /**
   * The builder group.
   */
  group: Name
  /**
   * The number that it gave the link. It means nothing to anyone else.
   */
  number: number
}
/**
 * Another ledger's vote, cut down to what the certificate's ledger shares with it.
 */
export interface PeerVote {
  /**
   * The other ledger.
   */
  voter: Name
  /**
   * The height of the block in which it sealed the link.
   */
  height: number
  /**
   * The shared bundles that it accepted, as rising indices into [`Certificate::parts`].
   */
  accepted: number[]
  /**
   * Leads from their [`Share`] to what the voter signed.
   */
  proof: Proof
  /**
   * The voter's signature.
   */
  signature: GroupSignature
}
/**
 * Shows that one leaf is in the list with a certain [`root`].
 */
export interface Proof {
  /**
   * The leaf's place, from 0.
   */
  index: number
  /**
   * The length of the list.
   */
  count: number
  /**
   * The other children of each node above the leaf, lowest first.
   */
  siblings: Hash[]
}
/**
 * A builder group's decision on one round, as a ledger has settled it.
 */
export interface RoundDecision {
  /**
   * The link that the round is of, and the ledger's block.
   */
  link: LinkAt
  /**
   * The round's index in that link.
   */
  round: number
  /**
   * The ledger that it is for.
   */
  ledger: Name
  /**
   * The round's parts as they were offered to that ledger, each with its decision.
   */
  parts: [BundleId, Decision][]
  /**
   * The group's signature, as of a certificate whose link has the round's number.
   */
  signature: GroupSignature
}
/**
 * Proof that every part of a bundle is in its ledger's chain.
 */
export interface Receipt {
  /**
   * The bundle.
   */
  bundle: Bundle
  /**
   * One for each of [`Bundle::ledgers`].
   */
  parts: PartProof[]
  /**
   * Absent for a single, which needs no builder.
   */
  commit?: CommitProof | null
}
/**
 * Shows that a bundle has its place in one ledger's block.
 */
export interface PartProof {
  /**
   * The block.
   */
  block: SignedHeader
  /**
   * Leads from the bundle's id to the root of its link's section, or of the own section for a single or a restored part.
   */
  proof: Proof
}
/**
 * Shows that a builder group committed a bundle, by its certificate for the bundle's first ledger, or for another if that part was restored.
 */
export interface CommitProof {
  /**
   * The link, and that ledger's block.
   */
  link: LinkAt
  /**
   * Leads from the bundle's id to the root of the certificate's committed ids.
   */
  proof: Proof
  /**
   * The root of its void ids.
   */
  void: Hash
  /**
   * The builder group's signature.
   */
  signature: GroupSignature
}
/**
 * Proof that a single has its place in its ledger's chain. It can be had before the block is sealed.
 */
export interface PlaceProof {
  /**
   * The single.
   */
  bundle: Bundle
  /**
   * The section that holds it.
   */
  section: OwnSection
  /**
   * Leads from the single's id to the section's root. Its `index` is the single's place in the block.
   */
  proof: Proof
  /**
   * The ledger's signature of the section.
   */
  signature: GroupSignature
}
/**
 * A block's own section, and where in the chain it stands. The block's header has the same fields, with the same values.
 */
export interface OwnSection {
  /**
   * The network.
   */
  network: Name
  /**
   * The ledger.
   */
  ledger: Name
  /**
   * The block's height.
   */
  height: number
  /**
   * The block's slot.
   */
  slot: number
  /**
   * The hash of the block before, or zero.
   */
  parent: Hash
  /**
   * The root of the ids in the section.
   */
  own: Hash
}
/**
 * The network, and how to sign for it.
 */
export interface NetworkInfo {
  /**
   * Its description. With `keyChanges`, that is all that is needed to check blocks and receipts.
   */
  network: Network
  /**
   * Present once the key of a group has changed.
   */
  keyChanges?: KeyChanges
  /**
   * Present once a ledger is closed or has left.
   */
  departures?: Departures
  /**
   * The EIP-712 `domain` and `types`. The primary type is `Bundle`, or `Cancel`.
   */
  typedData: {
    [k: string]: unknown
  }
  /**
   * Present once the network has been restored: how many of its first ledgers have never had another place. A single's
   * id holds that place, so on a later ledger an id that was computed before the restore may be wrong.
   */
  fixedPlaces?: number | null
}
/**
 * A network. Ledgers and builder groups are only ever added, at the end of their lists.
 */
export interface Network {
  /**
   * Its name, which every bundle signs. No two networks may share one.
   */
  name: Name
  /**
   * Rises with each change to this description.
   */
  revision: number
  /**
   * The time between blocks. It never changes.
   */
  slotMs: number
  /**
   * Every timeout leaves room for at least this one-way delay. Nodes measure the real one, so it is usually 0.
   */
  delayMs: number
  /**
   * How far ahead a bundle's expiry may lie: 600 at most.
   */
  maxLifetimeS: number
  /**
   * For how long blocks, certificates and statuses are kept. `None`: for ever.
   */
  retentionS?: number | null
  /**
   * The ledgers.
   */
  ledgers: LedgerInfo[]
  /**
   * The builder groups.
   */
  builders: BuilderInfo[]
  /**
   * The numbers of the gateways.
   */
  gateways: number[]
}
/**
 * One ledger.
 */
export interface LedgerInfo {
  /**
   * Its name, such as `payments-0`.
   */
  name: Name
  /**
   * Which rules it runs, such as `payments`.
   */
  kind: Name
  /**
   * Its first key, which checks its blocks and votes unless `keyChanges` names a later one.
   */
  key: PublicKey
  /**
   * The numbers of its replicas.
   */
  members: number[]
}
/**
 * One builder group.
 */
export interface BuilderInfo {
  /**
   * Its name, such as `builder-0`.
   */
  name: Name
  /**
   * Its first key, which checks its certificates unless `keyChanges` names a later one.
   */
  key: PublicKey
  /**
   * The numbers of its replicas.
   */
  members: number[]
  /**
   * It takes its share of the bundles that expire at or after this second. For a group added
   * later this lies beyond the expiry of any bundle yet saved, so that no id changes its group.
   */
  fromExpiryS: number
}
/**
 * For each group whose key has changed, the changes in order. Its first key stays in the network's list, as its id.
 */
export interface KeyChanges {
  /**
   * This interface was referenced by `KeyChanges`'s JSON-Schema definition
   * via the `patternProperty` "^[a-z0-9._-]{0,23}$".
   */
  [k: string]: KeyChange[]
}
/**
 * A group's change from one key to the next.
 */
export interface KeyChange {
  /**
   * The revision of the network that has announced it.
   */
  announcedIn: number
  /**
   * The new key.
   */
  key: PublicKey
  /**
   * Whether the group has been told to sign with it.
   */
  isUsed: boolean
  /**
   * Once the key before it is retired, how far that one is still good.
   */
  oldKeyUpTo?: Reach | null
}
/**
 * How far a group had come when it stopped signing with a key.
 */
export interface Reach {
  /**
   * The last block.
   */
  height: number
  /**
   * The number of each builder group's last link.
   */
  links: {
    /**
     * This interface was referenced by `undefined`'s JSON-Schema definition
     * via the `patternProperty` "^[a-z0-9._-]{0,23}$".
     */
    [k: string]: number
  }
  /**
   * The latest expiry of any bundle by then. A receipt for a later one is forged, whatever height it names.
   */
  expiryS: number
  /**
   * The generation of its log.
   */
  generation: number
  /**
   * The last entry of that generation.
   */
  index: number
}
/**
 * The ledgers that are closed or have left.
 */
export interface Departures {
  [k: string]: Departure
}
/**
 * The network as one gateway sees it. It is for people to look at, and promises nothing.
 */
export interface Health {
  /**
   * The gateway's number.
   */
  gateway: number
  /**
   * The revision of the network that it runs on. If a group's pulse has a later one, it has missed a change.
   */
  revision: number
  /**
   * Its time since 1970.
   */
  timeMs: number
  /**
   * The ledgers, then the builder groups.
   */
  groups: GroupHealth[]
}
/**
 * One ledger or builder group.
 */
export interface GroupHealth {
  /**
   * Its name.
   */
  name: Name
  /**
   * The number of the replica that leads it, unless none has been heard of late.
   */
  leader?: number | null
  /**
   * For how long no leader that hears its group has answered.
   */
  silentMs: number
  /**
   * What its leader last said, however long ago.
   */
  pulse?: Pulse | null
}
/**
 * How a group is doing, by its leader's committed state.
 */
export interface Pulse {
  /**
   * The slot of a ledger's last sealed block, or of a builder group's last link.
   */
  slot: number
  /**
   * The height of a ledger's last sealed block.
   */
  height: number
  /**
   * Bundles that are saved and not yet final.
   */
  pending: number
  /**
   * The links with open parts, oldest first. A builder group names its link as one of the ledgers does.
   */
  open: LinkAt[]
  /**
   * The revision of the network that the group has committed.
   */
  revision: number
  /**
   * The group's time.
   */
  timeMs: number
  /**
   * The replicas in good standing that the leader hears from, itself included.
   */
  healthy: number[]
}
/**
 * One gateway's counts of bundles. They only rise, so the difference of two tells of the time between.
 */
export interface Traffic {
  /**
   * How many it refused, for any reason. Those in calls that it refused unread are not counted.
   */
  refused: number
  /**
   * How many it saw applied.
   */
  applied: number
  /**
   * How many it saw fail.
   */
  failed: number
  /**
   * From a bundle's arrival to its outcome's: each wait, rounded up by 3% at most, and how many had it.
   */
  waitsMs: [number, number][]
}
