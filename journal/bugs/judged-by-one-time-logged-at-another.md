# A bundle was judged by one time and logged at another, and three more seeds

Found by: fresh seeds of the simulator, with `FROM=1100000000 scripts/sweep 300` on `bafda99`.

Five seeds failed. Two showed bugs, two are known issue 18, and in one the audit was wrong.
On that commit, `superbuilder sim --verbose --log debug --seed SEED OPTIONS` replays each.

| seeds | options |
| --- | --- |
| 1101000007, 1101000067, 1101000101 | `--wrong-clocks --changes add-ledger,replace-machine,add-builder,raise-retention,replace-in-outage --liar nobody` |
| 1101300005 | `--wrong-clocks --staircase --changes replace-machine,override --faults wipe,roll-back,corrupt,unreadable,full-disk,power-loss` |
| 1101500071 | `--stall-one-in 20 --hang-ups --changes replace-machine,override` |

## 1101000007 and 1101300005: the bugs

**How they showed.** In the first, an acknowledged bundle was still pending 156 s after the clocks were put right. In the second, a bundle that was only ever refused later read as failed, as `overridden`.

**The causes.** A leader checks a bundle, gathers it with others for some milliseconds, sends them to their ledgers, and logs them with the time of that moment.

- In the first seed the group's time went back by 50 years between the check and the entry. The check had found that the bundle did not live too long, and the entry gave it a life of 50 years.
  A group keeps a bundle for the life that it had when it was saved, unless witnesses prove that to be over. They could not, since they had stepped too.
- In the second the group was ahead, and the bundle had expired by its time. The entry left it out, so it was refused, but its ledgers had been sent it. The group was then overridden, and took it for one that a lost replica had saved.
  So a good bundle, which would have landed if it was sent again on right clocks, could no longer. An independent tester [met that on real processes](refused-and-then-overridden.md) too.

**The fix.** The leader reads the time as it writes an entry, and leaves out what lives too long by it (`Lead::flush`). It sends no ledger what has expired (`Staging::add`). The answer still waits for the entry, so the sender of an earlier copy hears its status.

**The tests.** `a_bundle_that_is_on_its_way_to_the_log_at_a_step_back_does_not_stay_pending` and `a_bundle_that_fast_clocks_have_refused_has_no_status_after_an_override_and_can_still_land` fail without the fix.
The first did not until it used two gateways, out of step: one gateway's batches are logged as they come.

**The cost.** What is gathered at a step back is refused as `lives_too_long`, like what comes just after it.

**Not chosen.** A cap on the life that an entry gives would end the first bug alone, and would acknowledge bundles that may then be unable to land.

## 1101000067: witnesses that were ahead were heard again

All three builder groups and both gateways were founded 14 s ahead. One builder group was down and one cut off, so a ledger with right clocks heard too few of them, and acknowledged a single at 11.3 s.
Both were back before the next cut, and by their time the single had expired. It was final after 2.8 s, and its outcome was right.

That is known issue 18: "A single stays pending past the 2 s if such witnesses are first heard … just after it was acknowledged". Its expected failure,
`a_single_is_final_within_2_s_though_witnesses_that_are_ahead_are_first_heard_after_its_saving`, also cuts them off and brings them back, so the README now says "or heard again". The simulator is unchanged. The seed passes now that a ledger refuses a single by the last word of witnesses that are silent.

## 1101000101: a builder group was added while clocks were far ahead

Most clocks, the gateways and some wallets went 50 years ahead at 15.2 s, and bundles were saved that expire then. The operator began to add a builder group at 16 s. Its share must begin after every saved expiry, so its turn never came.

That is known issue 18: "once a bundle was saved while clocks were far ahead, no builder group can be added until a day before its expiry". The real command refuses, where the simulator's operator goes on. The simulator is unchanged. The seed passes on later commits only because they redraw it.

## 1101500071: a lying ledger said that it had a bundle before an override

**How it showed.** A bundle that was first sent 2.4 s after an override of its builder group failed as `overridden`.

**The cause.** One of its ledgers was the liar, and answered its staging with `StagedAgain`. The builder group must believe that: a lost leader may have told the bundle as failed, and only one ledger need have had it by then.
If two had to say so, a bundle that was told as failed could land. A faulty ledger can fail the bundles that touch it in any case, as [security](../../docs/operating/security.md) says. The audit allowed that only for a failure that blames one of the liar's steps.

**The change.** No node was changed. The audit accepts `overridden` for a bundle that has a part on the lying ledger, if its home was overridden before the outcome.
`a_liar_can_have_only_its_own_bundles_fail_as_overridden_and_only_after_an_override_of_their_home` shows that it still rejects the six nearest cases. Such a failure does not say which ledger spoke, and the security page now says so.
