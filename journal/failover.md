# How fast a leader is replaced

## The problem

A single waits up to a second for its cut, and about 80 ms more when replicas are 20 ms apart. That leaves 900 ms of its two seconds for
failures. Four seeds of 10,000 spent more ([`simulator.md`](simulator.md)). On real processes, each death of the builder's leader cost that
slot's bundles a second slot, because the election took as long as the ledgers' grace.

A pass or a fail was too coarse to steer by, so the simulator first learnt to count how long healthy singles waited, and to hunt where it is hardest:

    superbuilder sim --from 20000000 --seeds 6000 --delay-ms 20 --changes \
        --faults kill,crash-at-point,power-loss,pause,cut,bad-link,slow-disk,slow-checks

Each round traced the eight longest waits, and removed what they had in common.

## Measured, in simulated time

| build | seeds | singles held to 2 s | 1.5 s or more | 1.7 s or more | missed |
| --- | --- | --- | --- | --- | --- |
| before | 4,000 | 341,302 | 356 | 48 | 7 |
| 1. shorter timeout, no turns, hand-over in one trip | 4,000 | 340,437 | 93 | 10 | 3 |
| 2. a winner tells callers at once and cuts after them; unfit voters go last; hedged checks | 5,000 | 487,360 | 67 | 17 | 0 |
| 3. any replica tells outcomes; overtaken heartbeats do not count | 6,000 | 583,952 | 21 | 2 | 0 |

From the second round on, the simulated clients were stricter and held more singles to the bound. The rounds were not committed apart:
they are 01b766a and a464ba1. The two longest of the last round were singles that waited on a hold for a second slot, which a new leader no longer allows them.

One Raft group, the longest wait for a commit (`cargo test -p sb-replica elections -- --nocapture`; links of 1 ms, worst of 20 to 60 seeds;
the figures before are of 500):

| the leader | before | now |
| --- | --- | --- |
| is killed, and its connections close | 326 ms | 21 ms |
| loses power, freezes or is cut off | 326 ms | 223 ms |
| can send but not hear | 479 ms | 304 ms |
| has a slow disk, a delay or 30% loss | 802 ms | 224 ms |

## Measured, on real processes

`failover-at-peak.toml` (80,000 tx/s; a ledger's leader is killed, the builder's is frozen), a08f70a and 89d5d2c alternately on a 32-vCPU EPYC.
The later commit also has [the builder's own changes](bundles-through-faults.md). Neither had an election that no fault called for.

| healthy bundles | before | after |
| --- | --- | --- |
| p99, ms | 1,853; 1,721; 1,851 | 1,297; 1,278; 1,271 |
| longest, ms | 2,233; 2,235; 2,227 | 1,576; 1,569; 1,556 |

`builder-crash.toml`, a08f70a and d2e2802 alternately on the same machine. Without faults, `tidewell.toml` kept its p99 (1,016 ms) and its CPU time.

| bundles | before | after |
| --- | --- | --- |
| p99, ms | 1,859; 1,706; 1,846 | 1,098; 1,066; 1,206 |
| longest, ms | 2,053; 2,035; 2,039 | 1,389; 1,249; 2,028 |

So a failover still costs a slot now and then, and more often on a busy machine ([the runs](runs/older-checks.md)). Those were not traced.

## What was wrong, and what is built

| what the traces showed | now |
| --- | --- |
| Voters took turns by number, a round trip and 30 ms apart. When the first was dead or behind, the group waited for its turn to pass. | All time out together. In the first round of pre-votes the one with the shorter log, or the higher number, stands back. Only later rounds take turns. |
| The timeout was 300 ms and a round trip, because leaders under heavy load stall for 230 to 300 ms. | It is 200 ms. Each leader reports how late its turns have come in the last 10 to 20 s, and voters wait longer by twice that, up to 400 ms. So a quiet group is quicker than before, and a busy one more patient. |
| A process that dies closes its sockets, and nobody used that. | A closed replication channel starts the pre-vote. If only that connection broke, the others refuse. The simulator models this only with `--hang-ups`: by default its deaths are silent, which is the harder case. |
| A slow leader's hand-over crossed its link twice: the entries, and after the answer the call to take over. | The call follows the entries, and names the position that the successor must have. |
| A leader on a jittery link died, and its stragglers put off the election for 630 ms. | A message that a later one has overtaken renews nothing. |
| A new leader cut at once, a moment before the gateways had sent their singles again. Those waited a whole slot more. | The winner announces itself before its first commit, keeps the calls that come, and cuts 10 ms after it leads. |
| The outcome was final on a majority, and only the word from a bad leader was late. | A gateway whose question is overdue polls every replica. An outcome never changes, so any in good standing may tell it. |
| A leader whose checks of signatures were slow held a single for 600 ms, with idle followers. | After 60 ms, if there is no backlog, each follower gets a copy. |

## Wrong guesses

- That followers telling outcomes was the main cure. It would have helped in four of the first eight traces, but most of the gain came from the timers.
- That a hedge to the least busy follower would do. It went to one that had just died, and was taken back after 440 ms. Now all get it.
- That the slow leader's hand-over was too late. It was the hand-over itself that was slow, and a shorter timeout deposes the slowest leaders without one.
- That watching a leader's link from the moment a heartbeat is overdue, and not from the next one's arrival, would thin the tail. One group's worst wait
  fell from 381 to 224 ms, so it stays, but 3,000 seeds of bad links had 28 singles over 1.5 s before and 23 after.
- That the new first round was sound once the hunt was clean. An independent review found [votes that split for 22 s](bugs/bugs-found.md) in the later rounds, as they had before.

## Set aside, by reasoning

- **Running singles as they are saved**, and not at the cut. It would leave nearly the whole two seconds as slack. But a client would be told
  *success* for a block that does not exist for up to a second, and reads would show part of a block.
- **Deserting a leader for its delay alone.** Changing leader costs about as much as a delay of 300 ms does, and a busy leader looks like a slow one.
- **Heartbeats from a second thread**, so that a busy leader is never silent. It would also keep a stuck one in office.

## What is left

Two replicas of five that each lead, turn slow and then die, all within one single's wait, would by reasoning still pass 2 s at 20 ms each way. So may any
failover across more distance. On real machines with 5% loss on every link, 30 s had 15 elections that no fault called for ([`real-machines.md`](runs/real-machines.md)); no single passed 1.6 s.
The first stall of a leader that has been quiet costs an election if it lasts over about 150 ms; before, that took 250 ms.
