# Keep the lead off machines that stall

## The problem

A round waits for the slowest of its ledgers, and on [rented machines](runs/cloud.md) some host is always short of time. Three things showed in the first runs:

- The builder's leader stayed on a host that was stopped for 120 ms in every second, for as long as that lasted.
- After the loss of a zone, 7 or 8 of the 31 leaders were elected on the host that we robbed of a third of its time.
- Real neighbours took 30 to 55% of single hosts, for minutes. When such a host had busy leaders, rounds went from 160 ms to between 370 and 500, and singles were refused.

A slow leader already handed over. But its *lag* was made of the least of its last round trips and fsyncs, so that one busy moment moves nothing. A machine that is quick between its stalls looked sound.

## Options

| | | |
| --- | --- | --- |
| Go by the worst round trips, or by the core thread's long turns | Both include a replica's own work. A leader has more of that, so it would always look worse than its followers, and the lead would go round. | by reasoning, no |
| A thread that only sleeps, and notes how late it wakes | It sees the same on leaders and followers, whatever stops the process. | **built** |
| The kernel's count of stolen time | With the thread alone, a host that lost 27 to 51% to real neighbours kept seven of its nine leaders. That time goes in pieces of a few ms. | **built**, for what is beyond a tenth |
| Let rounds go on without a slow ledger | That would also cure a slow EVM ledger. [The model has not checked it](rounds.md#whom-a-round-waits-for). | not built |

The larger of the two figures, in ms a second, is added to the replica's lag. No rule is new: a leader whose lag is over twice a peer's and 60 ms more hands over, a voter with more lag lets the others stand first,
and the lead does not return to a home that is slow. So machines that all stall alike move nothing. One freeze counts as 250 ms at most, which is too little by itself.

## What it gains, and costs

These are single runs of 90 s, each beside other neighbours and with that hour's other changes.

| | before | with the thread | with both |
| --- | --- | --- | --- |
| the host that stalls for 120 ms a second lost its 8 leaders after | never | 4 to 6 s | 4 to 8 s |
| leaders on the host that we rob, after the loss of the zone | 8 | 0 | 1 |
| leaders left on a host that real neighbours robbed of over a third | 7 of 8, and 9 of 9, in a run of ten minutes | 7 of 7, and 7 of 9 | 0 of 7 on one, and 8 of 8 on one whose only peer was the host that we rob |
| bundles' p99, ms | 751 | 1,545, with another bug | 1,098 |

**So the leaders move as they should, and no gain in the p99 is shown.** The neighbours differed more between those runs than the builds did: in the first, no host with busy leaders lost over 13%.
A move cost no wait that stands out. Eight leaders moved within 3 s at a fifth of the peak, and the p99 of those seconds was 307 and 398 ms, against 226 to 288 around them.

In [the last ten minutes](runs/cloud.md#the-runs), with both, the stalling host led 0.3 groups on average and the robbed one none. Bundles' p99 was 836 ms against 1,935 in the first, on other machines and with the whole day's changes.

The thread first woke every 25 ms, which cost 0.16 cores for 60 replicas on those machines, or 70 µs a waking. It now sleeps for 50 ms on average, and took 0.07 cores for 93 replicas. With naps of exactly that length it missed every one of a series of stalls that came each 163 ms, so their lengths are drawn.

## Time spent waiting for a core: not counted

In the last run, core threads on the busiest hosts waited for a core for 19 to 32% of the time, while another host was 22% busy. That run's samples show what would happen if those waits were added to the lag.

| ms a second that a core thread waited | leaders | followers |
| --- | --- | --- |
| on a host that was 70% busy | 187 to 228 | 23 to 63 |
| on one that was 38% busy | 43 to 83 | 50 to 77 |

The followers on the first host were of quiet ledgers, and those on the second of busy ones. A thread waits in proportion to how often it wakes, so **the figure follows the replica's own work as well as its host's**.
It would have moved 18 of the 31 leaders at once, six of them to one host, and a lead that makes its host busy would then move again. On one shared machine, a leader would look worse than its followers.

The share of the host that *other* processes use does not change with the lead, and on one machine is least for the leader. It would have left the builder's leader where it was (42%), and moved its three smaller neighbours (62 to 64%).
It was not built either. Replicas report one figure, and a leader goes only if its own is twice a peer's. So a sound host that is merely busy would no longer look clearly better than a robbed one, and `cloud`'s busiest ledger has just those two left.
That needs a second figure in the replicas' reports, and a way for one host's groups to leave one at a time. Until then, an operator places the busiest leaders.

## What is left

- Once a zone is lost, every commit needs both replicas and both archives that are left, stalling or not.
- Gateways are not moved. A client has to leave a slow one by itself.
- The simulator's hosts report no stalls, so only the tests of one group and real processes run this.
