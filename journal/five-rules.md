# Five rules for overload

## The problem

Overload had been met one failure at a time ([overload.md](overload.md), [sharing.md](sharing.md), bugs [35](bug-35-backlogs-of-down-ledgers.md) to [37](bug-37-late-singles-under-overload.md)).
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

MEASURED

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
| named constants | 65 | CONSTS |
| lines | 2,361 | LINES |

**There are more lines, not fewer.** The queue for bursts, light senders, the pace, the lanes and the counts by rule are new, and the shared types have their own documentation.

The eight: the heavy transactions' share (`Load`), a single's deadline at its leader, a block's size, the pace of intake, the lanes of staging, the screening of a backlog with its excuses,
the share of a ledger's room for stranded bundles, and a caller's allowance for reads. The last two are fixed shares among few known parties, and Space would have been no shorter.
Screening stays because Space tells senders apart only by address, and a stranger can share the honest clients'.

## What is left

LEFT
