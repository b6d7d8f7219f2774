# Over HTTP, ethers hears an event up to four times (open)

**Found by** an independent test of EVM ledgers and clients. It is known issue 144.

**How it showed.** With `contract.on` and ethers' defaults, ten payments gave about 25 events. A second listener could end the program, by an unhandled error. Over a WebSocket, and with viem, each event comes once.

**Cause.** A gateway keeps no filters, so ethers polls. Every 4 s it starts one `eth_getLogs` for each new block, all from the same first block. Each answer is right, and they overlap.
The project's test had shortened that interval, and asked only for one event.

**Why it is left.** Each of those calls is also one that a right client could make, so no answer may change. Only installed filters would keep ethers off that path, and they need a cursor that all gateways share and that outlasts failures.

**Expected failure.** "ethers hears each event once over HTTP", in `e2e/eth/libraries.mjs`.

## An attempt that failed

[This patch](ethers-hears-events-twice.patch) keeps filters in a gateway's memory, within a bound. It installs only those in ethers' form, so that viem goes on searching.
ethers then heard each event once: with two listeners, behind a proxy with two gateways, and while all replicas were killed and the gateway was paused.

But after the gateway's restart it only printed *filter not found*, and never installed another. And it missed the events in an answer that was lost, since its polls do not say how far it has got.
A listener that names no contract was refused too. A program can drop a repeat by its hash and index, but cannot make up for an event that it never hears of, so the patch was taken out.

| other places for the cursor, only reasoned | why not |
| --- | --- |
| The ledger's log. | Any stranger's poll would be written to six disks. |
| The ledger's leader. | Each election would end every listener. |
| The gateway's disk. | An old disk would repeat events. |

None of them would bring back a lost answer.

## Beside it

The same test found two places where the manual was wrong, and both are corrected. ethers' `NonceManager` must be reset after a failure, which leaves its nonce unused. And known issue 89 is not bounded by 300 ms: a gateway that is paused can read a later question before an earlier send.
