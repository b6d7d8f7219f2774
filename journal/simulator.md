# The simulator

**The problem.** The ledger, builder and gateway had compiled and never run. Runs on real processes try a few faults a minute and
never the same timing twice, and the bugs that matter need a crash inside the few milliseconds in which a link is open.

## Choices

These were reasoned; only the simulator that is described here was built.

| choice | why |
| --- | --- |
| A host of our own, not `turmoil` or a paused `tokio` | The roles are plain state behind `Host` and `Disk`. A queue of events by millisecond is all that they need, and leaves nothing to make deterministic. |
| A job runs whole at the moment it is due; at a crash, the job that each serial lane is at runs on a disk that fails after a few operations | Otherwise every fsync would be atomic with its write, and a power loss would have nothing to tear. |
| A crash at a point lets the call run on, then drops all that it sent and spawned afterwards and puts the disk back | Unwinding from the middle of production code would be mistaken for a panic. |
| Clients never time out. They ask again only if their gateway dies, or tells them to | A client that polls hides a lost notice. This is how the lost outcome in `bugs-found.md` showed. |
| The same check as real runs, and "could not be checked" is a failure unless history was pruned | A second checker would be a second thing to get wrong. |
| Each seed turns on 15%, 40% or all of the kinds of fault | With all on, groups are mostly down and few singles are held to 2 s. |
| SplitMix64 written out, with separate dice for plan, traffic, faults and world | No library's upgrade changes a seed, and a change to the nodes leaves its plan alone. |

## What was wrong with the first version

Measured, on the first seeds.

- **Too little landed.** Users gave away tickets that they did not have, and ran out of money for good. 40 seeds opened 631 links and no single
  failed as `held`. With more issuing and fewer hopeless steps, 200 seeds had 4.
- **Random times miss open links.** Once up to half of the faults waited for a step of a slot, and more were aimed at builders, reads in doubt
  went from 187 in 200 seeds to 2,405 in 600, links offered again from 41 to 403, and `held` from 4 to 72.
- **Two false alarms on the 2 s promise.** A client that had been acknowledged by a sound gateway waited for the outcome on one drawn
  afresh, which was frozen or cut off. Keeping clients to one gateway ended the alarms, but then no wait at another gateway was timed. Now they move
  only to a sound one, and a single is held to the bound if both its gateways stay sound. The bound did not change.
- **One seed in many reaches two of the deliberate bugs.** `link-open-bundle` broke *once* in none of 300 ordinary seeds, and in 5 of 150 with
  bad weather alone: it needs a vote that comes more than a slot late. Hence `--faults`, which also served to hunt down the lossy leader.

## What it found

Eight bugs, all in [`bugs-found.md`](bugs/bugs-found.md). None was in the commit rule, the holds or the execution.

| bug | promise | seeds that showed it |
| --- | --- | --- |
| An old disk split a group in two | nearly all | 2 of 2,400 |
| A bundle that was never saved was acknowledged | saved | 4 of 40 |
| An outcome was never told | saved | 1 of 40 |
| A pause put a group's time seconds ahead | honest failure | 2 of 3,000 |
| Reordering starved a call | isolation | 2 of 600 |
| A leader on a lossy link kept the lead for too long | isolation | 3 of the first 3,000, on two versions of the code |
| A ledger acknowledged more singles than its block holds | isolation | 1 of some 5,000 |
| Two leaders in a row died, and a single took 2.05 s | isolation | 1 of 1,500 |

A fix moves every later message, so a seed that passes after it proves little. With its fix taken out again, the split group fails 8 of
the 40 seeds of its own test, and the false acknowledgement 19 of 200 ordinary seeds. The lost outcome failed none of those 200, so it has a
transcript in `crates/roles/ledger/tests`. For the lossy leader, seeds with bad links alone went from 3 failures in 400, after a first attempt, to none in 800.

Seeds 3384 and 3390 failed on one version and passed on the next by luck, so they were traced on the old one. 3390 was the lossy leader again.
The guess that 3384 was the overfull block was wrong: two leaders had died in a row.

