# Where saving and commits wait

## The problem

In [`cloud`](runs/cloud-of-0.4.0.md), saving took 62 ms against a limit of 7, and a commit 22 against 5, while 45% of the processors' time was idle.

## The method

[A patch](where-saving-waits-probes.patch) of `02f93cbf` times each step on the node where it happens, and has a switch for each cure. Neighbours change these machines from minute to minute, so **the switches took turns within one run, two seconds each**. Each got 10 to 12 s of the peak.
Switches that hardly moved their own step still moved a bundle's wait by 10 to 20 ms, so **no gain below is sure by the wait alone**. All figures are means in ms, on twelve hosts at 50,000 tx/s, with the stalling and the robbed host.

## One bundle's way

The 62 ms were mostly the singles', which are 70% of the traffic and wait 19 ms for their beat and 8 for a shared entry. **A bundle is saved in 41 to 47 ms, and its round does not wait for the last 14 to 18 of them.**

| step | one round at a time | overlapping rounds | the limit |
| --- | --- | --- | --- |
| the gateway's port, and its beat | 5.6 | 5.5 | 0 |
| to the builder and back | 8.3 | 6.9 | 2 |
| the check of signatures, with its queue | 3.7 | 3.4 | 0 |
| gathering an entry | 3.6 | 3.7 | 0 |
| from there until its round begins | 77 | 47 | 5 |
| of which until all its ledgers have it | 26 | 24 | |
| from there until it is decided | 102 | 88 | 19 |
| the rest, mostly the decision's way to the archives | 12 | 10 | 0 |
| **at the gateway** | **212** | **165** | **26** |

These are two runs on different hosts. In the first, these turns came soon after two that did harm, and others took down to 184.

## One commit

| from its proposal until it is | the builder's entry | a ledger's | the busiest ledger's |
| --- | --- | --- | --- |
| on the leader's disk | 7.2 | 4.5 | 5.1 |
| committed | 9.5 | 8.9 | 11.4 |
| applied | 10.5 | 9.9 | 13.3 |
| confirmed by a follower's digest | 15.0 | 14.5 | 18.7 |
| **archived** | **24.2** | **23.2** | **26.1** |

- **A commit that others may hear of is two in a row,** since archives take only what is committed (rule 12). The limit of 5 ms counted one. A bundle has three such, and its save, so seven round trips with an fsync.
- **A round trip takes 5 to 8 ms under this load, and 2 when idle.** That is a call's time less the time for which its leader had it. The machines' traffic goes through tunnels on their own cores, and the nodes send about 95,000 messages a second.
- An fsync takes 3 to 4 ms. An archive's disk is always busy, so an entry waits 2.7 ms more for the batch before it. At the builder's leader that is 1.9, and at a ledger's 0.3.
- A check waits under 1 ms for its worker, and takes 1 to 3. A message that meets a turn waits 1 to 2 ms for its end, but 9 at the busiest EVM ledger.
- Ledgers', archives' and gateways' core threads wait for a core for 60 to 80% as long as they run, on hosts that are half idle. We did not find out why the kernel leaves cores idle meanwhile.

## The cures, each by itself

With overlapping rounds. The wait is a bundle's, at its gateway.

| | its own step | the wait | |
| --- | --- | --- | --- |
| none of those below, but the first | | 165 | |
| **Small reads are gathered for up to 16 ms** | 103,000 messages a second became 97,000 | it was 187 without | kept |
| **Bundles are sent ahead 24 ms before their round, and not 12** | until the round begins: 47 to 42. On busier hosts, 90 to 71 | 169. There, 296 to 261 | kept |
| A round takes bundles that are still on their way | until the round begins: 36, but 6% are read in vain | 166 | no |
| The builder gathers no entry | 3.7 to 1.5, and then 4.3 for the disk instead of 2.4 | 185 | no |
| Votes share an entry for 3 ms, and not 10 | | 173 | no |
| A round waits half as long for its last reads | 39 rounds a second instead of 29 | 175 | no |
| Each ledger's singles have beats of their own | | 167 | no |
| Earlier staging, and the three shorter waits together | | 178 | no |
| A beat of 50 ms, on the busier hosts | | 296 to 293 | no |

**The builder's thread runs for 80% of the time, so whatever adds messages or entries loses as much as it gains.** Its profile is flat: 16% applies the log, 10% reads sockets, 7% drafts, 5% signs and 5% checks votes.

What was kept, and why it should cost a quiet machine nothing (reasoned):

- Each message of reads costs its leader a barrier with two followers and three archives, and a cross-check. Six gateways sent one every 4 ms, though the answers took over 30. The gap is now up to two thirds of the time that answers take, in steps of 4, 8 and 16 ms, and the gateways send at the same moments. Reads took no longer for it: 45 ms against 47.
- The lead for staging is the builder's own commit time, up to three quarters of a beat, if that is more than it was. The trial had a fixed 24 ms, which is about what that comes to there.

These were tried with one round at a time, where turns of the plain code took 212:

| | the wait | |
| --- | --- | --- |
| Checks run at normal priority | 184 | Their own step gained under 1 ms, so this is probably chance. The low priority keeps a flood of checks from starving a leader. |
| Core and log threads ask the scheduler for short slices | 194 | They waited for a core as long as before. |
| No sender thread | 211 | The builder's thread ran for 80% instead of 72. |
| Core and log threads have real-time priority | 728 | They no longer queued, and commits took 1.3 to 1.9 times as long. It probably starved the tunnels. |
| Idle cores spin, at the lowest priority | 883 | Core threads queued two to four times as long. |

## Busy leaders on one host (723)

It stays open. The two busiest ledgers' leaders shared a host, and their threads waited for a core for a fifth of the time. That cost their votes 3 to 4 ms and their reads 1, beside the mean of all ledgers, and part of that is their own load.
`init` already gives groups that follow each other different first leaders, and cannot know which will be busy. In `cloud` the plan itself puts all replicas of both on the same three hosts, of which one is robbed, so no choice of leaders has room to help.
Leaders that move by load would need a signal that does not move with them, and that was not tried.

## Not tried

| | would gain (reasoned) | why not |
| --- | --- | --- |
| Archives write an entry while its group commits it | 8 ms three times | They would hold entries that may never be committed, which changes every recovery and restore. |
| Two writes of a log at a time | 2 to 3 ms, five times | After a power cut, only the last batch may be torn. Any other counts as damage. |
| A round reads for bundles whose entry is not yet committed | 10 ms | A bundle gets its turn in the line only when that is applied. |

## Wrong guesses

- That saving was the largest wait after the votes. The measure mixed singles with bundles.
- That checks, or their low priority, took much of it.
- That priorities would cure the queue for cores.
