# The public port, rebuilt for real clients

## The problem

No scenario connected as the README's example does. On that path, with one ledger frozen and 700 buyers a second each waiting on a connection, a gateway was full after 10 s.
It then turned away 412 of 1,441 healthy singles. A waiting client took 60 KB. The port did not fit a proxy either: idle connections closed after 10 s, all clients had the proxy's address,
and there was no HTTP/2. A batch ran its calls one after another. Failures left no trace.

Most of that came from `jsonrpsee`'s server, and from the layers that had been built around it to bound what it holds. It scans a request three times, and refuses negative ids.

All figures here are from a 32-core machine under a load average of 60 to 90. Variants ran side by side, so compare them with each other. `the-public-port-switches.patch` turns single changes off.

## One call to send and wait

`sb_sendAndWait` has the errors of `sb_sendBundle`. Once the bundle is saved it always returns a status, since an error would say that nothing was saved. If the gateway loses the group,
that is the *pending* of the acknowledgement, which was true at a moment within the call. It asks the leader nothing beyond the save.
**By itself** it took a phone from 488 to 469 µs: the handshake is most of the cost. It also saves a round trip. The SDK and the Rust client use it for their first 400 ms, since a longer silence is how they notice a frozen gateway.

## The memory of a waiting client

| design, HTTP/1.1 with TLS | KB a client |
| --- | --- |
| `jsonrpsee` on hyper, as before | 60, resident |
| hyper alone, keeping the connection (reasoned: two buffers of 8 KiB, and 8 for TLS) | 26 or more |
| our own parser on `httparse` (not built) | about 11, but chunks and request smuggling would be ours to get right |
| **hyper reads each request and is then taken apart; we write the response** | **11.1 on the heap; 12.4 resident**, from 1,200 to 10,000 clients |

The floor is about 8 KB, which is rustls's keys and its 4 KiB read buffer. The price is that a chunked request closes its connection: hyper does not show whether it also had a length.

A WebSocket takes 14.9 KB; it was 17.6 until its channel's 32 slots held boxes. A stream of a proxy's HTTP/2 takes 3.7 KB, and the test holds 200,000 of those on one gateway.
**A client with an HTTP/2 connection of its own takes 46 KB, which misses the target of 16.** The `h2` crate has 24 KiB of fixed buffers for each connection. Preferring HTTP/1.1 in the handshake would avoid that,
but a browser then has six connections to a host, and six waits would hold up its other calls. 200,000 connections of their own were not tried: the machine allows a process 20,000 files.

## Waits make way

More room only delays the lock-out. Options, all reasoned:

- **A share of the connections for each ledger's waits.** A gateway does not know which ledger a bundle waits for without asking its builder group.
- **End waits that are older than 2 s.** Their clients ask again at once. With enough of them, every wait is young and the gateway is full again.
- **Near the limit, end the oldest waits whatever their age, and close their connections. Chosen.** A wait may always answer *pending*, so nobody hears anything new. Idle connections and hoarding addresses go before young waits.

Keeping the connections in order would take a lock on every request. Instead a search looks at all of them and frees a 64th of the places. The same rule holds within one connection, for clients that share it.
A hang-up now ends its waits too, so a connection's place is free at once.

In the run above, all 1,396 singles now land, within 1,019 ms. The independent check's trial `waiters` has 240 buyers on 128 connections: 143 singles landed, within 1.02 s.
If more clients ask again in a tight loop than there are places, they are a flood of connections, and are bounded by the rate of handshakes. Healthy waits are then ended early too, and must ask again.

## The cost of a transaction

15,000 a second in arrays on a WebSocket, two runs each, in µs:

| | the gateway's thread | its workers | all |
| --- | --- | --- | --- |
| before | 6.8, 7.8 | 6.1, 6.0 | 13.0, 13.8 |
| **now** | **4.0, 4.0** | 7.4, 6.7 | 11.4, 10.7 |
| now, but with digests on the gateway's thread | 5.7, 6.2 | 3.9, 3.8 | 9.7, 10.0 |
| now, but scanning a send three times | 3.5, 3.5 | 9.2, 8.1 | 12.8, 11.6 |

