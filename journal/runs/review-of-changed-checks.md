# An independent review of the checks that changed

It covers every check that changed from 8c0f706 to e484064, and the change to [heights and link numbers](../no-shared-numbers.md). A verdict is by reading unless it gives a result.

## Two bugs in the product, each seen failing and then mended

| bug | test, and what it printed | fix |
| --- | --- | --- |
| **An override split a bundle that the survivor itself committed.** A ledger refuses an instalment that takes one decision back and leaves a part open. The builder took any refusal to mean that the link was lost, and voided the rest on that ledger alone. | The story that has since become `an_instalment_after_an_override_takes_nothing_back`: the bundle is applied, and its two balances are `[Ok(100), Ok(0)]` | Only the refusal of a whole certificate counts. |
| **A builder could put any number into an honest ledger's header.** JavaScript rounds it above 2^53, which by reasoning spoils every receipt of that block. Slots had been kept below that. | `a_number_that_a_json_reader_would_round`: the offer was taken | The ledger refuses it. |

Sending a single and a bundle again while their slot comes again lands neither, pruned or not (`nothing_lands_again_…`). A builder that decides both ways still leaves two certificates
of one link, since a commit needs the other ledger's vote on the same number and slot.

## Weaker without need, and now tightened

| check | what was lost | now |
| --- | --- | --- |
| The model | It stopped opening links in a slot that was not later, just as the builder's log stopped refusing them. Heights were always slots. | Two scenarios also run with every block in one slot, and links on either block in any order: 550,551 and 385,689 states, and no promise broken. |
| Audit: a part in a pruned block | Any wrong clock, however slight, made the time count for nothing. | It counts, less the amount by which the clocks were wrong. The new case passed the old audit. |
| Audit: the order of links | Rising slots had implied it. The excuse for pruning relied on it, and nothing checked it. | An honest group's numbers must rise in each chain. |
| The test of two wrong clocks, one of them put right | It was dropped, with nothing in its place. It was wrong: the group then sees what it sees when one of two goes wrong, and another test has it stay. | It puts both right, and allows 30 s. |

With all of that, 300 seeds from 312,000,000 passed, and 100 from 313,000,000 with `--wrong-clocks --retention-s 4`.

## Weaker, with reason

| check | why it stands |
| --- | --- |
| Audit: a slot may come again | Only on a ledger whose own clocks were wrong, then, and that far. The pace is still checked. `report` with unrecorded clocks accepts any step, as before. |
| Audit: an applied bundle that is in no chain may have been pruned | A status no longer gives a slot. It must be older than the first block that is left, and than the first link. |
| Simulator: `can_serve` and `OpenCall.known` | They excuse only a gateway that the operator left without a revision, which is a new fault. A little too kind: any change of the home's members counts, though the gateway may know the leader. |
| Simulator: a lying builder group at a gateway that takes it for the home | That gateway cannot know better. It is a real limit, and `docs/operating/security.md` states it. |
| Simulator: an outage of a majority is not calm; a long stall is a pause | Both are new faults. Short stalls excuse nothing. |
| A certificate that takes an instalment back is accepted | It is how holds end after an override. The tests still show that the first decision stands, and that the proof is kept. |
| 25 changes of leader in a day of doubt, not 24 | A step is doubted for 86,401 s, which holds 25 hourly ones. With 24 the test fails. |
| The six tests of renumbering, and that lie | What they tested is gone. The three about the way back from wrong clocks live on in the builder's `clocks.rs`. |
| The way back with a liar: 12 seeds for each of two roles, not 24 for one | It now has the other lies. The 12 seeds that it dropped pass too. |

## As strict, or stricter

- **Audit:** a liar's word, steps back, holds after a step, room under the cap, and a part's height under a lying home. The lab now allows a skew only to the group that had it.
- **Simulator:** wrong times, timed bundles, retention and missed slots. No kept seed was removed. After a replacement, one wrong clock still excuses its group for the whole run.
- **The driver's choice of gateway** changes neither when anything is due nor how a wait is timed. It gives up on fewer groups and leaves fewer gateways, so it hides no wait.
  As before, it watches `sb_getHealth`, so its figures are those of a client that does.
- **The tests that were ported to heights** keep their limits, and add cases in which only the number, the slot or the height differs.
- **The scenarios** are unchanged. `builder-outage` does not yet bound the bundles refused.

## Not settled

- **A test of promise 5 fails and is ignored**: the cut that heals and strikes again, which gave 2,050 ms here. Its limits are intact and the cost is documented, but the system is not mended.
- **A staircase of small steps is kept out of the seeds**, because four of 100 then [make blocks too fast](../small-steps.md). That is promise 6, and is not mended either.
- The sample of format 4 was made again under the same number. That is right only if no disk from before heights has to be refused by name.
- A lying ledger's height is not bounded in a base, so it can pass 2^53 in the votes of a certificate that a client fetches.

## A deaf host that could still hear

