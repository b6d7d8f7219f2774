# Five rules for overload

## The problem

Overload had been met one failure at a time ([overload.md](overload.md), [sharing.md](sharing.md), bugs [35](bugs/35-backlogs-of-down-ledgers.md) to [37](bugs/37-late-singles-under-overload.md)).
On the way of a send alone there were four ideas of fairness (credit, heavy connections, heavy accounts, heavy transactions) and three loops on one slot's lateness.
They all refused what did not fit into the *next* slot, so 200,000 bundles in one second were mostly refused though the network was idle a moment later.

## What is built

| rule | type | where it is applied | what it replaced |
| --- | --- | --- | --- |
| Space | `Space`, `leaves_enough` | a client's waits and pending weight; a gateway's weight at a leader; a down ledger's backlog; what waits for a slow ledger | wait shares, the bounds on unacknowledged, undecided and unchecked bundles, two bounds on backlogs |
| Delay | `Delay` | a gateway's queue; the builder's line; each ledger that is behind | the backlog's forecast and its shortfall, the time to take office, the least overload, shedding by the delay of checks, the quota, two bounds on what is left over, staging's delay |
| Fair queue | `FairQueue`, `Window` | a gateway's sends; a backlog's way to its ledger | probation, the heavy connections' share, the count of accounts with its halving |
| Waste | `Waste` | a gateway | the same record, less its part in probation |
| Link size | `LinkSize` | [the slot](the-new-slot.md), and the pace of intake | caps, quota, extension |

Three choices were not obvious.

**The builder's line keeps its order.** A fair queue there would reorder a wallet's bundles and a hot event's buyers, and the draft is drawn up as bundles arrive, so a late
one finds it full anyway. Instead a gateway says how much each sender has pending, and a *light* sender's bundle may overfill the link by a quarter. That is one bit for the slot to know.
It is `fq_codel`'s sparse flow. Reasoned alternatives: the rule of space on the link gives a lone busy sender half of it, or, made generous, leaves nothing for late light ones;
a water level for each sender is not known in the first slot of a burst, which is the one that matters.

**A deadline has two values.** A queue that takes a burst would stand full in an overload. So once over an eighth is refused, deadlines shrink until 2 s after that ends.
Without those 2 s the queue went back and forth between 1,650 and 12,150 bundles on the gateway's test bench, and with them it stays between 1,750 and 2,700.
And no forecast counts until the queue has stood for as long as one may wait, since a leader that keeps up shows nothing of its rate. That one sentence did what the time to take office did with three constants,
and also where that failed (known issue 26).

**Backlogs are by age.** What has waited two slots is staged in a lane of its own, behind a window, whatever the cause. A lane for "ledgers that were down" would also have slowed a mere election.

## What each change gains by itself

On a 32-core EPYC with everything on it, 6 million accounts and 2 s of warm-up. The floods are shortened to 6 to 12 s. **Each figure is one run**, and one lost slot moves it by a second.
Waits are the longest, in ms. The second block also has the new slot, hints and the new public port, so only rows within a block can be compared.

| | `burst`: refused; its wait; others' | `twice-in-bundles`: bundles served a second | `twice-in-singles`: served; longest single |
| --- | --- | --- | --- |
| the rules, with no pace, on the old slot | 91,473; 7,154; 7,069; an election | 23,000 | 170,000; 3,457 |
| | | | |
| on the new slot, with a first link of 131,072 and no pace | 0; 3,737; 2,838 | 20,700; an election | |
| with the pace | 0; 5,524; 3,811 | 29,100 | 231,000; 2,132 |
| with the pace, and a first link of 90,000 | 0; 3,065; 2,245 | | |
| with the pace, slower growth, the way past the window, and the fixed close | not run | 49,000, in seconds 4 to 8 about 68,000 | not run |

- **A wrong guess: that a long line is free.** The first version only let the builder's line grow to three links. Saving is about twice as fast as linking, and both use one thread. So intake made
  links late, the controller shrank them, and the line grew further: `on-sale` had a p99 of 9,610 ms, where the quota had given 2,700 to 5,600. **The pace** (`pace.rs`) holds busy senders' calls to the rate of the links,
  so the queue is in the gateways, and they refuse: the leader refused 555,842 bundles without it, each of which it had to decode, and none with it. In the burst it showed no gain.
- **A link's size must be proven.** After an ordinary day the controller stood at its maximum, and the burst's first link took over a second. It is now 131,072 until a link of about that size was in time.
  90,000 was better for the burst, but `on-sale` needs 106,000 in its first second.
