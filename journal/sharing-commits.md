# Fewer commits

## The problem

With rounds, `tidewell` took 7.2 to 8.8 cores for 8,000 tx/s. Over half of that is the ledgers' own threads, and their profile is flat: no function but signatures has 2%.
A thread that wakes finds nothing in its caches, so the cost follows the number of turns. One commit is 14 messages, and nine wakes for the replicas' writes.

A ledger's log showed about 86 writes a second: 25 rounds, 25 decisions, 31 beats of singles, and the slot's own. The builder's had 200 for bundles.

## What was changed

- **Singles share the write of a round's decision.** Gateways' beats were 32 ms apart, and now keep time with the rounds. A leader holds its singles for up to 16 ms if a decision is about to come, and logs them just after it.
  With the round's own entry they would delay its vote and meet its holds, and an early single that meets a hold may have to wait for the cut.
- **The builder's beat is 10 ms, and not 5.** The last beat before a round is where it was, so only acknowledgements wait longer.
- **A sender thread goes on duty by its core thread's processor time.** It went by the time that this was not asleep. So on a busy machine, threads that were a quarter busy each got a helper that wakes 6,000 times a second.
- Followers no longer work out the archives' continuity several times in each turn.

## What each gains

`tidewell` at 2,640 tx/s on one ledger of each kind, for 6 s on five cores of a busy machine, with data in memory. Neighbours change all costs by a quarter, so each role's cost is given as a multiple of another's, which the change does not touch.
Runs alternated, in one binary with switches. Each cell lists every run.

| singles share the write | off | on |
| --- | --- | --- |
| ledgers' fsyncs | 6,162, 6,079, 5,983, 6,112, 6,203 | 4,746, 4,294, 4,301, 4,324, 4,651 |
| archives' fsyncs | 6,821, 6,612, 6,354, 6,637, 6,837 | 5,655, 5,219, 5,210, 5,391, 5,502 |
| ledgers' CPU, if the builder's is 1 | 2.97, 2.99, 3.11, 2.93, 2.99 | 2.79, 2.65, 2.52, 2.74, 2.69 |
| singles' median, ms | 32, 33, 36, 32, 32 | 45, 40, 39, 43, 44 |
| their p99 | 61, 64, 72, 64, 64 | 88, 70, 65, 72, 74 |
| bundles' p99 | 92, 106, 134, 94, 100 | 108, 86, 76, 78, 90 |

So ledgers take a tenth less, and **singles wait about 9 ms longer**. Bundles may gain, since fewer votes queue behind singles.

| the builder's beat | 5 ms | 10 ms |
| --- | --- | --- |
| its fsyncs | 4,191, 4,217 | 2,704, 2,722 |
| archives' fsyncs | 7,398, 7,564 | 6,158, 6,072 |
| its CPU, if the ledgers' is 1 | 0.47, 0.45 | 0.35, 0.37 |
| p99 of bundles' acknowledgements, ms | 19, 18 | 25, 25 |

The other two changes are known only from one profile before and one after, of `capacity` at about 20,000 tx/s on those cores. Sender threads went from 6% of all samples to under half of one, though the core threads now do the sending. The continuity went from 0.6% to 0.4%.

**The target of 5.5 cores was not shown.** These gains add up to about an eighth of `tidewell`'s cost (reasoned), and no run on a whole machine was made with them alone.

## Wrong guesses

- **That the decision comes 12 ms into a round.** We first had the singles arrive at 8 ms. With few ledgers it comes at 5, so nearly all missed it, and fsyncs fell by only 8%. Listing one second of the log showed that.
- **That a leader may wait for a decision whenever there has been one lately.** Between real hosts rounds take over 100 ms, and singles would often have waited for nothing. It now expects the next by the last two gaps.
- **That the least gap between the builder's entries can stay 1 ms short of a beat.** One late entry then made the next nine late, and their bundles missed rounds.
- **That misses of the instruction TLB are the cost of a cold turn.** With each node's 50 MB of code copied to huge pages, a transaction cost 14.1 and 14.3 times the driver's share, against 13.4 and 13.6. The nodes then no longer share that code in the caches. Huge pages that they share were not tried.

## Not tried

All figures are reasoned from counts of messages, at the light load.

| | would gain | why not |
| --- | --- | --- |
| The core thread syncs the log itself, and another stands in if a message comes meanwhile | about 3% | It still sleeps in the fsync, and wakes as cold. |
| Only one follower is told of a commit at once | about 4% | Every answer would wait for that follower, and not for the faster of two. |
| A decision is confirmed and archived only with the next entry | Little: a client's read would hurry it most of the time. | |
| A client's read asks one follower and two archives first | about 6% | The same price as for commits. Reads are now a quarter of a ledger's messages. |