`what_an_old_builder_group_saved_unawares_stays_its_own` failed once on a busy machine: no bundle of the new group's share was applied. It needs an old builder group that has not heard of the new one, so it makes that group's network files unreadable,
kills the command, and mends the files. A call that was already on its way could then still be taken, and a group that has heard rightly refuses such bundles.

Mending the files 600 ms before the kill gives the same failure, with the old group at revision 2. Without that, the failure did not come back in 58 runs under load, so the cause is likely and not proved.
The files now stay unreadable until such a bundle is applied, and the test also asserts that the old group has not heard. What it demands is unchanged.
An independent reading, with no run, found it as strict as before: every wait, limit and check is kept, the other callers of `interrupt` do what they did, and the new assertion only adds to it, though it passes over a replica that does not answer.

## The checks that changed from 81a320e to 09b39de

Read by someone who wrote none of them. A verdict is by reading unless it gives a result.

**Kinder than they had to be, and now tightened:**

| check | what was lost | now |
| --- | --- | --- |
| `a_bundle_that_has_landed_is_not_unknown_after_an_override_…`, both stories | They allowed `in_doubt` for 500 ms after the clocks were put right. Some doubt is needed, since that step counts as a restart, and a doubt is no wrong answer. But the last one came after 24 ms. | 100 ms. |
| `a_step_of_the_builders_own_time_costs_no_slot` | `creep_s` moves the clock in steps of a second. That keeps what the test is about, but no test had the one leap of 14 s any more. | It runs both. After the leap the builder has 100 ms to lead again, and every bundle has the same 1,200 ms. |
| `a_ledger_that_takes_links_and_never_shows_their_blocks_…` | When it was split into shared functions, the ledger began to lie a second later. | It lies from the start again, and passes. |
| `losses`: `whole_bundles_have_receipts` | It judged only the calls in the record. A restored bundle that was not asked about, because a connection was closed, had failed before and now passed. | `receipts_are_answered` demands those calls, and catches a planted lie. |

**As strict, or stricter:**

- `many_bundles_that_wait_for_their_funds_outlast_a_change_of_leader` waits 10 s, not 3 s. That is stricter: all must *still* be pending after the wait, and nothing is saved meanwhile.
- The four checks that `354d1a85` made stricter are so. `late_only_for_what_was_lost` counts any single as new work, and `whole_if_it_can_be` also tries the last state. `unknown_only_if_missed` has lost an excuse,
  and `killed_commands.py` demands one applied bundle. `too_busy` needs all that it needed before, and more.
- The other tests that were split into shared functions keep every case, wait and assertion: `staircase`, `two_voters`, `bursts`, `flood_from`, `claim_an_epoch_with`, `restore_a_file_that_lacks_a_ledger`,
  `override_the_rest_after_tickets`, `assert_bundle_of_right_ledgers_lands`, `interrupt_until` and the audit's `with_a_restored_part`. Several have more cases.

**Kinder, because the nodes have changed:**

- `a_builder_group_that_has_had_an_outage_takes_good_bundles_though_its_witnesses_have_always_been_ahead` had first shown that a restart with *no* time off costs nothing. `f2398eec` dropped that case.
  Put back, it fails: the good bundle is refused as expired. So that fix has widened the known issue of witnesses that are ahead. The README's entry needs no outage, so it is true.
- `lost_parts_come_back_though_a_group_was_added_and_begins_only_after_the_override` needs the operator's `vouch` in one case. [That cost is recorded](../bugs/10-founded-again.md).
- `a_builder_that_takes_its_word_back_…` has lost the case of a certificate that leaves a settled part open. That no longer counts as taking a word back, and has a test of its own.

## The excuse for a liar's time

When seed 8 of `no_liar_closes_the_way_back_from_wrong_clocks` failed, the simulator got an excuse (`misled_by_the_liar`) and the system was not changed. An independent check asked whether it could have been.

**The attempt.** An honest group doubts its own steps, so the time that it believes does not jump. The branch `distrusting-a-witness-that-jumps` ignores such a jump, if `DISTRUST_JUMPS` is set.
Of the 40 stories in `clocks.rs`, two changed. `a_ledger_takes_good_singles_though_the_builder_group_lies_that_the_gateways_are_right` no longer refused its single.
But the new `a_ledger_whose_machines_stood_still_takes_no_expired_single` failed with "an expired single is taken". That needs no liar, so the attempt was not kept.

**Why no rule can do both.** Take any run in which most gateways are ahead by some amount, and the only builder group then claims that time. In a second run nobody lies: just before that claim, the machines of the ledger and the gateways
stand still for that amount, uptime and all, as paused virtual machines do. The ledger's clocks, its disk and the times that it hears are the same in both, and a liar can send whatever else the honest group would. In the second run the single has expired, and must be refused.
So it is refused in the first. The new story is that second run.

**The excuse was wider than that case, and is narrowed.**

