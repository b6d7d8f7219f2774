# Five seeds that failed, traced

Found by: fresh seeds of the simulator: the first five in [the third independent check of the fixes](independent-check-of-the-fixes.md#the-third-check), and the others in later runs. Each section names its seed.

[The third independent check](independent-check-of-the-fixes.md#the-third-check) left five seeds of the simulator failing. Each was traced at `3a80c9f`, where
`superbuilder sim --verbose --log debug --seed SEED` replays it with its options from `crates/verify/sim/tests/failed-seeds.txt`.
**None lost data.** Three were errors of the simulator. Two are cases of the known issue of witnesses that are ahead. No node was changed.

## 951500264: the simulator read the blocks too slowly

**How it showed.** The audit never got the blocks of one ledger, and reported applied bundles that were in no block.

**Cause.** The simulator asked any gateway for the next block. It believes nothing that a lying gateway says, so it then waited 40 ms and asked again. With one gateway of two lying,
and frequent stalls, it read only about as fast as the ledger sealed, in slots of 100 ms. It got blocks 1 to 79, and was by then more than the retention of 4 s behind.
Every later answer was *pruned*, up to block 1,385. At the first of those it dropped the 79 that it had, as it must for a chain with no gap. So the audit had no block.

**Fix.** Blocks for the audit are fetched from honest gateways only. No check is weaker, since the liar's were never used. Test: `blocks_are_fetched_no_slower_for_a_lying_gateway`.

## 951800103: the liar could not take back a lie

**How it showed.** Three links of a lying builder group stayed open on one ledger, long after the lies had ended.

**Cause.** At 17,824 ms the liar invented a `SectionBefore` that named all its own replicas as retired. The ledger logged that, and took no more certificates from them.
That is as designed: it is how a lost leader is shut out, and it ends with the next revision of the network file or the group's next word. A lying group can keep its links open in any case, by silence.
After the healing the simulator's liar voids what it has left open, but it sent those certificates from a replica that it had shut out.

**Fix.** The liar first takes that word back. Everything must still come to rest. Test: `a_liar_that_relents_takes_back_that_its_own_replicas_are_retired`.

## 950900175: the simulator missed a full block

**How it showed.** A single was refused as overloaded, was sent again after a second, and so took 2.1 s. The clocks and the changes of members had no part in it.

**Cause.** That ledger's blocks hold two singles, and two were waiting. Such a refusal is an answer, and stops the single's clock. But the simulator counted only one of the two.
The other had been refused earlier, so it passed for answered. It was then sent again 11 ms before a cut, and arrived after it.

**Fix.** A single that is acknowledged with no known outcome counts from its acknowledgement too. It does hold room in a block then.
Test: `a_single_that_was_on_its_way_at_a_cut_counts_towards_the_next_block`.

## 951000083: a ledger was founded ahead

**How it showed.** A ledger refused a good single as expired, 30 s after the clocks were put right.

**Cause.** It was added to the network just before most clocks, and all gateways', went 45 s ahead. It logged its first time after that, so it took the wrong time for true, and closed the seconds that it ran through.
That is [the known issue of a group that was founded ahead](../bugs/21-wrong-clocks-and-expiry.md#what-is-left). The simulator knew it only of groups that were founded with the network.

**Why it stays.** The builder groups do doubt their own step, and the new ledger hears that. But it hears just the same if the network was off for 45 s before it was added, and all clocks are right.
It could keep its ids in memory for as long as they doubt, which is a day. Then one builder group alone, by a lie, could stop its pruning and its answers of *never*. That was not tried. A refusal saves nothing, and another expiry is taken.

**Test.** Expected to fail: `a_ledger_that_was_added_while_all_were_ahead_takes_good_singles_when_the_true_time_catches_up`. It first shows that a ledger which was added 3 s earlier takes them.
The simulator now gives the same excuse to any group that had logged no time when most of its clocks, and most gateways', went ahead.

## 951100022: a builder group believed witnesses that were founded ahead

**How it showed.** A builder group with right clocks refused a good bundle as expired.

**Cause.** Every ledger and the gateway were founded 14 s ahead. The builder group had been without a leader for over 10 s in all, so it went by what all its witnesses agreed on.
That is [the known issue of a group that has had an outage](../bugs/21-wrong-clocks-and-expiry.md#what-is-left), which had a story only for a ledger. The group sees just what it would after a longer outage with its own clocks behind,
when the bundle has truly expired.

**Test.** Expected to fail: `a_builder_group_that_has_had_an_outage_takes_good_bundles_though_its_witnesses_have_always_been_ahead`.
The simulator excuses only that refusal: by a group that has had an outage, while most gateways are ahead, if most of its witness groups were founded ahead, and of what has expired by their time.

## Two checks that were too kind

- **Who is healthy.** The simulator wanted a majority of the replicas in the network file, which also lists one that has just been removed, and those that are yet to vote. A majority of the voters now does too,
  if they have not changed since the transaction was sent. So more singles and bundles are timed. Test: `two_voters_of_three_are_healthy_though_the_file_still_lists_a_fourth`.
  Its first form raised a false alarm in seed 930600185: it counted a voter that had been removed and dismissed between two looks. One that has left the file is now never well.
- **The stolen leader.** Its tests went on once it had diverged, for whatever cause. They now require that the thief's own file is in a peer's log, which takes a leader that had not diverged yet,
  and that both peers still decide by the operator's revision.

## A sixth seed: 965500073

**How it showed.** In a sweep of fresh seeds at `99f0911`, a bundle on two healthy ledgers missed every slot, and expired.

**Cause.** After a jump of the clocks and restarts, its builder group and the third ledger were both about a second ahead. A builder group begins its slots by the median of the ledgers' times and its own (rule 8).
That was two against two, so it kept to its own, and gave each slot up before the right ledgers had begun it. This belongs to the known issue of a group's own wrong clocks. It costs a wait, and no wrong answer.

**Fixed later**, [with the gateways' time](../bugs/21-wrong-clocks-and-expiry.md#a-tie-about-the-slots). **Not tried.** With an odd number of ledgers, their median alone would settle this tie. It would not help with an even number, and one slow link and one liar could then move the slots of a network of three.

**Test.** It was expected to fail, and is now `right_ledgers_take_bundles_though_the_builder_group_is_off_together_with_a_third_ledger`. It first shows that the bundle lands if only one of the two is ahead.
The simulator no longer times a bundle while that median may be off, by the clocks that it has set. **That check is kinder than it was**, in just this case.

## A seventh seed: 970500020

A ledger's founders were frozen from the network's first moment, and a builder group was overridden before they had begun. The ledger then waited for `admin vouch`, and said so.
That is [the price of not beginning on an overridden group's word](../bugs/10-founded-again.md). The simulator's operator never gave that word, so the run never came to rest.
It now vouches for such a founder, but only until it has once seen every group serve. Seed 970600037 was the same, with a late builder group and an overridden ledger. These two have no story.

## A second reading

An independent check replayed the five seeds at `3a80c9f`, where all fail as told above. With only the changes to the simulator and the audit, and the same nodes, all five pass.
So the known issue of wrong clocks during changes was rightly dropped: its late single was the simulator's error, and its refusals are those of witnesses that are ahead.

The two excuses for refusals have the conditions of their expected failures, and are listed [among the kind checks](../open.md#checks-that-are-still-kind).
The excuse for a misled builder group was wider than its story: it added up groups that were off in opposite ways, which cannot move a median. It now counts each way by itself.
The old count of a full block was wrong, since an acknowledged single holds room. The changes to the monitor and to the stolen leader's tests only add to what was checked.
A further reading agrees: whatever the new count excuses, the old one did too. And the lying builder's current mark changes no check, and only gets more of its certificates heard.
