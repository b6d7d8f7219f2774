# The sample HAProxy locked a shop out for good

**Found by** an independent test of the clients.

**How it showed.** A shop made 300 calls a second through the SDK, where 2,000 are allowed. One ledger was paused for 15 s. From then on HAProxy answered 429 to all that came from that address, and still did a minute after the ledger's return.

**Cause.** It counted a request before it refused it. The SDK repeats each call for 30 s, so the retries alone kept the address at 4,500 a second, and an address above its limit got nothing.

**Fix.** `deploy/haproxy.cfg` looks at the rates of requests and bytes before it counts. An address that asks for too much now gets its share.

**Test.** "HAProxy goes on serving an address that stays above its rate" in `e2e/edge/proxies.test.mjs`.

## A slow reader was cut off

**How it showed.** A gateway cut off a client that read steadily, but slowly: at 60 KB/s on loopback, and at 25 KB/s with an MTU of 1,500.

**Cause.** It took a socket that is not writable for a client that does not read. Linux lets a send buffer grow to 4 MB, and wakes its writer only once a third of that is free.

**Fix.** While a socket is full, the gateway tries to write to it eight times in `stall_ms`, and any byte that fits counts as progress. `TCP_NOTSENT_LOWAT` would have changed the wake-ups of every client's socket.

**Cost.** A client can keep its share of the memory for unread answers by reading more slowly than before. The gateway still sees only what the client's system takes, which opens its window in steps.
With the default of 10 s, both of those clients are now served. One at 10 KB/s is still cut off, and no gateway could tell it from one that has stopped.

**Test.** "a client that reads slowly and steadily is not cut off" in `e2e/edge/slowness.test.mjs`.
