# The edge: floods, and what one client may hold

## The problem

A bad signature, an unfunded bundle and a repeat each cost their sender nothing, and cost a leader a signature check of about 40 µs.
When its checks queue up, a leader refuses by account. But a flood can claim any account, so then honest bundles are refused too,
and their retry a slot later takes them past 2 s. Only the gateway knows who is sending. It cannot check signatures itself: that
would be five times its whole budget, and would not catch the unfunded.

## Measured

`cargo bench -p superbuilder --bench flood`: two ledgers and a builder group of 3 replicas each, one gateway. Eight honest
connections send 1,000 tx/s, a fifth of them bundles, and retry when refused. Sixteen more **from the same address** offer
200,000 a second for 10 s, from a slot's start, and heed no refusal. The 32-core machine was busy with other work throughout (load average 80 to 110),
so there were far fewer free cores than that. Each cell gives each run; a run has 14,000 honest transactions.

| flood | gateway | let in a second | honest p99 ms | max ms | over 2 s |
| --- | --- | --- | --- | --- | --- |
| none | as built | | 1,004; 1,007 | 1,040; 1,035 | 0; 0 |
| wrongly signed | no throttle | 189,257 | 1,734 | 2,956 | 31 |
| | records | 7,640; 8,064 | 1,042; 1,224 | 1,175; 1,780 | 0; 0 |
| | **records and probation** | 5,220; 4,941 | 1,021; 1,046 | 1,072; 1,238 | 0; 0 |
| unfunded | no throttle | 153,380 | 3,372 | 3,980 | 1,176 |
| | records | 14,231; 14,566 | 1,748; 1,719 | 2,646; 2,113 | 118; 87 |
| | **records and probation** | 11,733; 6,456 | 1,015; 1,054 | 1,188; 1,259 | 0; 0 |
| repeats | no throttle | 83,066 | 7,683 | 11,586 | 4,984 |
| | records | 10,981; 9,688 | 1,014; 1,015 | 1,824; 1,828 | 0; 0 |
| | **records and probation** | 7,397; 7,465 | 1,000; 1,018 | 1,018; 1,083 | 0; 0 |

## What is built

- **Records** (`senders.rs`). Each connection and each address has a fading count of useful and wasted bundles. Under a quarter useful is
  *suspect*, and all suspects share 4,000 a second. Below that rate nobody is throttled, however bad. Losing a race for a seat is not waste.
- **Credit.** A connection starts with 16 bundles of its own and earns 3 for each that is of use, so a flood at its address does not touch it.
- **Probation** (`probation.rs`). A leader has at most 2,048 bundles at a time from senders with neither credit nor a bad record. The rest
  wait in the gateway, and are not refused unless their sender turns suspect or 2 s pass. ([`overload.md`](overload.md) has since changed both numbers.)

## Wrong guesses

- *Records are enough.* An unfunded bundle shows only at the next cut, so the flood had a free second, in which it got about 100,000 in.
  Probation came from that measurement.
- *A repeat is harmless.* The first version did not count them, since an honest client repeats what it had on a dead gateway. Without a throttle
  they were the worst flood of the three.

## Reasoned, not measured

- Waste over all that was sent would make an honest sender suspect in its first second, because bad signatures are known at once and
  successes a slot later. So signatures and outcomes are each counted against their own total.
- A cap on new senders that refuses would also refuse the first second of any large honest client. Waiting does not.

## What it does not stop

- A flood of which over a quarter is useful, or of purchases that fail as `sold_out`. The leaders' own shedding is all that meets those.
- A flood from very many addresses, each staying under 64 wasted bundles in some eight seconds, or from very many connections of 16 bundles each.
- A *new* heavy client at a suspect address is refused in part until its credit has grown, which triples each slot.
- Reads are bounded for each connection and each group, but not shared out fairly, and a flood of reads was not measured. [Since done](sharing.md).

## What one connection may hold

`jsonrpsee` bounds a connection's calls by their number. A driver needs thousands under way, and each may be 4 MiB, so the socket counts what it
reads and charges that to the next call. No call starts while the client's socket is full, only four blocks are read at once, and a socket that stays full
for 10 s is closed. A block subscription reads one height after another at its client's pace, so it has no queue at all.

## The gateway's own cost

On the same busy machine, where one signature check took 58 to 76 µs and not the usual 40; two gateways, Tidewell's mix.

| load | bundles in a batch to a leader | gateway CPU for each bundle submitted |
| --- | --- | --- |
| 40,000 tx/s | 6 to 9 | 27 to 36 µs (four runs) |
| 96,000 tx/s, more than the machine then had room for | 61 | 11 µs |

At 40,000 tx/s half of it is the kernel's, mostly waking threads: the cost is for each call and message, not each bundle. Under overload, with large
calls, five sixths is on the JSON workers, and a third of the whole is the parser's passing over each request three times. The target of 8 µs at
250,000 tx/s has not been shown.

Holding batches for up to 8 ms while the slot's end is far made 2.6 times fewer of them, but the gateways' CPU was 10.8 s against 8.7 and 11.4 s, so
the gap stays at 2 ms. Two JSON workers in place of four gave 9.4 and 9.2 s with that gap: within the noise.
A second run with the long gap and four workers fell behind (bundles' p99 8.4 s, 1,898 singles refused); the cause was not looked for.
