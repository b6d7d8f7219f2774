# `cloud` on twelve machines

The target is 50,000 tx/s on 30 ledgers for ten minutes, with bundles' p99 within 500 ms, nothing over 2 s and nothing refused. **It is missed.** No audit found a violation, and nothing was lost.

## The questions

All need 12 hosts of 8 cores, and three more to sign and send the load: one machine of 32 cores carries only two fifths of it. The first two were written before any machine was borrowed.

1. Do bundles keep a p99 of 500 ms at 50,000 tx/s for ten minutes, and if not, what do they wait for? What does the loss of a zone cost when its connections are not closed, which no run has tried?
2. Does everything that was acknowledged outlast a power cut of all hosts, now that bundles are decided in rounds? One machine cannot drop what was written and not synced.
3. The first runs raised two more. Do leaders now leave a host that real neighbours rob? How much of a round is spent waiting for the EVM ledgers?
4. The first two again, once sheets, early singles and the packed storage had landed.
5. EVM ledgers now run each transaction once, and rounds no longer wait for them. What do rounds wait for now? One run of 90 s.
6. The first two on the released code, with ten minutes three times in a row. Each run has new hosts, five drivers and a machine for its audit, so that no audit disturbs a run.

## The machines and the faults

They are virtual AMD EPYCs that share their hosts, with round trips of about 2 ms between any two. **Their traffic goes through tunnels on their own cores, and their processors differ**, as do their neighbours from minute to minute.
So no two runs are alike, and only large differences mean anything. An fsync took 3 to 5 ms, of which we added 2. The builds had no LTO across crates, and the first had none within them either.

[The plan](../../bench/many_hosts/cloud.toml) has the faults. All leaders begin in the north. One of its hosts stops for 120 ms in every second, a host in the south is stopped for a third of the time throughout, and another freezes for 3 s.
Halfway through the peak, every packet between the north and the rest is dropped, clients' included. The plan has two sets of archives where the scenario has one, since one set would not have fitted on these disks. Runs of 90 s have the same faults, closer together.

## The runs

Waits are in ms.

| run | nodes | s | bundles' p50/p99/longest | singles' p50/p99/longest | refused | audited | the most that neighbours took of one host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | `67504911`, one set of archives | 90 | 299/751/1,625 | 617/1,236/3,724 | 0 | 3.9 million | 22% |
| **B**, [tables](cloud-first-tables.md) | `67504911` | 616 | **389/1,935/17,555** | 622/1,269/4,590 | 175,187 | 30.2 million | 43% |
| C | `7430256b`, and leaders leave hosts that stop | 90 | 362/1,545/3,217 | 96/1,316/59,908 | 643,443 | 3.9 million | 51% |
| D | `a34ef0d1`, and they leave robbed hosts too | 90 | 332/1,098/2,060 | 82/1,210/55,027 | 4,926 | 3.9 million | 38% |
| E | the same, with no EVM ledger | 90 | 347/10,213/12,227 | 71/846/3,384 | 402,499 | 3.9 million | 62% |
| **F**, [tables](cloud-last-tables.md) | `9b656f8d` | 616 | **331/836/2,247** | 91/1,246/5,572 | 6,066 singles | 30.2 million | 36% |

The last column is over 10 s or more. Run C's refusals came from a bug of that hour, by which early singles counted as waste. It had only two drivers.
**F is no fair match for B.** Its machines were older, with no AVX-512, and its neighbours took 5% of the hosts' time against 8%. Each ran once, and the target asks for three runs in a row.

## The limit

A bundle needs four commits in a row: its save, its round, its ledgers' votes and the decision. Each needs a round trip and an fsync, 5 ms. It also needs four round trips of its own: from the client, to the builder, for the reads and for the offers.
**That makes 28 ms.** Checking all the signatures takes 38 µs a transaction, or 1.9 of the 96 cores, and 6.4 cores on the machines of run F. At the peak of the long runs, no disk was busy for a third of the time, and no host sent 60 MB/s.

The long runs' tables have each step's typical and slowest times, and their spread over the hosts. These are the means at the peak:

| ms | the limit | B | B, without the north | F | F, without the north |
| --- | --- | --- | --- | --- | --- |
| saving, of singles and bundles alike | 7 | 73 | 76 | 70 | 84 |
| a round's reads | 2 | 63 | 73 | 50 | 75 |
| its entry in the log | 5 | 29 | 25 | 20 | 23 |
| its votes | 7 | 70 | 86 | 54 | 85 |
| a whole round, with the builder's own work and its decision | 19 | 190 | 204 | 139 | 202 |
| **a bundle, at its gateway** | **26** | **469** | **484** | **287** | **405** |
| **percent of the hosts' processors' time** | | | | | |
| computing: in programs, the tunnels among them | | 20 | 23 | 24 | 29 |
| in the kernel, which does the sending and the writing | | 21 | 20 | 21 | 21 |
| taken by neighbours | | 9 | 8 | 5 | 5 |
| idle | | 51 | 49 | 50 | 45 |
| percent of the time for which a disk was busy | | 21 | 22 | 21 | 20 |

