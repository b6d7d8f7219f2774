# The transport: epoll on the core thread

## The problem

One machine runs 41 to 330 nodes, and each step of a slot is a chain of small messages. What a message costs is therefore mostly
the threads that it wakes, and only then its bytes.

## Options

Only the last was built, so the comparison is reasoned.

| option | threads woken from one process's `send` to the other's `receive` | why not |
| --- | --- | --- |
| gRPC (`tonic`), the first plan | at least 3 | Every message is one-way and may be lost, so streams, flow control and replies buy nothing. |
| an I/O thread in each node | 3 | It could read while the core thread executes a block. But Raft runs on the core thread too, so what it read would wait anyway. |
| the core thread sleeps in `epoll` on the sockets | 1 | Chosen. It encrypts on the core thread, and more than a socket's buffer waits while that is busy. |

What follows from it:

- **A message is written when it is sent**, not at the end of the turn, which may go on to execute a block.
- **Dialing and handshakes run on a side thread**, which hands the finished session over. Name lookups and strangers never delay a slot.
- **One connection for each direction and channel**, so that nobody has to agree on who dials, and calls do not queue behind a checkpoint.
- **No heartbeats of its own.** `TCP_USER_TIMEOUT` of 1.2 s ends a connection whose bytes go unacknowledged, and the next message dials again.
- **Version and channel are the ALPN protocol**, which costs no round trip.

## Measured

Single runs on a 32-core machine that other work kept at a load average of 55 to 110, so times are upper bounds.

| what | result |
| --- | --- |
| Tidewell's 41 nodes, idle | 0.17 cores and about 4,000 wakeups a second, in all |
| the same at 8,000 tx/s | core threads 1.5 cores in 27,000 wakeups a second, log threads 0.5, signature checks 0.8, gateways' workers 0.2 |
| 100 ledgers and 8 builder groups (328 nodes), idle | 2.0 cores and 39,000 wakeups a second; founded and ready in 18 s |
| `perf` at that rate, on 1.2 million accounts | AES-GCM under 1% of the nodes' samples, and `rustls` itself about 1%. System calls 39%, of which `epoll_wait` 10% and `fdatasync` 8% |
| one of three hosts (network namespaces) cut off for 0.5, 1, 3, 10 and 30 s | every node healthy 264, 614, 308, 452 and 722 ms after healing |
| 36 ledger processes of 4.2 million accounts, with `mimalloc` | 10.8 GB resident just after genesis, 9.1 GB later |

So encryption is not worth moving off the core thread. What is left to gain is in fewer, larger batches.
