# The sample HAProxy locked a shop out for good

**Found by** an independent test of the clients.

**How it showed.** A shop made 300 calls a second through the SDK, where 2,000 are allowed. One ledger was paused for 15 s. From then on HAProxy answered 429 to all that came from that address, and still did a minute after the ledger's return.

**Cause.** It counted a request before it refused it. The SDK repeats each call for 30 s, so the retries alone kept the address at 4,500 a second, and an address above its limit got nothing.

**Fix.** `deploy/haproxy.cfg` looks at the rates of requests and bytes before it counts. An address that asks for too much now gets its share.

**Test.** "HAProxy goes on serving an address that stays above its rate" in `e2e/edge/proxies.test.mjs`.

## What is left

A gateway cuts off a client that reads steadily, but slowly: at 60 KB/s on loopback, and at 25 KB/s with an MTU of 1,500. `Socket::poll_write_vectored` takes a socket that is not writable for a client that does not read.
Linux lets a send buffer grow to 4 MB, and wakes its writer only once a third of that is free. `TCP_NOTSENT_LOWAT` should mend it, but changes every client's socket, so its cost must be measured first.