So a bundle takes 11 to 19 times the limit, while the hosts are half idle. It waits for its save, for the round that is under way, and for its own. Seven or eight tenths of a round are spent waiting for the ledgers' reads and votes.
The builder's thread ran for half of the time in F, and no ledger's for over two fifths.

## Why the last were last

1. **A round waits for its slowest ledger, and so for the most robbed host.** In run B rounds took about 170 ms. They took 370 while the host of the two busiest ledgers lost 38%, and 470 while a host in the south lost 43%. All of B's refusals fell in or just after those two spells.
   [Leaders now leave such a host](../stalling-machines.md).
2. **Without the north, there is nobody to outvote a robbed replica.** In run E the host that we rob lost three fifths more to its neighbours. It had one of the busiest ledger's two replicas that were left, whose fsyncs took up to 220 ms.
   The sound leader twice heard no majority and stepped down, and the starved replica took over for 4 to 7 s. Rounds took a second. Three replicas cannot be quick with one gone and one starved.
3. **The EVM ledgers set the pace of every round.** One has a seventh of the singles, and its cut takes 137 ms, in which it answers no read. The other has ten turns of 24 ms a second, for 1,000 mints. Only 7% of the bundles touch them.

   | at the peak, while no host with leaders lost over a fifth | round | its reads | its votes | a second's p99 |
   | --- | --- | --- | --- | --- |
   | D, seconds 36 to 47 | 120 | 38 | 39 | 450 to 550 at worst |
   | E, with no EVM ledger, seconds 16 to 29 | 75 | 12 | 32 | 202 to 278 |

   Those 14 s of E had a mean wait of 149 ms. Nothing else in these runs came near the bound of 150 on the median.
4. **A raw transaction whose gateway falls silent waits for two more cuts.** Sent again, it fails at the next cut as a repeat, and is told that another call has landed it. The third attempt gets its hash, at the cut after that.
   Such are the longest singles of run A, by the gateways' counts of repeats. Singles that are never raw took at most 1,743 there. An EVM ledger could fail a used nonce as it saves it.
5. **The refusals in run D all came from one gateway**, in the 4 s after the loss, when the drivers had moved a whole gateway's load and backlog to it. A single that is refused while its first attempt is stuck in a silent connection
   can only be asked about. That attempt can still arrive once the zone is back, which is how we read the waits of 55 and 60 s.
6. **[An overload kept itself going](../bugs/an-overload-that-proved-itself.md)** for 15 s in run B. That is mended.
7. **Leaders are placed by health alone, and not by load.** In run F the hosts with the busiest leaders were over 70% busy, and their core threads waited for a core for 19 to 32% of the time. Another host was 22% busy, with no leader.
   The busiest EVM ledger's leader spent about 300 ms of each second in long turns.

## The silent zone

In run A, all 31 groups had new leaders 0.2 to 0.5 s after the packets stopped. The bundles of that second had a p99 of 1,538 ms, and those of the next 859. Nothing was refused.

## The power cuts

All twelve hosts lost power at the peak, which drops every write that was not synced. They were started again 1.5 s later. There were no other faults. The second cut had twelve hosts of its own, with no delay set between their zones beyond the 2 ms that they had anyway.

| nodes | audited | violations, lost | finals again after | all well after | refused | longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| `67504911` | 2,409,630 | 0, 0 | 4 s | 10 s | 251,994 | 18.0 s |
| `9b656f8d`, on older processors | 2,382,230 | 0, 0 | 4 s | 15 s | 267,343 | 21.3 s |

An earlier attempt is not counted: by a mistake in our commands, its drivers were stopped before the audit.

## What the runs cost

The audit of ten minutes took 6 minutes of 8 cores, 17 GB of memory and 25 GB of disk. Fetching the chains took another 5 minutes, at 46 MB/s. An archive kept 8 to 10 GB in run B, and 6 to 8 in F. All the runs took 160 core-hours.

## Not explained

- In run F, in a dozen seconds between 345 and 517, over 1% of the singles took 2 to 4.6 s, and the longest 5.6. Bundles and the singles that are never raw were not touched. A driver was up to 2.8 s late, which counts in the waits, so the cause may lie there.
- Nearly all of F's refusals fell in seconds 568 to 572. The busiest EVM ledger's sound leader heard no majority and stepped down, as in run E, and the replica that we rob led for 3 s. [That is mended](../a-leader-that-nobody-can-replace.md).
- In run C one or more reads took 30 s, until the zone was back.
- In run B, mints waited for up to 17.6 s while their ledger's leader was on the robbed host, and other bundles for under 4 s.
