# The driver: phones, proxies, reads, and what it costs

All figures are CPU times on a 32-vCPU EPYC that was busy with other work (load average 20 to 90), unless they say otherwise. Waits measured there say little.

## The problems

1. No scenario connected as the README's example does, so nothing showed that one frozen ledger could lock everybody out of a gateway.
2. The driver shares the nodes' cores. On an idle machine it took 13 to 16 µs for each transaction served with 170,000 a second offered, which is 2 cores, and 20 to 30 µs in `on-sale.toml`.

## Its cost

A profile at 25,000 tx/s was flat. The kernel had 38%, mostly waking threads: each call was a task of its own, and passed through two more tasks and a timer thread in jsonrpsee's client.
That client also parsed each answer twice, and each notification three times. An order was decoded, encoded again for the record, and written as JSON, all while traffic was timed.

Three changes went in together. They touch the same lines, and **were not measured one by one**:

- The JSON is written when the order is signed, before traffic starts. It costs about 400 bytes of memory for each waiting order.
- A lane uses only jsonrpsee's WebSocket transport. One task for each connection writes requests and parses each answer once.
- The record takes the encoded bundle as it is, and writes entries straight into their segment.

| `capacity.toml` at 0.15 of its rate, on five ledgers and one gateway, alternately | the driver's µs for each transaction served |
| --- | --- |
| before | 16.2 (a sixth was refused), 13.8 |
| after | 8.7, 8.7 |

The ticks, the pauses between attempts and the 40 s for which a call may go unanswered are as before. An outcome's time is still taken after it is parsed.
The two builds' nodes were a few commits apart, so the nodes' figures from those runs cannot be compared.

The least for this work is about 3 µs, by estimate: a copy and a mask of 400 bytes, two short parses, three entries in the record and a share of the system calls.
What is left is clearing fresh pages (14%), switching tasks (13%), finding a transaction in its lane's table four or five times (12%), and masking frames a byte at a time (4%).
None is large, and all that is above the least comes to about one core at 170,000 tx/s, so we stopped.

Not tried: a thread for each lane, which would save wakes. A slot's outcomes come all at once, and the lane would then note their arrival late.

## Phones and proxies

- **One task for each transaction, with the arrays' own state machine.** `Flight` and `pacing` decide what an answer means and when to ask again, so the three ways to connect retry alike.
  One thing differs: `sb_sendAndWait` has no early acknowledgement, so a slow call is not repeated elsewhere after 500 ms. It is given up only when its gateway fails its health checks, or after 40 s.
- **Proxies speak HTTP/2.** With HTTP/1.1, `crowd.toml` would keep over 23,000 connections open, and our machines allow a process 20,000 files. The proxy falls back to HTTP/1.1 if a gateway offers nothing else.
- **The gateways do not trust the proxies' header.** That is the default, and the harder case: 23,000 checkouts a second seem to come from four clients.
- **Each read is a task of its own.** Making a transaction's reads one after another would send fewer whenever they were slow, which is a gentler load.
- **A driver that is out of files fails the run.** Counting that as a refusal would blame the gateway, and waiting quietly would spare it.

A wrong guess: we took rcgen's default key for P-256. It is P-384, and rustls also offers P-384 first for the key exchange. With the key exchange set to a browser's order, the certificate alone made this difference, at 1,200 phones a second:

| certificate | the driver's cores | the gateways' cores |
| --- | --- | --- |
| P-384 | 2.55 | 1.08 (from a longer run, with an outage) |
| P-256 | 0.62 | 0.53 |

So a phone costs the driver about 0.5 ms, and `phones.toml` should take it 4 cores. A request through a proxy costs it about 48 µs (0.96 cores for 20,000 a second), so `crowd.toml` should take about as many.

## What was not run

- `phones.toml` as it is. Its outage of 60 s leaves about 45,000 phones waiting, by arithmetic, and the limit of 20,000 open files could not hold them. It ran at 0.15 of its rate with an outage of 34 s:
  nothing was refused or lost, and no promise was broken.
- 350,000 tx/s for 60 s. By `run/room.rs` it should fit in 128 GB of memory. The driver before these changes offered `twice-in-singles.toml`'s 340,000 for 35 s.
