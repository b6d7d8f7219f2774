# Over HTTP, ethers hears an event up to four times (open)

**Found by** an independent test of EVM ledgers and clients. It is known issue 144.

**How it showed.** With `contract.on` and ethers' defaults, ten payments gave about 25 events. A second listener could end the program, by an unhandled error. Over a WebSocket, and with viem, each event comes once.

**Cause.** A gateway keeps no filters, so ethers polls. Every 4 s it starts one `eth_getLogs` for each new block, all from the same first block. Each answer is right, and they overlap.
The project's test had shortened that interval, and asked only for one event.

**Why it is left.** Each of those calls is also one that a right client could make, so no answer may change. Only installed filters would keep ethers off that path, and they need a cursor that all gateways share and that outlasts failures.
Without that, ethers would hear nothing more after a gateway's restart, and viem, which is right today, would miss events behind a proxy. That is by reading both libraries: no filters were built.

**Expected failure.** "ethers hears each event once over HTTP", in `e2e/eth/libraries.mjs`.

## Beside it

The same test found two places where the manual was wrong, and both are corrected. ethers' `NonceManager` must be reset after a failure, which leaves its nonce unused. And known issue 89 is not bounded by 300 ms: a gateway that is paused can read a later question before an earlier send.
