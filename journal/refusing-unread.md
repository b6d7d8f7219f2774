# Keeping an overloaded machine at work

## The problem

At two to three times its capacity, a small machine served a third to two thirds of what it could (bug 840). Each cause was found by threads' own accounts, profiles, and counts for each second.

The nodes had four cores and the driver two, with files in memory. Other work shared the host, and **its speed changed by up to four times within minutes**. So only runs in turn, and only large differences, mean anything.
The load steps from 1,500 tx/s to the rate given for six or seven seconds, and a fifth of it is bundles. There are three ledgers, three archives and three gateways. *Served* is from two seconds after the step.
In a *storm*, a changed driver asks another gateway about everything that has had no answer for 500 ms. The usual driver does that for a twentieth.

## Where the time went

This is the first collapse that was traced, on five ledgers, in core-seconds of about 19.

| offered | served | ledgers' own threads | gateways | singles' first checks |
| --- | --- | --- | --- | --- |
| 20,000 | 16,303 | 6.8 | 2.4 | 3.7 |
| 45,000 | 5,680 | 7.4 | 4.6 | 2.2 |

1. **Checks run at a low priority, so an answer waits 200 to 400 ms for a processor, however little is asked.** The gateway took that for a queue of its own making, and shrank its window to 64. Six windows of 64, at 250 ms, are the 1,500 singles a second that a flood's first seconds served.
2. **That put the ledgers under 2,000 singles a second, where every replica checks each again** at normal priority. The second check then took a quarter of the machine, and so kept them there.
3. **Each gateway gave the builder 2,048 bundles at once**, which is seconds of this machine's checks.
4. **A call is answered as a whole.** A refused single was not told so until the bundles of its call had queued for up to 2.7 s. Its client had by then sent it twice more, and its wait counts from the first attempt.
5. **A refused transaction cost a gateway about 20 µs**, at normal priority: JSON, the digest, the queue and the answer.

## What is built

| change | by itself |
| --- | --- |
| A ledger's window falls to 256, and the round trip is timed anew there. | On the test bench, a leader that can save 8,000 a second and whose answers slow by 300 ms saved 426 in its worst second, and now 7,451. On real processes the flood's first two seconds served 7,407 and 13,560 singles, against 1,812 and 2,670. |
| A builder's first window is 256. **Undone.** | Not separated: one pair of runs showed nothing beyond the noise. In a story it got 72% of a burst of 10,000 good bundles refused. The figures on this page were taken with it. |
| A queued bundle waits only 300 ms once something else in its call has been refused. | Not separated from the next row. The two together took 11,358 served to 19,908, and bundles' p99 from 3.1 s to 1.8, in one pair. |
| While the machine is short of processors, a connection that queues keep refusing is read at 1.3 times the rate at which it is served. The rest of its sends are refused unread (`rpc/overload/door.rs`). | With the others in place: 17,270 to 20,525 at 45,000 offered, and 18,277 to 19,070 in a storm. |

The door cannot know whose queue an unread transaction is for, so it may refuse one for a group that has room. That is why it shuts only while the port's thread waits for a processor for longer than it runs.
It ignores the refusals of a ledger that is down or behind, and a proxy's shared connections. Raw Ethereum transactions pass it.

## Before and after

*Before* is `1f7fb556`. *After* also has overlapping rounds. Offered 20,000, it served all, in the minute before the first pair.

| | served, before | after | singles over 2 s, before | after |
| --- | --- | --- | --- | --- |
| one builder group, 50,000 | 13,907; 14,686 | 20,958; **13,826** | 0; 232 | 0; **205** |
| the same in a storm | 12,294 | 19,899 | 0 | 0 |
| four builder groups, 32,000 in a storm | 1,531 | **6,625** | 956 | **124** |

With four groups and 14,000 offered, it served 9,089 just before that pair, and 12,988 at another time.
On a build between the two, four groups with short-lived bundles, a slow ledger and a storm served 5,654 of a capacity of about 7,000, against 4,494, and 256 singles took up to 2.5 s.

## What failed, or was left out

- **Checks at normal priority, or at `nice` 5 with the port's threads:** 1,362 and 2,954 served, with singles of 12 and 19 s. The host was very slow then, but elections and a storm came only with these.
- **Ledgers' checks of singles at `nice` 5:** twice the singles and half the bundles, with 145 late. **Bundles' checks at `nice` 15:** half the total. One run each.
- **No second check in an overload** served about a quarter more. It would widen known issue 6a, so it stays.
- **A floor of 256 for builders too, or timing the round trip with 320 under way,** let a slow leader's queue pass for distance. Two older tests caught it.
- **A wrong guess: that reading refused work was the main cause.** The door came first, and alone gave an eighth.

## What is left

- **With four builder groups, bundles take the processors from singles**, since each leader's checks get the same share. Nine tenths and the 2 s are both missed.
- Singles of a flood's first second can still take just over 2 s from their first attempt, when the host is slow.
- **A leader that becomes far** has singles refused for six seconds on the test bench, though it has room (905). The window must shrink to its floor before the new round trip is believed. Letting a far leader's window grow faster gained one second, and was left out.
  On real processes, a ledger that was moved 150 ms away refused about 1,700 singles in the two runs of six in which that also cost an election. Pings could tell the gateway the new distance.
- The few singles that `on-sale` and `capacity` once refused below the capacity were not traced. They need a machine of full size.
