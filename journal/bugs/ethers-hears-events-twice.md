# Over HTTP, ethers heard an event up to four times

**Found by** an independent test of EVM ledgers and clients. It was known issue 144.

**How it showed.** With `contract.on` and ethers' defaults, ten payments gave about 25 events. A second listener could end the program, by an unhandled error. Over a WebSocket, and with viem, each event comes once.

**Cause.** A gateway keeps no filters, so ethers polls. Every 4 s it starts one `eth_getLogs` for each new block, all from the same first block. Each answer is right, and they overlap.
The project's test had shortened that interval, and asked only for one event.

Each of those calls is also one that a right client could make, so no answer may change. Only installed filters keep ethers off that path. web3.py's filters failed for want of them too.

## The fix

The id holds the filter and its first block, so installing stores nothing, and no restart ends a listener. That leaves the cursor, the block up to which a filter has told.

| where the cursor is | behind a proxy with two gateways | after a gateway's restart | after an election |
| --- | --- | --- | --- |
| At each gateway | every event twice | all again | right |
| At the leader | right | right | all again |
| **At both, and the later counts** | right | right | right at one gateway; behind a proxy, the last poll may come again |

The leader's copy only rises, so a message to it can be repeated. It is not logged, and holds 131,072 cursors at most. A poll costs five reads, where ethers made one search for each block.

**viem is kept off filters** where it names one contract, by refusing an `address` that is no list. With a filter it would lose the events of a lost answer, and today it loses none. The first attempt took only ethers' exact form, which shut out web3.py.

**What is left.** Events in an answer that is lost never come, as with geth: a poll does not say how far its client has got. "ethers hears each event though an answer is lost" is expected to fail. viem has that limit too if it watches several contracts or none.
If gateway and leader both lose the cursor, as when the whole network restarts, one poll fails. viem then installs another filter from its last log, and ethers hears everything again, or nothing more if the first block is pruned.
[An independent test](../runs/independent-test-of-the-evm-fixes.md) found four more ways to lose or repeat events, which are closed. A library that reads an id as 256 bits, as alloy does, cannot use filters.

**Tests.** `e2e/eth/listeners.mjs`.

## The first attempt

[This patch](ethers-hears-events-twice.patch) keeps filters in a gateway's memory, within a bound. It installs only those in ethers' form, so that viem goes on searching.
ethers then heard each event once: with two listeners, behind a proxy with two gateways, and while all replicas were killed and the gateway was paused.

But after the gateway's restart it only printed *filter not found*, and never installed another. And it missed the events in an answer that was lost, since its polls do not say how far it has got.
A listener that names no contract was refused too. A program can drop a repeat by its hash and index, but cannot make up for an event that it never hears of, so the patch was taken out.

| other places for the cursor, only reasoned | why not |
| --- | --- |
| The ledger's log. | Any stranger's poll would be written to six disks. |
| The ledger's leader alone. | Each election would end every listener. |
| The gateway's disk. | An old disk would repeat events. |

None of them would bring back a lost answer.

## Beside it

The same test found two places where the manual was wrong, and both are corrected. ethers' `NonceManager` must be reset after a failure, which leaves its nonce unused. And known issue 89 is not bounded by 300 ms: a gateway that is paused can read a later question before an earlier send.
