# Ethereum's JSON-RPC

Stock tools must work on a ledger that has no mempool and includes no reverts, at 20,000 sends a second.
[docs/reference/eth-api.md](../docs/reference/eth-api.md) says what they get. The figures here are CPU times and counts from release builds, on a
32-core machine that was busy with other work (load 20 to 40). The waits are only a rough guide.

## Who signs the wrapper

A raw transaction travels as a single of one step. The plan was that the gateway signs that with any key, and that the ledger's
engine recovers the transaction's own signature at the cut. Reading the path showed three faults:

- A forged transaction would be saved and logged before anyone looked at its signature, against promise S6.
- A ledger's deny list looks at a step's `from` and `to`, which would have meant nothing.
- Every replica would recover every sender, and again in each replay of its log.

| for each transaction | signatures made | recovered |
| --- | --- | --- |
| the gateway signs the wrapper | 1 | 4: the wrapper's on the leader, the transaction's on each of three replicas |
| **no signature on the wrapper, and the step names the true parties** | 0 | 2: on a gateway's worker, and in the leader's usual check |
| the same, but the leader fills in `from` | 0 | 1 |

We took the second. The third was not built: `from` is part of the id, which a gateway works out itself so as not to believe a
ledger about it. It would save 47 µs on threads that are not the bottleneck.

By itself, dropping the engine's recovery took the three replicas from 283, 278 and 281 µs of CPU for a transfer to 141, 134 and 138
(`bench/eth-methods.mjs`, alternately). A profile of the first had 45 to 52 µs in `libsecp256k1` on each replica's own thread, which
is all of the difference. The first row was never built, so what its signing and its fourth recovery cost was not measured.

A send takes 87 to 96 µs of a gateway. In a profile, 47 were the recovery, which is the floor with stock `libsecp256k1`. Another 17
were the rest of the workers' share, and 15 were on the gateway's one thread. So by CPU, one gateway has room for about 65,000 a
second, and 20,000 take under two cores.

## A wrapper's failure is not the transaction's

Each call makes a new wrapper, with a random salt. A salt made from the hash would let copies share one. But a status is final, so
a transaction that failed for lack of funds would get that answer again just after it was funded.

The nonce lets only one wrapper land, and the others fail. So after any failure the gateway asks the ledger whether the hash has
landed. If it cannot find out, it says *outcome unknown*, unless the wrapper reverted, which shows that the nonce was unused.
A send that succeeds costs no read.

A status has eight bytes, and no room for revert data. The gateway gets that from a call just after the cut. Keeping the cut's own
data in the leader's memory would be exact, but needs a bound, and would be lost in a failover. So the cut's reason stands, and
only the details come from the second run.

## Floods of calls

Ten connections each kept a batch of 100 calls open, while another from the same address sent, called and estimated.

| under endless loops | the other's `eth_call`s that failed | its slowest send, with receipt |
| --- | --- | --- |
| one queue at the leader | 5 of 8 | 1.4 s |
| a first try of 150 µs, then a slow queue | 0 of 11; the slowest took 0.6 s | 1.4 s |

The wrong guess was that the gateway's fair queue would be enough. Its window holds 248 calls, each loop takes 22 ms, and calls get a
quarter of the leader's time. So a call that had its turn at the gateway still timed out at the leader. Fairness by address there
would not help those who share a proxy with the flood. A first try needs no identity, and costs a long call 0.2 ms more.
**An honest call that needs longer still shares the flood's queue.** Of the loops themselves, 4% heard *out of fuel*, and the rest *unavailable*.

Under a flood of endless transactions, other sends took at most 1.05 s.

A contract also decides how long its answer is, so a window of cheap calls could have brought hundreds of megabytes. This was seen
by reading, and not measured before it was mended. A fixed cap would make some receipts unreadable. Instead an answer may have 1 KiB
for each unit of its query's cost, and the port repeats a read that is too long as a long read, of which an address has eight at a time.
With answers of 512 KiB the gateway peaked at 171 MB. Answers just under the bound are the worse case: 409 MB with 96 KiB.

## What each method costs

From `bench/eth-methods.mjs`, three runs. The waits include Node's `fetch`. The block has 4,000 transfers.

| method | one call, median ms | gateway, µs of CPU | three replicas, µs of CPU |
| --- | --- | --- | --- |
| `eth_sendRawTransaction`, one after another | 998 to 999 | 87 to 96 | 134 to 141 |
| `eth_chainId` | 1.1 to 1.5 | 8 to 11 | 0 |
| `eth_blockNumber`, whose calls share reads | 2.0 to 2.9 | 12 to 13 | 3 to 6 |
| `eth_getTransactionCount` | 2.2 to 2.6 | 21 to 27 | 15 to 19 |
| `eth_call` of `balanceOf` | 2.4 to 3.0 | 31 to 32 | 25 to 29 |
| `eth_estimateGas` of a transfer | 1.9 to 2.3 | 77 to 94 | 133 to 149 |
| `eth_getTransactionReceipt` | 2.1 to 2.8 | 44 to 55 | 57 to 81 |
| a block's hashes | 5 to 20 | 1,900 to 14,200 | 760 to 1,300 |
| a block in full | 46 to 67 | 26,000 to 38,000 | 5,700 to 8,400 |
| its receipts | 67 to 75 | 31,000 to 37,000 | 6,100 to 7,600 |
| its logs | 23 to 25 | 7,500 to 8,400 | 3,200 to 5,300 |

Each query is a message of its own, so a receipt costs ten times as much alone as with its block. Merging small queries, as reads
of keys are merged, was not tried.

## What the schemas found

`e2e/eth.test.mjs` checks each result that viem, ethers and Foundry get against the schemas of `ethereum/execution-apis`.
They allow no further fields in a receipt, where we had put the bundle's id, and no `size` in a header. No tool had minded the second.