- **One scan** saves 1.6 µs. A send is parsed in the same pass as its envelope, and only if that fails is it parsed again, bundle by bundle.
- **Digests on the workers** take 2 µs off the thread that limits a gateway, and cost about 1 µs more in all. They are also spent on bundles that are then refused. Hashing each batch in a job after admission would avoid that, at the price of a wake-up for each batch; it was not built.
- The rest of the gain on that thread is from cheaper hashing, which is another change.
- **A worker for every core** costs 5 to 15% more than four do at these rates (phones: 457 against 438 µs; arrays: 11.6 against 10.0), and about 100 MB in the allocator's heaps. Four would end at about 10,000 handshakes a second.
- One call a request on kept TLS connections, their opening included: 206 µs before, 136 now.

The roofline for JSON in and out is 3 µs, and Keccak about 2. Single calls are far from it: a read costs 38 µs here, in a flat profile of system calls, wake-ups and allocation.

## TLS

Wrong guess: that putting X25519 first in the provider's list would do. rustls ranks the groups by itself, and takes P-384 whenever both sides have it, even at the price of a second round trip.
So the port reads the client's hello, and gives the library only the cheapest group that the client has. With a browser's groups at 1,000 phones a second, the wait's p99 went from 8,184 ms to 1,028.
That is together with the backlog (2,239 connections had lost a second; now none did) and a cheaper handshake for the test's own client. The gateway's cost went from over 700 µs a phone to 490; with X25519 forced, the old port took 518 beside 457.

## What replaced the old bounds

| was | is |
| --- | --- |
| three levels of semaphores for bytes, half-sent messages, unread answers and subscriptions | four `Space`s |
| the shedder, and semaphores for items and small calls | one fair queue before the gateway's thread, and one for long messages |
| semaphores for blocks, with half for doubted ones | eight turns for each address and ledger, so a down ledger holds up no other's blocks |
| a layer that fed the libraries line by line and frame by frame | reading a message in chunks, each charged as it comes |

- By the rule of space alone, a handful of greedy addresses leave no room for a long message. So room is also kept for 96 late addresses; the old bounds gave way at 70.
- A first version kept a half-sent message in one growing buffer, and failed its test with 420 MiB against 400. Doubling left as much behind as it held.
- One address may now have 8,191 subscriptions to chains, where it had 512. It can no longer be one of 32 that take all.
- `connections_per_address` went from 256 to 8,192, and the tests of strangers open that many.

## Behind a proxy

A client that a trusted proxy names counts as one connection for 40 s after its last send. A new connection for each request would have given a flood a new sender's credit each time.
The header is read from its end. nginx 1.22 and HAProxy 2.6 run in the tests; HAProxy speaks HTTP/2 to the gateway, and nginx cannot.

## The scenarios

One run each, on 32 cores of their own, with 12 million accounts. The host was busy: it withheld 6 to 8 cores' worth of time during both.

| | healthy bundles' p99, ms | healthy singles' p99 and longest | refused | µs a transaction: gateways, driver | |
| --- | --- | --- | --- | --- | --- |
| `phones`, for 32 s with an outage of 15 s | 1,089 | 1,094; 1,221 | none | 556, 694 | **met all bounds** |
| `crowd`, for 40 s | 62,482 | 57,461; 97,679 | 197,000, and 45% of the reads failed | 333, 498 | **collapsed** |
| `crowd` at half its rates, for 10 s, on a shared machine with data in memory | 1,242 | 1,046; 1,118 | none; reads' p99 185, none failed | 320, 280 | missed the bundles' 1,150 |

`phones` was shortened because its driver needs 45,000 open files for the whole minute's outage.

In the collapse the slot kept its times, the gateways' own threads were 21% busy, and the driver ran over 2 s late. It was repeated on the shared machine and looked at there. A gateway had only some thousands of calls open,
while megabytes of its answers lay unread in the driver's sockets. The driver's threads waited for a core four to six times as long as they ran, and 20 of its 32 were queued on locks, some of them the timers'.
So the queue forms in the driver once cores are short, and that run says little of how the network would have done. Whether `crowd` passes on a quiet host is not known.

Cores are short because a call by itself is dear: about 70 µs at a gateway and 60 in the driver, at 98,000 calls a second, is 13 cores. The floor is perhaps 10 µs. A third is the kernel's, much of it waking threads, and the rest is flat.
Not tried: one runtime for each core in place of one that steals work, so that a connection's streams stay on one thread and take no lock; and fewer workers where several gateways share a machine.
