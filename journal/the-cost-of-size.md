# The cost of size

## The problem

The idle cost should grow no faster than the ledgers, and a transaction at 100 ledgers should cost within a fifth of one at 12. Reading the code showed two kinds of waste.

- **Relays.** Twice a second each replica of a group sent its mark to each replica of each witness, and those passed it to their leader. Between two groups of five that is 45 messages each way. Times were passed on too.
- **Squares.** A gateway looked at every group seven times in each turn, and searched the list of ledgers within one of those loops. A builder sorted all ledgers' clocks for each pong, each time and each call to save.
  An archive looked into every log for each question. Their turns grow with the ledgers too.

## What was changed

| change | gain by itself |
| --- | --- |
| A mark or a time goes by all ways only to a witness that is out of touch (`rpc/contacts.rs`) | All the fall in messages below: a quarter, and over half with five replicas and many witnesses. |
| A turn looks at the groups that have changed, and at all only in a sweep, at most 10 ms later. A median is worked out anew when a sixteenth of its figures are. A ledger is found by a remembered place. | Not measured apart from the first row. Together they halve a gateway's and a builder's idle cost at 300 ledgers. |
| An archive asks only the logs that have heard of any ledger | 185 ms a second became 144 at 300 ledgers. Nothing at 100. |
| A ledger's leader waits up to 10 ms for the other calls of a beat | In the simulator, at 8,000 tx/s on 100 ledgers: 3.8% fewer messages, and 3.1% with eight builder groups. 1.1% on 12 ledgers. |
| A builder stages on a beat even for a ledger that has been idle | Likewise 1.9%, 1.2% and 0.3%. With the row above: 8.5%, 4.7% and 0.6%. |

No period of a ping or a heartbeat, and no timeout, has changed.

## Measured

One run each, old and new alternately, on 32 vCPUs. They came before the last two rows above. `bench/idle.py`, before / after, in milliseconds of CPU a second:

| ledgers | CPU for each ledger | messages for each | fsyncs for each | builder's leader | a gateway |
| --- | --- | --- | --- | --- | --- |
| 12 | 35.0 / 29.8 | 403 / 310 | 11.5 / 9.6 | 28 / 23 | 11 / 10 |
| 100 | 36.2 / 33.3 | 382 / 305 | 8.8 / 9.3 | 133 / 88 | 86 / 65 |
| 300 | 47.6 / 38.5 | 475 / 360 | 9.0 / 9.0 | 505 / 269 | 492 / 211 |
| 24, with five replicas, six builder groups and nine gateways | 144 / 89 | 2,541 / 1,229 | 14.9 / 15.8 | 66 / 44 | 33 / 23 |

From 100 to 300 ledgers the builder's leader now grows 3.1 times and a gateway 3.2, where they grew 3.8 and 5.7 times. The sum for each ledger still rises by 29% from 12 to 300.
Reasoned: 900 processes share the caches, and some pongs come late enough to start a search.

| load | µs a transaction, before / after | bundles' p99, ms |
| --- | --- | --- |
| 12 ledgers, 8,000 tx/s | 553 / 530, which is 4.5 / 4.3 cores | 1,012 / 1,009 |
| 100 ledgers, the same total rate | 2,147 / 2,020 | 1,126 / 1,110 |
| 100 ledgers, the same rate for each: 66,700 tx/s | 469 / 675 | 8,442 / 7,625, with 54,000 / 38,000 a second served |
| 100 ledgers and eight builder groups, 8,000 tx/s | 3,691 / 3,277 | 5,684 / 4,308 |

**At an equal total rate the target is missed almost fourfold. At an equal rate for each ledger it is not shown**: both builds filled the machine and collapsed, and the new one's only run was the worse.
**`hundred-ledgers.toml` no longer fits 32 vCPUs.** It met its bounds before there were archives.

## Why 12 ledgers still take 4.3 cores

We expected a few large items, and the profile is flat. System calls take a third, and switching threads alone 11%. Users' signatures take 11%, fsyncs 7% and applying entries 8%.
An idle network spends about 100 µs for each message, of which TCP and TLS need 6. So the cost is the number of wakes.

At 8,000 tx/s the simulator counts 21,000 messages a second: 48% within groups, 29% with archives, 13% calls and answers, 7% pings, and 2% marks and times. Most follow from the number of entries.
Longer [beats](beats.md) would lower that, and delay every single's acknowledgement. On 100 ledgers with 80 tx/s each, an entry holds only a few transactions, and no bookkeeping can mend that.

Set aside: pinging every 50 ms only while a call is overdue. It would save about 5% of the messages at 100 ledgers, but a pong that is 25 ms late would then start a search.

## On paper: 1,000 ledgers

| what | by the figures above | what it needs |
| --- | --- | --- |
| the ledgers themselves | 33 to 39 cores idle, over 3,000 replicas | Nothing: it is 1% of a core each. |
| a builder's leader | 0.9 ms a second for each ledger, so 90% of its thread while idle | A group must serve a few hundred ledgers at most, and a ledger must not wait for the others' passes. Clients can already [choose a group](several-builder-groups.md). |
| a gateway | 0.7 ms for each, so 70% | Likewise, or one connection and one ping for each host in place of each replica. |
| votes | In each slot, every replica of a ledger checks one signature for each group and each peer, at about 50 µs. With ten groups, a hub would spend half of its thread on that. | The same subsets, and checking in batches on other threads. |
| archives | About 200 messages a second for each ledger at a light load, and 500 at `tidewell`'s | A set for each hundred ledgers, which works today. |
| connections | A gateway or a builder's replica tells every replica the time, so it has up to 6,000 sockets | A higher limit on open files. |