- **Every third slot was lost** in the overload: a link that followed a lost slot had the thread to itself, so the next grew from 45,000 bundles to 70,000 and was booked after its slot. A busy link now grows by an eighth at most.
- **A light sender must pass the window too.** With the pace a builder's window stays full for up to a second, and 3,144 of 8,800 ordinary tickets were refused behind it.
- **Late singles came only in an overload's first second**, before deadlines shrink: that second's p99 was 1,934, and the later ones' 1,196 to 1,540. So once a queue has stood for 0.4 s, a single gets 350 ms less.
  And a leader refuses a copy that overlaps one which it has refused as late.
- **Polls, relays and retries** are bounded by the window, since only what is in it can be relayed or sent again. In 11 s of overload the builder got 1,521 relayed calls, and the gateways made 583 polls. A leader that is heard is no longer polled. What that gains was not measured. The followers are polled at once after a change of leader.

The roofline for bundles is the builder's thread: at the 17 µs each that was profiled at `on-sale`, 59,000 a second, and at the 85% that a link may use, 50,000.
The last row is about what `only-bundles` carried with nothing refused (49,000). Its best seconds beat the roofline, so a bundle of two steps in a large link costs less than 17 µs.

`long-outage` met its bounds on three cores, with the first version. `builder-outage` on seven cores then had 4,190 bundles refused, where 15,000 to 18,000 had been. A bundle could wait
2 s in its gateway then and can wait 3 s now, but that was not run again at full size. Wider windows that never shrink did not help `hot-ledger`: 129,000 served and 67,717 singles refused, against 133,000 and 9,804.

## Is Waste needed?

Yes. Two ledgers and 400 honest transactions a second, beside 15,000 replays and 5,000 unfunded singles a second from strangers at the same address, who reconnect when they are refused.
A development build on a busy machine, 12 s, in turn:

| | strangers' that reached a leader, of 220,000 | ledgers' CPU, s | honest refused | longest single, ms |
| --- | --- | --- | --- | --- |
| with Waste | 126,000; 125,000 | 10.9; 12.3 | 0; 0 | 1,061; 1,083 |
| without | 220,000; 207,000 | 17.2; 16.0 | 0; 26 | 1,150; 1,202 |

A fair queue shares the leader by connection, and a stranger has many. It also gives a flood all idle capacity, which on a shared machine is other groups'.
Reconnecting still gets more than half through, by each connection's opening credit.

## Mechanisms, constants and lines

Counted in the files that admit sends: the gateway's `overload/` and `sends.rs`, the group's `overload/` and `leadership.rs`, the builder's admission and staging, and the ledger's admission. Tests and the fixed bounds on messages are left out.

| | before | after |
| --- | --- | --- |
| mechanisms | 22 | 4 rules, and 8 others |
| named constants | 65 | 57 |
| lines | 2,361 | 3,040 |

**There are more lines, not fewer.** The queue for bursts, light senders, the pace, the lanes and the counts by rule are new, and the shared types have their own documentation.

The eight: the heavy transactions' share (`Load`), a single's deadline at its leader, a block's size, the pace of intake, the lanes of staging, the screening of a backlog with its excuses,
the share of a ledger's room for stranded bundles, and a caller's allowance for reads. The last two are fixed shares among few known parties, and Space would have been no shorter.
Screening stays because Space tells senders apart only by address, and a stranger can share the honest clients'.

## What is left

- **In a mixed overload bundles wait longer than they did.** On a noisy host, 7 s of `capacity` gave them a p99 of 6 to 8 s, even at seven tenths of its rate, where the quota had given 2.4 to 3.2 s at the full rate on a quiet one.
  Part of that is by design, since an overload's first seconds are queued like a burst. Whether the window or the pace also holds bundles back on a busy machine is not known: the runs that were to show it ran out of time.
- Other people's bundles took 2.2 to 3.8 s beside the burst, and the target is 2 s.
- A single's wait in sockets, and at a first gateway that never passed it on, is timed by nobody. Closing that needs a client that says how long it has been trying.
- A crowd of separate connections is all light. Its bundles are not paced, and other people's wait in line behind them.
- A stranger with several addresses, or with the honest clients' own, can still fill the backlog of a ledger that is down.
- Weight is a poor measure of the builder's thread, which works by the bundle. One first size cannot suit both a burst of two steps and `on-sale`'s mix.
