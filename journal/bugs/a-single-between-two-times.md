# A single that expired only by its ledger's witnesses stayed pending

Some of what is left open here [was fixed later](expiry-where-clocks-disagree.md), and these refusals no longer say *expired*.

Found by: simulator seeds 996000041 and 996100015, in [the seventh independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-seventh-check).

It cost a wait, and no wrong answer was seen. It is fixed while the witnesses are heard and the cut comes on time.

**How it showed.** At `bbc6b44d`, two seeds had singles on a healthy ledger that were not final in 2 s: one in the first, and ten in the second.

```sh
superbuilder sim --seed 996000041 --wrong-clocks --changes add-ledger,replace-machine,add-builder,raise-retention,replace-in-outage --liar nobody
superbuilder sim --seed 996100015 --wrong-clocks --changes override,add-ledger,replace-machine \
  --faults wipe,roll-back,corrupt,unreadable,full-disk,power-loss,clock-jump,cut --disaster --hang-ups
```

In both, the whole network was founded 14 s ahead, and the ledger was added later, with right clocks. Each of the eleven had 11 to 12 s to live, and was saved.
Three landed once the clocks were corrected. The other eight failed as expired.

**Cause.** A ledger neither saves nor lands what has been expired for a second by most gateways and most witness groups. These singles crossed that line after their saving and before their cut.
The cut then left them out (`is_too_late`). Nor did it fail them, since witnesses alone take nothing off a single's life (`has_expired`). So such a single waits for its true expiry, or for the witnesses' correction.
Only singles that expire in that one second or so are hit. Earlier ones are refused, and later ones land.

It is a cost of [the fix for a ledger that was founded behind](21-wrong-clocks-and-expiry.md), `f2398eec`. Before it, only a ledger whose own time had stepped went by its witness groups.
With that line taken out of `RunningTime::bounds`, the first test below passed, and `a_ledger_that_was_founded_behind_takes_no_expired_single_and_every_good_one` failed. That fix stays, since a late landing is worse than a wait.

**Fix.** Such a single is refused before it is saved. While the line for landing may be over a second ahead of a ledger, it refuses as overloaded what that line may pass by 200 ms after the next cut.
Sent again, it is soon refused as expired. Nothing new lands or fails, and a ledger that agrees with its witnesses does as before.

**Tests.** `an_acknowledged_single_is_final_within_2_s_though_the_witnesses_have_always_been_ahead` was an expected failure, and passes as it was written. Both seeds pass.
`no_single_is_left_pending_however_far_its_witnesses_are_ahead_and_whenever_it_is_sent` tries nine errors at seven moments of a slot.

**A first attempt** went by the time that the witness groups believe. It passed the first test and both seeds, and failed the second test. A group tells that time as of its last housekeeping, so it is up to a second old, and can leap between the saving and the cut.

**An independent attack** broke the second attempt, which refused *as expired* what expired within 200 ms of the witnesses' present time. Each of these failed on it, and passes now.

- `a_single_that_is_in_time_and_lands_is_not_refused_as_expired_when_it_is_sent_twice`. The ledger is behind, and its witnesses are right. A second copy was told `expired` while the first was on its way to the disks, and then landed.
- `no_single_is_left_pending_by_witnesses_that_are_ahead_after_an_outage_of_its_ledger`. After a step of its own, a ledger's line has no second to spare, and still overtook singles.
- `no_single_is_left_pending_on_a_ledger_whose_clocks_have_gone_back`. So did the line that a ledger carries forward by running time.

The simulator's two excuses for witnesses that are ahead had grown by 200 ms for that attempt. They are as they were before it.

**Seed 996000041 then failed again**, in the full tests. Its single was refused as overloaded eight times in 2 s, though by its witnesses it had expired for part of that time.
Now what is overtaken, and has expired by the witnesses' own word, is refused as expired. So the refusals as overloaded last for at most 1.2 s, or 2.2 s on a ledger whose own clocks have stepped.
A refusal as expired is now given only once all earlier copies have been saved or not. With it given at once, `a_single_that_lands_is_not_refused_as_expired_while_its_first_copy_waits_for_slow_disks` fails. The seed and the simulator are unchanged.

**Seed 996100015 failed again too**, once other fixes had shifted its timing. Most builder groups were down when its single was saved, and were back for the cut.
For these refusals a ledger now goes by a silent witness group's last word, while most gateways still bear it out. What lands or fails is unchanged, and so is the seed.
The expected failure's story passes with that, as `no_single_is_left_pending_by_witnesses_that_are_ahead_and_were_silent_at_its_saving`. The expected failure now restarts the ledger first, so that it has never heard them.
The cost: the refusals of known issue 18 go on while such builder groups are down, until the gateways' clocks are corrected.

**Cost.** Such a ledger refuses singles up to 2.2 s sooner, with slots of a second. If the witnesses are right, they would have expired by 200 ms after their cut. Gateways count these refusals as overload.
By reading, a ledger whose time has fallen a little behind its running time does so too, in part of each second, while most gateways are over a second ahead. That hits only singles with about 2 s to live.

**What is left.** A single stays pending as before if the line passes it all the same: the witnesses are first heard after its saving, or its cut comes late, as in a failover.
No design has it final in time and always right. The ledger has acknowledged it, and then sees the same in two worlds. In one it is behind, and to land the single is to land it after its expiry. In the other the witnesses are ahead, and `expired` is false.
To take no single until it hears witnesses would let their outage stop it. Expected failure: `a_single_is_final_within_2_s_though_witnesses_that_are_ahead_are_first_heard_after_its_saving`.

**A lie that is taken back** costs the same wait, as seed 8 of `no_liar_closes_the_way_back_from_wrong_clocks` showed. Two gateways of three were 7.7 s ahead, and a single with 2.2 s to live was saved at 12,804 ms.
At 12,905 the only builder group lied that the time was far ahead, and the cut at 13,000 marked the single as too late. The liar told the truth again at 13,405, but [that mark is for good](expiry-where-clocks-disagree.md), so that witnesses who fall silent cannot let an expired single land.
The single failed at its true expiry, 2.5 s after its sending. An independent reader found that the mark could be lifted once the witnesses themselves take their time back. That is not built. Expected failure: `a_single_is_final_within_2_s_though_a_lie_about_the_time_came_at_its_cut`.
The simulator had excused this lie only for singles that it got refused. It now also does if the lie came between a single's acknowledgement and the next cut, and then demands an outcome within 2 s of the true expiry.
A second independent reader found that a repeated lie is excused too. Excusing only the first lie of a run failed seed 8 again: its leader had been lied to at 11,904 and told the truth at 12,406, and the simulator notes only lies, by group. It needs to note the leader's last reading.