| it excused | now |
| --- | --- |
| Any refusal from the first such lie until the liar stopped lying | Only for the 3 s in which a ledger goes by each lie |
| All that had expired by the gateways' clocks, even if the lie was one millisecond | Only what has expired by both the lie and those clocks |

It still goes by the builder groups with which a run begins, so it also holds after a second one has been added. Its unit test now checks the length and the amount.
`no_liar_closes_…` passes with its seeds unchanged, and so does `superbuilder sim --from 0 --seeds 60 --wrong-clocks --liar builder --faults`.

## The checks that e75cd7ae and a8362acd changed

Read by someone who wrote neither.

| check | verdict |
| --- | --- |
| The two excuses for `expired` under witnesses that are ahead | Kinder by 200 ms. That is undone: such a single is now refused as overloaded, which needs no excuse. |
| A seed does not wait for a new builder group's share | Kinder: it excused a known issue, which has its own expected failure. It is taken out again, so such seeds fail. |
| `an_acknowledged_single_is_final_within_2_s_though_the_witnesses_have_always_been_ahead` | Its body is unchanged, and it must now pass. |
| `most_waiting_in_an_overload` | As strict: its old caller passes the old period. |

## The checks that the last fixes for overrides changed

Read by an independent tester, who wrote none of them.

| commit | verdict |
| --- | --- |
| `997a7f3`, in `false_commits.rs` | Kinder: it checked only the statuses and payments of the good purchases, so one without its ticket would have passed. Both parts are checked again. |
| `4321eed` | Kinder: it dropped seed 996800081, which demands that every outcome arrives, for a story that lets a vetoed bundle stay pending. The seed is back, as `every_outcome_arrives_though_a_builder_group_that_has_lied_is_overridden`, and passes. |
| `d979c56` | Stricter. |
| `0d6dc3c`, `e1ff673`, `7342a15`, `2c32daf`, `a8362ac`, `73c5db0` | They weaken no test. |

## The checks that the ledgers' last fixes changed

Read by an independent tester of those fixes, who ran no simulator.

| check | verdict |
| --- | --- |
| What a spared replica's disk shows, in `disaster.rs` (78a2a6c) | Kinder than it had to be. With any write of its log under way, it counted only what the leader knew it to have. Under a new leader that is nothing, which excused entries that were on the disk. It now goes by the replica's own `durable_index`. |
| A restart between two looks, in `bundle_waits.rs` (78a2a6c) | Kinder, and rightly: only a real fault starts the wait again. |
| The operator vouches for a group of which no witness group has a mark (c51c5d7) | A little kinder: it could hide a gateway that holds a mark and fails to vouch. The operator now waits if any gateway that runs has one. |
| The excuses of e75cd7a | All three have been taken back. |

The other commits weaken nothing. That reading also found that [leaps of a clock could hide old disks](../bugs/leaps-hid-old-disks.md).

## The checks that the clients' last fixes changed

Read by an independent tester of those fixes. No test or check became less strict.

| check | verdict |
| --- | --- |
| `a_wait_for_a_height_ends_when_it_is_sealed_or_after_a_while` | It had demanded the bug, and still tests the deadline with no pulse. A shorter wait would have passed, so it now asserts that the call is unanswered before the leader is killed. |
| `forks.rs`, which is new | Weak: it never asserts 2008, and cannot on a slow machine. Two tests with a scripted gateway now do, one for each way in which a fork is found. |
| `syncs.rs`, which is new | Weak: it passed without `strace`. On Linux it now fails then, and `scripts/test` installs `strace` or asks for it. |

## The checks that the later fixes changed

Each was read by an independent tester who had not written it.

| check | verdict |
| --- | --- |
| `a_group_that_comes_back_after_its_override_was_cut_short_…` expects three voters | It matches the new behaviour. It no longer has `finish` remove revoked replicas that still serve. |
| `an_old_builder_group_that_has_heard_of_a_new_one_…` awaits twelve attempts | As strict. It no longer goes through the client's retries. |
| The simulator's `durable_index`, and its operator's `vouch` | Stricter, though that index is the replica's own word. |
| Undoing the rule for a group that has missed a revision | It had dropped three tests without need. They are back, one as an expected failure. |
| `a_backlog_for_a_narrow_ledger_…` is an expected failure | Kinder, since its fix was undone. It stops at its first failing case. |
| Three stories expect *in doubt* where they expected *pruned* | Justified: the id can still be saved. They still end on *pruned*. |
| `…_while_all_clocks_are_behind` allows 21 s of doubt, and not 100 ms | Kinder, and a cost of that fix. *Unknown* is still forbidden. |
| `…_the_other_has_open_…` gets its pruning from a lie | Justified: its old story now ends whole, and has a stricter test. |
| The audit accepts `overridden` for a bundle that touches a lying ledger, after its home's override | Kinder, for that case alone, with six cases that it must reject. It came after seed 1101500071 had failed, and `docs/operating/security.md` now admits it. |
| The two tests of crowded certificates, and the story of witnesses that are first heard late | As strict. Its setup also accepts a refusal as expired, if they are ahead. |
