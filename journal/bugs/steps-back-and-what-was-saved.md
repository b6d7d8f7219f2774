# After a step back of the clocks, what was saved before it got wrong answers

Found by: reading the code for every comparison of a time with something saved earlier, and then stories in the simulator.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

The first was found by reading. The others were found by looking at every place that compares a time with something saved earlier.
Each has a story that failed before its fix:

    cargo test -p sb-sim --test stories clock_steps

## A new leader could not cancel a bundle

**How it showed.** All clocks went back an hour, and the builder group's leader died. A cancellation of an older bundle was then answered *pending* until the bundle's life was over.

**Cause.** A bundle fails only once one of its ledgers has staged it, and a new leader must hear that for itself. A ledger stages nothing that expires too far ahead, to bound its memory.

**Fix.** A ledger stages again whatever it still remembers, which takes no more memory. Test: `a_new_leader_cancels_a_bundle_from_before_a_step_of_the_clocks`.
A bundle that no ledger had received before the step still cannot be cancelled, [like any that none has staged](08-builder-override.md#a-failed-bundle-landed-when-it-was-sent-again).

## A transaction that had landed was refused when it was sent again

**How it showed.** After the same step, sending a saved transaction again gave *the expiry is too far ahead*, whether it was pending or applied. It should give its id. A lower `maxLifetimeS` met the same check.

**Cause.** The lifetime was checked before the group looked whether it had the id.

**Fix.** It is checked only for an id that could still be saved. One that is pending, final or of a closed second can never be saved again, so nothing gets past the limit.
Test: `what_was_saved_before_a_step_of_the_clocks_is_acknowledged_when_it_is_sent_again`.

## A bundle that had landed read as unknown after an override

**How it showed.** A builder group was overridden on a replica whose clock was 700 s behind. One wrong clock is enough, since it is then the only one. A bundle that the survivor never had,
and that its ledgers had pruned, did not read as *pruned*. Its buyer could have paid again.

**Cause.** The group took its own time for the latest expiry of what the ledgers had pruned.

**Fix.** Each ledger keeps the latest expiry that it has seen pass, which never goes back, and gives it with its answer. The group takes the later of the two. It does not say *never* of such an id either.
Tests: `a_bundle_that_has_landed_is_not_unknown_after_an_override_on_a_slow_clock`, and `..._while_all_clocks_are_behind`.

**Cost.** Four bytes in that answer and in a ledger's checkpoint: the formats are at version 7. If two ledgers once took transactions while they were far ahead, and have pruned a link in question at an override,
an id that was never saved reads as *pruned* and not as *never*, until the true time gets there. Two lying ledgers can cause the same.

### It was then told as failed

**How it showed.** An independent check sent that bundle again, while the survivor and the gateways were 100 s behind. The group saved it anew, and failed it as `seat_taken` or `expired`. It had landed.

**Fix.** A bundle ends as *pruned*, and never as failed, if all its ledgers may have pruned it. That rule was there already for the bundles that the survivor had.
To refuse such a bundle would be simpler, but ledgers that had once been far ahead would then get no bundles at all. The group's own time now counts only as far as most gateways bear it out, so a survivor that is ahead hides no failure.
Tests: `a_bundle_that_has_landed_does_not_fail_when_it_is_sent_again_…` and `new_bundles_land_and_fail_as_ever_after_an_override_on_a_wrong_clock`.

**Cost.** Where an id that was never saved reads as *pruned*, as told above, so does a bundle of those ledgers that fails. Bundles that land are told as ever.

**An independent check** took out each half of this fix, and its test failed. A second override, on a slow clock and with the gateways an hour behind, kept the bundle *pruned* through a send and a cancellation
(`…_stays_pruned_through_two_overrides_…`). But the rule was too narrow, even with right clocks.

### Failures read as pruned after an override on fast clocks

**How it showed.** The survivor and most gateways were an hour ahead at the override. For an hour after they were put right, every bundle that failed read as *pruned*.

**Cause.** The group took it that the ledgers may have pruned whatever expires up to its own time.

**An attempt that failed.** Going by the ledgers' time alone. Ledgers whose clocks have gone back prune bundles whose expiry they have not seen pass, and one that had landed then read as *unknown*:
`a_bundle_that_has_landed_is_not_unknown_after_an_override_though_its_ledgers_pruned_it_on_slow_clocks`.

**Fix.** A ledger notes how far its history has come, to prune that far one retention later. It now also notes the latest expiry that had a status by then. Nothing in a pruned block expires later, whatever any clock says.
The group's own time counts only up to that second. Test: `a_new_bundle_fails_as_ever_after_an_override_while_the_gateways_were_ahead_too`, which was an expected failure.

**Cost.** Four bytes in that answer, in a checkpoint, and in each of its 256 notes.

**What is left.** If the retention is shorter than a lifetime, that second can lie ahead by the difference. Expected failure: `a_new_bundle_fails_as_ever_after_such_an_override_though_the_retention_is_shorter_than_a_lifetime`.
And a ledger that was ever overridden gives no such bound, since it cannot tell what was in the blocks that it has lost. *Pruned* is the safer error in both cases.

### One ledger had pruned it, and the other had lost it

**How it showed.** A builder group and the ticket's ledger were both overridden, on replicas that were older than the retention. The payment had landed. The purchase **was told as failed**, as `overridden`, or read as *unknown* if the survivor never had it.

**Cause.** One ledger that had neither the part nor pruned blocks ruled the bundle out. An overridden ledger cannot rule anything out.

**Fix.** Once one ledger may have pruned a bundle, an overridden one counts as if it had too. The same already held beside a ledger that is silent. It only turns a failure or *unknown* into *pruned*.
The ticket is still missing, as is every part that the other groups have pruned. Test: `a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_…`, which failed before in all its four cases.

**Cost.** Once a builder group and any ledger have been overridden, one ledger that has pruned, or says so, is enough to make an id read as *pruned* where it took two.

## A ledger that was overridden on a slow clock kept a bundle half applied

**How it showed.** A ledger and the builder group both lost a link. The ledger's survivor was an hour behind. A bundle on two other ledgers stayed applied on one and open on the other, even after that clock was put right.

**Cause.** Those ledgers need its word on the link. It gives that only for slots up to its override, which it dated by its own clock.

**Fix.** It dates the override by most gateways' time, if that is later. Test: `a_ledger_that_is_overridden_on_a_slow_clock_splits_no_bundle_that_does_not_touch_it`.

**Cost.** One more field in a log command. If most gateways are ahead at the override, the ledger takes a builder group's word on lost links for that much longer. Only a lying group could misuse that.

### With the gateways behind too

That left the link open if most gateways were as slow, or could not be heard. The ledger then waited for its lost parts for good, since they come only once the link is finished.

**Fix.** The ledger now vouches in two more cases, which need no clock.

- It still awaits that builder group's lost parts. It has then taken no link since its override, so any vote that it lacks was lost.
- Each part in question has landed on it, or has been taken to be restored. A builder group could already get its word on those, for any link.

The second is for a builder group that is overridden only after it has delivered. Tests: `a_ledger_that_is_overridden_while_the_gateways_are_as_slow_splits_no_bundle_that_does_not_touch_it`,
which was expected to fail, and `a_ledger_that_was_overridden_on_slow_clocks_vouches_for_a_part_that_it_has_had_restored`. Both fail without the fix.
`an_overridden_ledger_vouches_for_no_part_of_a_later_slot_that_it_lacks` still holds once the ledger serves again.

**Cost.** A lying builder group can get that ledger's word for as long as it puts off its delivery, and not only for the slots up to the override. The ledger serves nothing meanwhile, and `status` names that group. No format changes.

**An independent attempt to break it** found nothing. An honest builder group goes without a lost part only if its bundle has landed somewhere, or one that comes after it has.
An expired or cancelled bundle that is still open on another ledger lands nowhere: `a_void_part_stays_void_though_its_other_ledger_awaits_lost_parts`.
The random story in `lost_parts.rs` was told with the survivor and the gateways an hour behind at the override, and passed seeds 100 to 159. In 24 of them the builder group was overridden too.

## Is a refusal as *expired* a wrong answer?

A group that is ahead refuses good transactions as expired, and the same signed transaction can land once its clocks are right. But no client is told that the refusal is final.

- A transaction that is saved is never refused so: the home looks for the id first, and gateways do not check expiries.
- If any other attempt at the call went unanswered, the gateway, the Rust client and the SDK each turn the refusal into *outcome unknown*. `superbuilder send` then exits with 3.
- Otherwise nothing was saved, and only a holder of the signed bundle can send it again. `superbuilder send` keeps no copy.
- Its status stays a bare *unknown*, and not *never*.

`a_send_whose_first_answer_is_lost_is_not_refused_by_a_ledger_that_is_ahead` checks the gateway and the status, and passed at once. No code changed. The API's advice now covers a bundle that somebody else holds too.

## Steps at random

    STORY_SEEDS=0..150 cargo test -p sb-sim --test stories random_clocks

An independent check stepped the clocks of random groups by up to an hour either way, five times in each story, with and without restarts and pruning. Meanwhile the same transactions were sent again, cancelled and asked about.
In 150 stories no outcome changed, nothing landed twice or after a failure or *never*, and no replica diverged. Good transactions landed 30 s after the clocks were put right.
