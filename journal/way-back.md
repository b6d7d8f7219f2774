# The way back from wrong clocks

## The problem

Two of three hosts booted 3 hours ahead, and were corrected 5 s later. The group's time never went back, so it closed the gap at 5%, in 60 hours. Meanwhile it refused good transactions as
expired, and it had failed the pending ones early. With 8 days of error and a retention of 7, it pruned everything. In the simulator, with clocks that are far off and no other fault, 15 of the first 40 seeds failed.

Every host booting a week ahead looks exactly like a network that was off for a week, and that must start at once. So evidence can make a jump rare, but never safe. Service has to follow the clocks,
and there has to be a way back. Three things stood in it: slot numbers, forgotten ids, and whatever else cannot be undone. All options below are reasoned, not built.

## Slot numbers

They rise, name one block each, and are common to the ledgers of a link.

| option | why not |
| --- | --- |
| Let them go back, and skip those that were used | The ledger stalls when the true time gets there, for as long as the fault lasted. |
| An era for each group, beside the slot | A bundle's status names one slot for all its ledgers. Votes, certificates, receipts and every read by slot would need each ledger's era. |
| One era for the network, in the number's high bits | Below 2^53 there is room for a few thousand, which one lying ledger uses up. |
| Count slots by running time alone | After any restart they no longer tell the time. |
| **The time in slots plus an offset; the highest offset wins** | Chosen. Nothing that keys or compares by slot changes. |

The offset is in each header, so that expiry can still be audited. It changes at a slot's start, or a ledger could be made to cut twice in one. The builder passes it on in the middle of a slot, so that all
ledgers change at the same cut. A wrong or lying ledger can thus move everyone's slot *numbers*, and nobody's time. They are bounded by 500 for each millisecond since 1970: a fixed bound, once reached, would close the way back for good.
That bound alone let a lying ledger close it all the same, so builders now give each ledger [an allowance](runs/a-ledgers-lies.md).

A builder does not raise the offset when its own time goes back, unless its last link is ahead. Its numbers need only fit the ledgers'.

## Ids

An id must be in memory for as long as its second of expiry is open. Once it has left, that second is closed.

| option | why not |
| --- | --- |
| Retire by running time since the id was recorded | Ten minutes of ids in memory for everyone, where a wallet's usual minute would do. |
| Read the ids back from the disk | Applying would have to read, and could fail. Pruned ids are gone anyway. |
| Never believe a step | After a week off, a week of ids stays in memory. |
| **Doubt a step for a day, or until a million ids agree** | Chosen. While a group is over a lifetime ahead, no wallet with a right clock gets an id in, so the ids are evidence from beyond its own hosts. |

Even a step that was wrongly believed must not close a week. So the registry remembers which seconds had ids, and going back reopens the rest. Its shelf is keyed by lap and second, so that pruning follows the order in which
things really happened. An id that expires in years would have pinned the journal's start, so old seconds are copied forward.

## Pruning and expiry

Each housekeeping entry carries the leader's uptime since the last. The sum is never more than the true time. A group notes how far its history has come at up to 256 running times in a retention, and prunes to the note that is
one retention old. No clock enters into that. A pending bundle keeps the running time at which its life will be over, and is not failed more than 10 s before.

That life is the whole rule. After a step back, a bundle whose expiry is now further off than any lifetime can never land, and fails 10 s after its life.
At first it was kept for another whole lifetime, which the independent check saw as ten bundles that never ended. One whose expiry is within reach is
kept until then: a wallet with a right clock may have sent it, and `expired` would be false.

The same check saw what a group saved while 400 s behind stay pending for 285 s past its expiry. That stays. These two histories are the same to the group,
entry for entry: its clocks go back wrongly, it saves, and they are corrected; or they were ahead from its founding, are corrected, it saves, and they go wrong again.

| option, reasoned | why not |
| --- | --- |
| Fail at once what has expired by the new time | Any wrong step forward fails all that is pending, falsely. |
| Do so only if the step undoes an earlier one back | It does so in the second history, which a host with a bad clock battery would play out. |
| Refuse, after a step back, what has expired by the earlier time | A group that was founded ahead would refuse everything. |
| **Let it have its life** | Chosen. Promise 8 is kept; an outcome that is already certain is told late. |

## What was wrong at first

- The first plan was a frontier of ids that follows the time as it was ten minutes ago. It closes the future as soon as a fault outlasts those minutes.
- The builder took a ledger's time to fall by 10% at most, since a pulse may be held up. After a step back of 3 hours it would have been 30 hours behind.
- Bundles that a step had left pending were still drafted and staged, and took the room of good ones.
- A step was measured from the last housekeeping, so one before the first was believed (seed 70013487). Ids from both sides of it were retired together, which closed the five minutes between them.
  It is now measured from the group's first entry.
- Slewing alone cannot keep the 30 s even for 2 s of error, which takes 40 s. So every error that lasts ends in a step.

## Measured, in simulated time

300 seeds with wrong clocks or a week off, on top of their other faults, passed at the first run (1000 to 1299), and so did 200 with no other fault (2000 to 2199).
Four seeds with clocks wrong for an hour pass (3000 to 3003). Two seeds failed through the simulator's own fault: 3001, which could not fetch 14,000 blocks in its two minutes at the end,
and 69, where a change of grants cost the timed bundle a slot.

With the singles that an episode spares timed, and `expired` excused only where a group was ahead, seeds 0 to 199 pass with all their other faults.
Before a bundle ended with its life, one of 260 seeds with no other fault showed that it did not (258). On real processes, the independent check's
seed 703 then kept every safety promise, and still found five transactions pending that had been saved 400 s behind.

## What is left

- A group whose clocks are mostly behind cannot know it, and lands singles that much after their expiry. A gateway could refuse them by its own clock, but then one wrong clock would do what now takes a majority.
- The check of a record dates a hold by its ledger's time. One that was settled after that time went back (seed 70002319) is recognised if it is dated before its own seal.
  After a step shorter than the hold, a true `held` may still be called false.
- A group that is founded on clocks ahead has no earlier time to doubt them by. If it takes transactions meanwhile, their seconds are closed when the true time gets there.
- A builder group that was added later could become the home of ids that were saved in a wrong future. That was [fixed later](bugs/07-second-home.md).
