# Rounds, in the audit and the simulator

## The problem

[The model](rounds-in-the-model.md) checked the design of rounds, and ran none of the nodes' code. The audit took an outcome to prove that its blocks were sealed.
And of some 770 stories and all seeds, not one had a round.

## The audit

Told that a run has rounds, the audit could simply have stopped asking what it can no longer ask. It asks these instead, and [each has a test](../crates/verify/audit/tests/check/rounds.rs):

- **A failure must be true after the last part that was told** before its bundle was sent. The window used to open at the last cut, so a builder could have failed a bundle on a read that was a second old.
  On an EVM ledger it still opens at the cut. Parts run there when they are settled, so a later single can come before a part that was told.
- **Nothing that is sent after an outcome takes a place before it.** That is what promise 2 rests on while the block is open.
- **A read shows parts of the open block only if its `asOf` says `withParts`.**
- **A bundle may fail as `held` by a part of the open block, and a single may not.**
- **An open part is run at its own place**, to find what it held. It used to be run on the state before its section, which a later round need not fit.

A run that has had rounds at any time is judged so throughout. A block does not say whether it took rounds, and few runs change the setting.

## Seeds

Of the networks with one builder group, 85 in 100 have rounds, mostly of 4% of a slot, and otherwise of 1%, 20% or all of it. Some are switched under load, or get a second builder group.
A seed that is kept for an old bug has none, and nor has one that is aimed at batches.

**The bound on waits** is two rounds and 24 commits, while nothing is amiss in the whole network. The first guess was 15 commits, and a seed broke it at 20 ms each way with 862 ms.
Its trace showed no idle time: a round takes eight commits or answers in a row and not five, because each entry is archived before it is spoken of. A bundle can miss one round, meet the slot's end, and then need its own.
The bound also leaves out the two seconds after a rush of 13,000 bundles, whose queue kept a probe from being saved for 400 ms. The older bound of 3 s holds there too.

**A liar needed a new way to relent.** A ledger takes only an end that commits exactly what it has landed. So a ledger that has voted at random can be left with a block that it never finalizes, and so can one whose builder group has decided both ways.
After the healing the simulator signs an end that fits, in those two cases alone.

## The old stories, with rounds

`STORY_ROUND_MS=40` gives rounds to every story. Of 741 that are not random, 614 passed at the first try, and 86 failed. The other 41 outlasted the 12 s that each was given; 19 of those were run again, and passed. So did all 14 random ones.

| of the 86 | why |
| --- | --- |
| 2 | **A real bug.** Void places used up a block's room for the rest of the slot. So a bundle that one ledger always put off filled another ledger's narrow block, and healthy bundles expired. Void places now give their room back. |
| 1 | No round fitted into a slot of 100 ms, when the builder's commit took 85. |
| 2 | They were expected to fail, and passed. With rounds, a ledger whose clocks are 600 ms off takes bundles, and a silent ledger delays no bundle of the others. |
| 1 | A ledger's leader that runs another rule foresaw a saved single wrongly, so a checkout did not wait for its top-up. The reason was true, since a failure is confirmed by the followers and the foresight is not. |
| 80 | Their scenes need a bundle to wait for its slot, or an instalment. That was judged from each one's failed assertion, and only about fifteen were read. |

Those scenes cover old disks and rule 13, so the stories of rounds now strike with both at each step. CI tells about a hundred of the old stories a second time.

## What seeds found

- **A read came before the singles that a cut had deferred**, with an `asOf` that said otherwise, in 2 of the first 48 seeds. The model had named that hole, and could not check it.
- Not from rounds: a restore's time left out a group whose copy had no entry yet, though that group had served.
- The simulator's own: its last read of all statuses did not ask again when a group turned it away, and then called six bundles lost.

## The deliberate bugs

`seal-drops-holds` is caught by seeds, as are `commit-on-any-vote` and `singles-ignore-holds` with rounds. Nine more each fail a story: see [the script](../scripts/deliberate-bugs).
Three of those stories at first passed with their bugs. One never got its bundle into a second round of the same block, and two did not read at the right moment.

The model's other bugs have no twin. Most would need two guards removed at once, since builder and ledger both check, or could not be planted without a panic.

## Two failures of the whole suite

Seed 29 with wrong clocks said that a ledger made blocks too fast. Its leader keeps two spare cuts as two whole slots, which is 2.1 blocks at the fastest pace. The audit allowed two, and the block that is open, and counts from when a transaction was sent.
Rounds did not change the pace, but they let a part be sent up to half a slot later than batches did, and so that tenth showed. With rounds the audit now allows it: 96 ms. An independent reading confirmed that figure. No test holds the audit to that boundary.

Having the leader keep exactly two was tried first. The staircase with a moving lead then made 219 blocks where its test allows 218. The likely cause is that the shortest gap is rounded down, from 952.4 ms to 952, which the leader still does. Rounding it up was not tried.

The 16 seeds with a rush reached the middle of a bulk 11 times, where their test wants 12. It now runs further seeds until it has 12, as the other tests of coverage do. All of them must pass.
