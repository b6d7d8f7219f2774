# Checking the slot of batches

**The problem.** The slot was rewritten: a link grows by batches, a ledger holds each as it comes, a vote may cover only the start of
a candidate, and outcomes are told before they are stored. The prototype had been tried with one fault, and had failed it at first. Light load
never makes a second batch, so every existing seed and story would have passed without running the new code.

## What reading the design found

These were found before the code was written, and are now [rules](../docs/internals/protocol.md#batches).

| the plan said | what would have happened | rule |
| --- | --- | --- |
| Several groups' batches are held as they arrive. | A block lists parts group by group, so it would replay in another order than it ran in. Over the cap that can revert a part. Two rivals could also each win one ledger, in every slot. | B4, B5 |
| A vote is logged when it comes. | A ledger that seals early makes the link look decided. Its certificate is signed, the link grows, and another ledger refuses that certificate for good. | B2 |
| A late bundle may fail for anything but a lack of funds. | It may need no new key, so nothing is read for it, and the copy can be older than the bundle. | B10 |
| A ledger may drop its holds until it votes. | A bundle could fail as `held` by a part that is in no block. | B6, B8 |

## The model check

It drives the real state machines, as [before](model-check.md). New: a builder logs a batch at any moment, every run of a candidate's places is an
offer, a ledger logs any of them untrimmed, and each step is also taken by a replica that has just restarted from a checkpoint. It found no bug in the machines.

| scenario | batches in | states | steps on real machines |
| --- | --- | --- | --- |
| two bundles on three ledgers, with vetoes | slot 1 of 2 | 1,662,643 | 34,970 |
| a payment, and a bundle and a single that spend it | slot 2 of 2 | 611,591 | 50,961 |
| the same, while the time goes back | slot 1 of 2 | 2,600,123 | 76,447 |
| a payment, and two bundles that spend it | one slot | 154,812 | 101,496 |
| two groups that want the same money | one slot | 615,787 | 5,698 |

Each takes 5 to 42 s on a busy machine. Six planted bugs are caught: `hold-any-batch`, `commit-beyond-vote`, `grow-after-vote`, `lend-twice`, `forget-held-batches` and `pending-after-told`.

- **Batches in both slots were too many.** Two groups took 33 million states and 178 s with only the ledgers' half of the change, and two other scenarios had not ended after two minutes.
- **A false alarm.** The model took two ledgers for the same if they differed only in a part that was already void. A certificate must still list that part, so an honest one was refused.
- **It does not cover** the leaders, and so not B5, B10 or B11, nor the state's cap, and so not the reason for B4.

## The simulator

| option | |
| --- | --- |
| Rewrite each story for the new slot | Not chosen. A story sets its scene by the times of one batch, which is still the slot under light load. |
| Keep every story as it is, and count its waits from the close | Chosen. With a close of 0 each story is the same to the millisecond. `STORY_CLOSE_PERCENT` tells all of them with batches. |
| Have half of the seeds draw a close | Chosen. The other half keeps testing one batch. |

With a close of 30%, 563 of 588 stories passed. Most of the others need one batch to set their scene, or are expected failures that then pass. These were real:

- **A receipt was pruned 58 ms too soon.** A link's retention began when it was opened, which is now up to half a slot before it is decided. It begins at the decision now.
- **An override went on from a history in which a link was decided twice.** That has nothing to do with batches: they only changed the timing. A witness now logs its last mark from before a silence.

One kept seed failed for an older reason. With slots of 100 ms and slow machines, each link reached its ledgers about 10 ms after the slot's end, so a bundle landed by luck.
Giving that seed longer slots would have hidden it. A ledger now stays open up to a quarter of such a slot longer. In that seed, blocks with a link in them went from 8 (13 with the old slot) to between 67 and 96.

**A test of slack sat at its bound.** With leaders that fail and 20 ms each way, fewer than one single in 2,000 may take 1.5 s. It failed on its 200 seeds, and the first guess blamed the last few commits.
On 400 other seeds the builds before and after them were level. The slow singles had just missed a cut, and their leader had failed just after the next. Their outcomes then waited for the new
leader to confirm a read, or for a poll that came 140 ms later. A gateway now polls the followers as soon as it hears of a new leader.

| seeds 0 to 600 | singles from 1.5 s | of |
| --- | --- | --- |
| before the slot was rewritten | 17 | 48,908 |
| after that and the other changes of this release | 30 | 52,140 |
| with the poll at once | 13 | 51,788 |

**That test still fails, by one single,** and is kept as an expected failure with its bound unchanged. Its own 200 seeds have 9 such singles, and five are behind one pair of failovers.
[Polling every 30 ms for 250 ms after an election](proving-the-new-slot-more-polls.patch) left 8, all in two seeds, and missed the bound too. It was not tried on more seeds, and was left out.
From an election to a single's outcome there are four round trips: the new leader's first entry, the cut, the archives, and the way to the gateway.

**One single took 2.1 s on a ledger that was still 2.5 s ahead after its clocks had jumped.** It was saved as it expired by that time, and missed the cut. It could then neither land, nor fail until a second
before its true expiry. That follows from rule 8, and was not changed. It has an expected failure, and the simulator now excuses just such singles.

A lying ledger first also voted before its seal. That failed a seed for the liar's own reads, and a builder cannot tell it from an early seal, so it was taken out.
It came back in seed 2621, where another lie had first altered the answer. The liar then hid a lender, and refused its own certificate. It now goes by its true answer.

Fresh seeds, on builds along the way: 575 in all modes of the sweep and 480 in five of them, with no failure.

## The time that the planted bugs take

They took 8 minutes of CI: three builds, and then one hunt after another, each in batches of 24 seeds that waited for their slowest.

| change | what it gains by itself |
| --- | --- |
| One build for the seeds, the stories and the model | Two builds of the workspace's crates fewer. Not timed alone. |
| A story for `look-without-bound` | Its hunt had found nothing after 320 seeds and 4 minutes of 4 cores. The story takes seconds. |
| Hunts side by side, in batches that grow from 4 seeds to 32 | Of 29 hunts, 21 end within 8 seeds. |

After the build, all of it took 18 minutes of CPU, and 4 minutes on 9 cores of a busy machine.

**The seeds themselves were not made cheaper.** They take about 90 minutes of CPU in CI. Their profile is flat: the largest share, Ed25519, is about an eighth.
Full optimisation saves a sixth (24.9 s against 29.7 s for eight seeds, side by side), which the longer build would use up.
