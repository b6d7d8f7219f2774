# Raw transactions that came back, and buyers who were taken for a flood

## Refusals after an EVM ledger woke

`evm-checkout` refused healthy singles in two runs of five, and [three guesses](../runs/evm-under-load.md) were untested. So the gateways were made to count, for each half second,
how their raw sendings ended. This is one pause of 3 s under 8,000 transfers a second, on 32 idle cores:

| seconds after waking | came | what became of them |
| --- | --- | --- |
| 0 | 26,461 | The backlog fills the block, and 8,924 are refused. |
| 0.5 | 17,189 | **Both gateways take the ledger for lost.** 28,183 calls end with no outcome. |
| 1 | 36,118 | Those come back, and fill the next block. 28,954 are refused. |
| 1.5 | 22,776 | 16,766 copies fail, since their transactions had landed. 7,276 questions whether they had find the queue of reads full. |
| 2.5, 3.5, 4.5 | | Those come back again: 18,594, 11,202 and 7,033 copies. |

All replicas run a full block's cut at once, and are silent for about as long as a gateway waits before it gives a group up. In the good runs the cut was just short enough.
Neither the driver's retries nor the gateway's window began it.

- A gateway now allows an EVM ledger 40 µs of silence more for each single that it has waiting, and 1 s at most. A gateway that really is cut off says so that much later.
- The questions about failed copies wait for room among the reads, for up to 2 s. So a copy is answered once, and others' reads of receipts keep their room.

These are shortened runs of `evm-checkout`, with two pauses in 26 s. The runs before and after were on different machines of one kind, and not in turn. The two changes were not measured apart, though each has a test that fails without it.

| | before, six runs | after, three runs |
| --- | --- | --- |
| healthy singles refused | 28,911; 6,288; 0; 0; 2,319; 9,181 | 0; 0; 0 |
| their longest wait | 1.1 to 8.1 s | 1.2 s |
| any transfer's longest wait | 6.4 to 15.0 s | 5.4 to 6.7 s |
| transfers refused in all | 12,473 to 47,087 | 19,973 to 20,225 |
| reads of receipts that failed | 452 to 2,647 | 181 to 2,090 |

So more are refused at the moment of waking than in the best runs before. Gateways also still took the ledger for lost in two of the six recoveries, later and with no lasting effect.

Refusing a used nonce before it is saved would also keep copies out of the block. That needs a new refusal in the API, and was not built.

## Reads of receipts that failed

A gateway that takes a ledger for lost failed every read of it at once, and the table above shows it doing so again just after the waking.
A read of a receipt now waits for a leader (`read_patiently` in `rpc/eth_calls.rs`), which was added for stock tools' payments.

To check that, a ledger was frozen three times for 3 s, each followed by a silence of 0.8 s like a long cut's. Of 200 reads spread over 20 s, 112 failed with -32002 on 0.2.0, and none since.
"a receipt that is asked for while its ledger is frozen comes as it wakes" in `e2e/eth.test.mjs` fails on 0.2.0 too. The full `evm-checkout` was not run again.
On three cores, at 2,000 and 5,000 transfers a second, the driver's own reads failed on neither build.

The refusals remain (known issue 44). On those three cores most came from the gateways' rule of delay, and not from a full block: up to half of all transfers, and the longest wait was 20 s.
`a_ledger_that_wakes_takes_all_that_it_has_missed` is an expected failure.

## Many open nonces

A full block refuses some nonces. Their successors are saved, wait for them in vain, and fail as `held`, which counts as waste. Sent again, they take the next block's room.
While blocks are crowded, a leader now gives a quarter of each at most to nonces whose predecessors it lacks (`leader/nonces.rs`). It costs nothing otherwise.

**That was not enough.** It ends the stall in the simulator's story. But on real processes, 240,000 transfers of 1,000 senders with 40 open each had not landed after 32 s, in two runs with it and one without.
With 20 each they run at 19,581 a second, as before. [Three more causes were found later](many-open-nonces.md).

## A contract that has sold out

A gateway sees `reverted` both for an endless loop and for a seat that is gone. It now counts a revert as useful if it is of a call that names a payment, to a function at which
such a call has landed within the hour. A gateway that has seen no sale, as after a restart, still counts it as waste.

To count no revert as waste would have let loops through unthrottled. A reason of its own for a revert with `SoldOut()` would help only contracts that use that name.

## Loops that took all the shared fuel

Six looping parts burnt all that a check's parts share, and a checkout of three seats then failed as `too_busy`. Once failed steps at one contract have burnt a quarter of it,
parts that call that contract now get only their own fuel. In two floods of the independent check, no checkout failed so. Loops in three contracts still take it all, but deploying them needs a grant.
