# Over HTTP, ethers heard an event up to four times

**Found by** an independent test of EVM ledgers and clients. What is left of it is known issue 144.

**How it showed.** With `contract.on` and ethers' defaults, ten payments gave about 25 events. A second listener could end the program, by an unhandled error. Over a WebSocket, and with viem, each event comes once.

**Cause.** A gateway kept no filters, so ethers searched by itself. Every 4 s it starts one `eth_getLogs` for each new block, all from the same first block. Each answer is right, and they overlap.
The project's test had shortened that interval, and asked only for one event.

**Fix.** A gateway installs a filter (`eth_filters.rs`), which ethers polls with one call at a time. It is the number and hash of the last block told, under a random id.
A call that fails leaves it where it was, and of calls that overlap only one moves it. Another gateway, or one that has restarted, says *filter not found*. A chain that was replaced gives `forked`.
Filters share 32 MiB by the rule of space, and only those that were idle for five minutes make way.

Only a filter in ethers' form is installed: `topics`, and then a list `address`. viem takes a filter wherever it gets one, and by reading repeats a call whose answer was lost without a word. It would miss events where it is right today.
Every other form is refused, in words on which viem searches as before and ethers does not.

| other designs, only reasoned | why not |
| --- | --- |
| Leave the repeats out of a batch of overlapping searches. | A right client could make each of those calls. |
| Keep the cursor in the ledger's log. | Any stranger's poll would be written to six disks. |
| Keep it with the ledger's leader. | Each election would end every listener. |
| Keep it on the gateway's disk. | An old disk would repeat events. |

**Cost.** A listener of ethers used to outlast a gateway's restart, and could leave the address out. It now gets errors. A poll takes three reads of the ledger.

**Tests.** `e2e/eth/listeners.mjs`, in which ethers heard 1, 1, 2, 1, 2, 3 before, and `a_strangers_filters_are_bounded_and_displace_only_idle_ones`. None has a filter across a restore.
In one more run on real processes, 30,000 logs came in two polls, and ethers heard 15 events once each though all replicas were killed and the gateway was paused.

## What is left

ethers sends nothing but the id, so no gateway can tell whether its last answer arrived. The events in a lost answer never come, and ethers prints only that one call has failed. A batch whose answers exceed 4 MiB is such a loss.
"ethers hears each event though an answer is lost" is expected to fail.

By reading: after a restart ethers prints the error at each poll, and never installs another filter. With `polling: true` it asks for none, and repeats events as before.

## Beside it

The same test found two places where the manual was wrong, and both are corrected. ethers' `NonceManager` must be reset after a failure, which leaves its nonce unused. And known issue 89 is not bounded by 300 ms: a gateway that is paused can read a later question before an earlier send.