## The long run

`superbuilder sim --from 2000000 --seeds 10000 --jobs 11`, on seeds never run before, at the commit "ledger: count the singles taken in while a
cut is on its way": **all passed**. That is 76.5 simulated hours, 3,917,960 transactions, 919,496 singles held to 2 s and 4,549 changes carried
through. It took 7 min 37 s on a busy machine: 0.44 s of one core a seed, in an optimised build with no bug planted.

| path | times reached | path | times reached |
| --- | --- | --- | --- |
| void part | 66,133 | instalment | 7,075 |
| `held` | 1,658 | election | 153,166 |
| read in doubt | 45,722 | rejoined by a leader's admission | 3,637 |
| link offered again | 6,734 | checkpoint fetched | 40,461 |
| stale base | 6,266 | damage found | 21,028 |

An earlier run of 10,000 was stopped at its first failure, which was the overfull block.

## Two more long runs, with stricter clients

An independent review found that clients which keep to one gateway excuse too much, so they now go on through any sound one
(`21df0b5`). That moves every draw: seeds from before it, 3384 among them, no longer replay the same run.

| commit | seeds | simulated hours | failed |
| --- | --- | --- | --- |
| `21df0b5` | 10,000 from 7,000,000 | 76.5 | 7009732: a false alarm of the check (`bugs-found.md`) |
| `81b8968` | 10,000 from 8,000,000 | 76.9 | 8001699, a fault beyond the promises; and **four misses of the 2 s promise**, since fixed |

In 8001699 a replica was mending a damaged block from its peers when the simulated operator destroyed both of them, to override on
it. No copy was left. The operator now waits until the survivor has nothing to fetch. It is worth knowing for a real override too.

A further run on `81b8968`, cut short, had one more miss of the 2 s, seed 5002341, which was not traced.

The four misses, of 881,346 singles held to 2 s, all have a delay of 20 ms each way, a leader that is degraded but alive, and a failover:

| seed, at `81b8968` | what happened | told after |
| --- | --- | --- |
| 8004460 | The leader's link gained 324 ms. It took 1.2 s to hand over, and the outcome was known only to it | 2,010 ms |
| 8004930 | A slow leader handed over, and its successor lost power on a bad link just after the cut | 2,017 ms |
| 8000429 | The leader's link turned slow and lossy at the cut, and then it died | 2,234 ms |
| 8000407 | Two leaders of five in a row had slow, lossy links | not yet saved at 2,179 ms |

In at least two the single was final in time, and only the word was late. [`failover.md`](failover.md) has what was done about them, and
[`older-checks.md`](runs/older-checks.md) the long runs since.

A second review found the clients still looser than they could be, though only when a gateway has a fault within the single's 2 s: a
resend through the same gateway can be taken for the first attempt, and a gateway excuses a single even if it had answered promptly.

## Excusing by the wait, not by the gateway

Patching each of those cases would have meant following one attempt from hop to hop. Instead, each millisecond in which none of a single's
calls and subscriptions is at a gateway that has been sound since it was sent is counted, whichever attempt made them. It is excused if
they add up to over 100 ms, or if it is still stuck when its time is up. Retries go to such a gateway whenever there is one.

Both rules judged the same 1,500 runs (seeds from 0), in which 143,780 singles went to a healthy ledger:

| held to 2 s | singles | of them late |
| --- | --- | --- |
| by both | 126,729 | 0 |
| by the new rule alone | 10,506 | 0 |
| by the old rule alone | 0 | |
| by neither | 6,545 | 1,616 |

In 6,000 more, from 9,000,000, the new rule alone held 44,815 singles, none of them late, and the old rule alone again none. Both found two late, in
seed 9001476.

The operator's guard before an override sees only damage that has been found, so in principle it could destroy the last good copy of damage that has
not. But a disk is harmed only while its node is down, and the scrub begins at the load and reads these small states in a job or two, sooner than
a replica rejoins and is elected. 6,000 overrides among corrupted disks, half of them with slow disks too, raised no false alarm. A real scrub takes far longer.
