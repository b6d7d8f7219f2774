# Reads of an open block

## The problem

With [rounds](rounds-in-the-model.md), an outcome is told while its blocks are open. Their headers come when the slot ends, and the link's certificates after its `End`.
Programs written for 0.3.0 ask for a block, a header or a receipt right after an outcome, and take *not found* for an answer. A ledger let such a call wait for 700 ms, which is less than a slot.
A single's receipt also moved from about 1.4 s after sending to about 2 s, which is promise 5's bound.

## Where a call waits

| option | why not, or why |
| --- | --- |
| Longer patience at the leader | A gateway's window holds 64 calls for receipts, and balances share it. So 64 buyers who each wanted a receipt would stop that gateway's reads of a ledger for up to a slot. |
| Say *in doubt* at once | The documents allow it, and both clients retry. But a program of plain JSON-RPC calls never met it on a healthy network, and would now meet it nearly every time. |
| The gateway waits for a pulse | It would need to know which block a receipt is in, and a builder's pulse does not say that a link has ended. |
| **The leader says how long is left of the slot, and the gateway asks again then** | Chosen. It is one answer, `Later`, for ledgers and builders alike. A waiting call holds no room in the window, and costs one more message. |

A call is put off three times at most, for a second each. After the slot's end the old patience covers the seal and `End`.

A call for a block still holds one of its address's eight turns for that ledger while it waits. So eight calls for the open block delay that address's calls for older blocks. Subscriptions and the indexer never ask before the seal.

## What keeps its meaning

- `sb_getHead` gives the sealed height. Naming the open block there would have made "outcome, head, scan up to it" go on working, but would have called a block sealed that is not. Making the call wait would have slowed every health check by half a second. So the open block is a new field, `open`, and only once it holds something.
- `asOf.sealed` is never true of an open block. `withParts` says that the read also shows landed parts. Between nodes the two flags share the byte that `sealed` had, so no message changed its form.
- A key that a waiting single names is in doubt until the own section is fixed. Otherwise `asOf` would claim a point that the value had not reached.

## The proof of a single's place

The first design had the ledger sign each own section at the cut, and keep the signature. But Ed25519 is deterministic, and the header has all six values, so the leader signs on demand, in the job that builds the Merkle path.
That needs no entry, no stored field and no new form of history. Singles of blocks from before format 11 get the proof too.

One run had two ledgers on three cores, and 43 transactions a second, all paying one account. Each applied one was followed at once by a call for its receipt and a read of that account, with no retries. None was in doubt or not found.

| from sending to, in ms | median | p99 |
| --- | --- | --- |
| a bundle's outcome | 30 | 84 |
| its receipt | 561 | 1,075 |
| a single's outcome | 494 | 988 |
| the proof of its place | 546 | 1,032 |
| its receipt | 1,520 | 1,994 |

## What the tests found

`eth_subscribe` followed the signed headers, and told of the Ethereum block with the same number. That block is made at the *cut*, so under rounds every head and log came a whole slot late, and a new subscription began with a block that was already there.
No reasoning had foreseen it. An end-to-end test heard the log of a deployment that it had made before subscribing. Now the seal of one block leads to the next Ethereum block, and forks are noticed by Ethereum's own parent hashes as well.

With 40 mints a second for one buyer, the medians and p99s in ms were these, in one run each. No read was in doubt, and none lacked an outcome that had been told.

| | rounds | without |
| --- | --- | --- |
| the outcome | 38, 69 | 544, 1,045 |
| then `eth_call` of the buyer's balance at `latest` | 6, 16 | 27, 62 |
| the same at `finalized` | 517, 988 | 962, 998 |
| a new head, after its cut | 56, 68 | 75, 123 |

0.3.0's SDK passed its own end-to-end tests of the SDK, the shop, the indexer and EVM ledgers against a network with rounds. Its `verify` command accepted receipts that its `receipt` command had fetched right after their outcomes.
