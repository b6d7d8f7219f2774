# The SDK's idea of the network went stale

**Found by** an independent test of the clients and the indexer.

| how it showed | fix |
| --- | --- |
| A restore lost two added ledgers, which were added again in the other order. `client.id` of a single then named the wrong ledger, and `wait` said `never` of a payment that had landed. | Before `never` of a single is passed on, the network is read again, and the other ledgers are asked for the same digest. The id that a send returns is compared with the client's own. |
| After `add-builder-group`, `home` sent half the bundles to another group. | The network is read again every minute, and every 10 s while there are calls. |
| `blocks` of a ledger that a restore had lost threw -32602. | It throws `forked` if every URL answers and none has the ledger. Otherwise it waits. |
| Behind a proxy, a gateway that had missed a ledger ended `blocks`, and got half the payments refused. | An unknown ledger is asked for 16 more times. |
| `wait`, `cancel` and `outcomes` threw on a passing 2006. | It counts as no news. |

**Cause.** `sb_getNetwork` was read again only for an unknown name, and a lower revision was never taken. But a restore takes the revision back, and a ledger's place is not fixed.
A lower revision is now taken if no gateway has a higher one.

The Rust client keeps no network, but its caller does. So its `wait` asks the other ledgers too. It, and `superbuilder send`, ask for an unknown ledger on 12 new connections.

**Cost.** `never` of a single takes two more calls, and a few seconds more while another ledger is down. A mistyped ledger costs up to some dozens of calls.

**A client that never saw the old network** (known issue 121) still said `never` while the single's real ledger was down: one dead ledger must not hold back every other's `never`.
But only a ledger that was added to a restored network can have moved. `sb_getNetwork` now tells which those may be, as `fixedPlaces`, and both clients wait for just those. The network file notes a restore from format 10.

**Tests.** `e2e/sdk-outages.test.mjs` and `crates/core/client/tests/outages.rs`.
