# Beats: one wait instead of three

## The problem

At 8,000 tx/s most of the CPU goes to waking threads. On a VM a wake costs 10 to 25 µs, and one entry of a ledger's log causes about thirty: on the leader, two followers,
three archives and their log threads. It is the number of entries that counts, and not what is in them.

A single waited three times: up to 16 ms at its gateway, 16 at its leader, and 25 on the way to the archives. None of these knew of the others, so each ledger wrote an entry
every 16 ms, and more as the slot's end came near. The builder sent each ledger bundles to stage as often. Every such entry also went to the archives at once, so each made 600 fsyncs a second.

## The options

| | |
| --- | --- |
| Gather for 32 ms at each step | Tried earlier: a tenth less CPU, and acknowledgements' p99 went from 40 to 74 ms. |
| Delay the archives | [Tried earlier](what-archives-cost.md): a tenth less, and singles were acknowledged 22 ms later. |
| **Gather staging for up to 100 ms** | Nothing is acknowledged by it. The gap is half of the time that is left, and nothing in the last 60 ms before a link closes. [Batches of signatures](hints.md) need it too. |
| **Send on shared beats** | Every gateway sends every ledger its singles at the same moments, 32 ms apart and counted back from the slot's end. The builder stages on the same beats. The leader writes as soon as those calls are checked, and the archives get that entry at once. |

With beats the wait is spent in one place. A ledger writes half as many entries, and all ledgers' entries reach an archive together.
A gateway that has been idle for a beat still sends at once. Clocks that disagree only bring back the old number of entries. Bundles go to their builder as before, since their acknowledgements have a bound of 50 ms.

## What each change gains

`tidewell` at 8,000 tx/s for 7 s with 2.4 million accounts, on 32 vCPUs of a host with busy neighbours. One binary had a switch for each change. Each row adds to the one above, and shows all its runs.

| | µs a transaction | cores | acknowledgements' p99 in ms: singles | bundles | bundles' p99 |
| --- | --- | --- | --- | --- | --- |
| none of these, and no hints or kept names | 697 / 703 | 5.6 / 5.7 | 45 / 44 | 41 / 41 | 1,023 / 1,017 |
| hints, names and gathered staging | 659 | 5.3 | 59 | 43 | 1,025 |
| **beats, as shipped** | 575 / 587 | 4.7 / 4.8 | 54 / 54 | 37 / 39 | 1,017 / 1,016 |
| an append counts as a heartbeat while all followers keep up | 571 / 545 | 4.6 / 4.4 | 54 / 55 | 39 / 37 | 1,020 / 1,014 |

**The target of 3 cores is missed**, and singles are acknowledged 10 ms later at p99. Gathered staging alone cost them 15 ms, since its entries no longer hurried theirs to the archives.
We had expected beats to halve the fixed cost, and they took about an eighth of the whole.

The last row gains between 1 and 7%, which is near the noise. It changes what failure detectors hear, and was not run under faults, so it is only [a patch](beats-fewer-heartbeats.patch).

## What is left

Messages a second at 8,000 tx/s with beats, counted in a build without optimisation on an overloaded machine: 19,100 in all.

| to and from archives | Raft | commits and digests | saves, staging and their answers | callers' pings | replicas' pings | clients' reads | witnesses, times, relays |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,700 | 4,600 | 2,400 | 1,700 | 1,400 | 1,000 | 800 | 1,400 |

A ledger commits about 46 times a second, where 37 beats and five entries of the slot are the least. The scenario's watchers make about 390 reads a second, and each read
asks the followers and the archives whether its leader still leads. That is about a fifth of all messages. The floor of 0.2 cores, for fsyncs alone, is out of reach while each step is a thread's wake.
