# A group that started on two old disks answered before any witness was heard

Found by: a review of the replicas and their storage, on real processes and in the simulator. An earlier form was already on the list of open issues.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** Six hosts started at once, with two of a ledger's three disks from a backup and the third behind. A payment that had been
*applied* read *unknown*, in 4 runs of 4. In the simulator, with the witnesses a second late, one balance was spent twice.

**Cause.** A restarted replica took its floor from its peers' answers alone, and an election is quicker than a builder's loading.

**Fix.** Unless a leader admits it, a restarted replica takes no floor until one witness has *vouched*, in answer to a number that it draws at
this start. There is no time limit. The other witnesses then get 500 ms. Three can vouch:

- a gateway that holds a mark. Gateways keep marks in memory alone, since a backup of a machine would bring back its gateway's too;
- a replica of a witness group that leads, or has heard all its peers and applied their highest commit. That takes no floor, so groups that start together do not wait for each other;
- the operator, with `admin vouch GROUP --no-disk-is-old`. It does not outweigh a mark that has been heard.

A group that was never led was exempt at first, and [is no longer](10-founded-again.md).

**Tests.** The stories `old_disks` and `witnesses` of `sb-sim`, and `old_disks` among the tests of real processes. Taking out any one of the
rule's clauses fails a story; for the number of each start that is `an_oath_that_was_sworn_at_an_earlier_start_counts_for_nothing`. The model check does not cover vouching.

**Cost.** The wire's version. An ordinary failover costs nothing.

- **Promise 5 is broken in one case**: a ledger's majority and every gateway restart while no builder group has a leader or all its replicas. The ledger then waits for
  a builder group or the operator. It hears exactly what it would hear in the double spend, so no rule keeps both promises.
  `a_ledger_and_all_gateways_restart_while_the_whole_builder_is_down` is the expected failure. A builder group that has itself stopped for lost disks vouches for nobody,
  so a power cut that costs the only one its disks stops every ledger until then. The independent check's `disks` trial meets that.
- A majority must each reach a witness directly. Oaths are not relayed.
- A network whose groups all have one replica needs `vouch` after a full restart. `up` does that itself.

**Attempts that failed.** Waiting 5 s at most only narrowed the hole. Letting any loaded replica vouch is unsound, since it may be behind. Refusing an oath
with a forged mark let a lying ledger poison its own mark and never restart, so a forgery counts as no mark.

**An independent attempt to break it** found a witness group that vouched with stale marks because [its own leader was cut off](09-marks-not-relayed.md), which is fixed.
By reading, it found no way past the rule for a replica that was vouched for long ago, admitted by a leader, or kept running.

**A second attempt** found a witness that vouched though it was behind, even while its group had stopped for a loss. A log with a damaged entry shows only
its checkpoint as committed, and the voucher compared itself with that. It must now also have applied, or hold, the commit that such a log claims.
`a_replica_vouches_for_nobody_while_a_damaged_log_shows_that_it_is_behind` fails without that. It only refuses more oaths. About 300 seeds put any number of
one group's disks back beside a witness that had seen everything, and lost nothing.

## A witness that had seen nothing vouched

**How it showed.** A builder group was founded again, or was added after a ledger had gone down. It had no mark of that ledger, said so, and the ledger went on from old disks.

**Cause.** "I hold no mark" always counted as an oath. It cannot simply be refused: after a power cut in a network's first two seconds, no group has logged a mark yet.

**Fix.** Groups log marks of each other, so the asker's own disk shows whether the witness is older than that disk. The question now says what the asker holds of the witness (`Acquaintance`).
A group with no mark of the asker swears only if the asker has logged no mark of anyone, or holds one that the witness still has in its log, with no override since.

**Tests.** In the story `witnesses`: `a_witness_that_is_founded_again_does_not_vouch_for_old_disks`, which was the expected failure, the same `…_and_overridden_…` and `…_and_outgrows_its_old_marks_…`, and
`a_witness_that_is_newer_than_the_lost_payment_…`. `a_new_network_outlasts_a_power_cut_while_only_one_side_has_marks_of_the_other` shows that it does not hang.

**Cost.** The question's format. A group that restarts with every gateway needs the operator's `vouch` in one more case: its only witness group was overridden and has lost every mark of it.

## What a gateway had just passed on was lost

**How it showed.** Marks went out twice a second. A backup from within that time lost an acknowledgement or an outcome in silence, though the gateway that had passed it on still ran.

**Fix.** Every answer, notice and pong carries a signed mark of all that its sender has applied, and so does an answer to a poll. It is in the same message, so whoever is told holds the mark.
That includes the builder's leader, which gets a ledger's mark with its vote. A mark from a follower, or from a lead that has not yet checked the one that is held, is kept beside that one:
it can stop a group, but is no ground for vouching. A restarted replica now asks every replica of a witness group, and waits its half second unless all have sworn, since only the leader has the latest mark.

**Tests.** `old_disks_do_not_lose_a_payment_that_no_witness_has_seen`, which was the expected failure, `…_what_was_acknowledged_a_moment_ago`, `…_an_outcome_that_was_told_a_moment_ago` and
`…_their_part_of_a_bundle_that_was_applied_a_moment_ago`.

**Cost.** About 85 bytes in each such message. A leader makes at most one Ed25519 signature for each entry of its log, and a replica one for each poll that it answers. Nobody checks them until they
matter. The effect on throughput was not measured. A majority that restarts while one replica of a witness group is down waits half a second more.

**Runs**, with both fixes and [that of a second founding](10-founded-again.md#several-groups-or-all-founded-again). `superbuilder sim --disaster --from 7100000 --seeds 200` and
`superbuilder sim --from 7200000 --seeds 300` passed. `checks/independent/run BINARY --seed 2 --trials disks backups` kept every check of safety. `backups` missed its bounds of 2 s, by up to 1.4 s,
at a load average of 174 to 276 on 32 cores, and one recovery there took 80 s. With the three rules switched off, all nine stories of these fixes that demand a refusal fail.

## An independent attempt to break these two

**A builder group's calls had no mark.** One ledger had settled a link, and told a client so. The builder group then came back on disks from a moment before its decision, and went on,
though every gateway and ledger still ran. It could decide that link a second time. The window was the 100 ms between a gateway's pings, or half a second with the gateways cut off from the builders.
Each call of a builder group now carries a mark, which the ledger's leader keeps. `old_disks_do_not_lose_a_decision_that_one_ledger_has_settled_a_moment_ago` fails without that.
It costs about 85 bytes a call, and a builder's leader now signs a mark for almost every entry of its log.

**A gateway that was heard too late never stopped the group.** A mark from a follower, or from a lead that had yet to check the held one, was shown only to replicas that start, and a later lead's mark
took its place. Now a witness keeps the latest mark of each such lead, up to 128 for a group, and shows them to the leader until that has checked them.
`old_disks_stop_once_a_gateway_is_heard_that_has_a_mark_of_an_unchecked_lead` was the expected failure.

**A mark was lost with a witness's leader.** A ledger logged a certificate at once, and the mark that came with it up to a second later. If its leader died in between, a builder group could go on from old disks.
Now the mark of an offer, a vote or a certificate goes into the next entry that the role writes. The tests are `old_disks_do_not_lose_a_decision_though_the_leader_that_has_just_settled_it_is_gone`
and `old_disks_do_not_lose_a_decision_of_an_unchecked_lead_…`, for the marks of unchecked leads are logged too. It costs about 100 bytes in each of those entries. The effect on throughput was not measured.
An entry of its own for the mark was tried first. Where messages overtake each other that cost a round trip, and `a_long_slots_deadlines_leave_room_for_confirming` failed.

**A test was wrong.** `disks_from_before_a_group_grew_wait_for_its_newer_replicas` failed on a busy machine. It stopped first the two replicas of five that keep their disks. The other three could
then commit an entry, and lose it with their disks. A pong's mark now shows that, and the group rightly stopped. The test now stops those three first, and demands all that it did.
An independent reader agrees: no assertion or limit has changed, and the old order could lose every copy of an entry.

**What held.**

- Intact disks neither stopped nor waited in 100 seeds of six power cuts each, many just after the founding, an added group or an override: `intact_disks_go_on_by_themselves_after_any_power_cuts`.
- By reading: a mark is only ever of applied entries, so a deposed leader's is true too. An answer that waits for a majority's digest gets its mark when it is sent, which is the same or later.
  No signature is checked when a mark is received. A gateway can make a replica sign once for each poll that names a final bundle.
- The changes to existing tests only follow the new fields, or turn an expected failure into an ordinary test. The argument below holds.
- The recovery of 80 s is not from these fixes: a run before them had one of 93 s. Its logs show a leader after 13 s. The rest passed in the checker, which asks the nodes in turn, wants all
  ready in one pass, and was starved; why five nodes did not count as ready in its last pass is not known. At a load average of 15 to 63, `--seed 2 --only backups` took 12.1 s before the fixes and 12.6 s with them.
  That is [a second for each replica that is asked](25-missed-replacement.md) for the restored one's peers.

**A later attempt on the marks in calls.** A ledger's leader logs such a mark only at its next housekeeping. In a story, the ledgers' leaders died within that second together with the builder group, whose old disks then went on
without a decision that one ledger had settled. No gateway had heard of it from the builder group. That is the mark that was lost with a witness's leader, above. The story passes now, as
`old_disks_do_not_lose_a_decision_though_the_leader_that_has_just_settled_it_is_gone`.

## Why the rest cannot be fixed

**Left.** A write is lost if half of a group or more come back on old disks, no other replica holds it, and no node that has seen a mark of it is heard in time. So the gateway that passed it on has restarted
or is cut off, and the witness groups had not logged it (the last 2 s), or were down, lie, or have gone back too. The group stops once a better witness is heard.
`old_disks_do_not_lose_a_payment_that_only_gateways_have_seen_though_those_restart` is the expected failure.

Take two runs that are the same until a moment at which the builder groups are down or cut off.

- In A, the power of a ledger and of all gateways fails at that moment, and comes back later.
- In B, their disks are copied at that moment. Then a payment is acknowledged, as promise 5 demands: singles do not wait for a builder. The power fails, the copies are put back, and it comes back at the same time as in A.

From then on every node has the same disk, memory, clock and messages in both runs, so it does the same in both. If the ledger goes on by itself in A, it loses the payment in B. To keep the payment it must wait
in A, for ever, though nothing is wrong there. So one of three things has to give:

| give up | what that would mean |
| --- | --- |
| A payment is acknowledged with no other group's help | Every single waits for a second group's fsync, and no ledger serves while the builders are down. That is promise 5 as a whole. |
| A power cut needs no operator | Every restart of a majority with the gateways waits for a person, whose word can be wrong too. |
| Old disks never lose anything unnoticed | Known issue 1. |

The same two runs show known issue 10. Let the builder be up in both, and go down only as the power fails. In B it has logged the payment's mark, but until it is back the ledger sees the same in both.
So the ledger either waits in A, or spends a balance twice in B.

That holds for any design only if every other group is down too. Where another ledger still runs, as in the test of issue 10, ledgers could keep marks for each other and vouch. That was not built.
Ledgers do not trust each other, and one that lied or had been cut off would let another go on from old disks. It would trade a wait, which the operator can end, for lost data.

Only something that a restore does not take back can tell A from B. These were weighed by reasoning, and not built:

- **A gateway that writes marks to disk** is one more disk to restore, and usually the same machine. Worse, it would then vouch with an old mark where it now says that it knows nothing.
- **A file's inode or birth time** changes when a folder is copied. It does not when a volume or a machine is restored from a snapshot, or a file is overwritten in place, so run B remains. It also changes when an intact
  folder is moved to another volume, which would stop a group that has lost nothing.
- **A counter in hardware**, such as a TPM's, would do, but takes an increment before each acknowledgement, and the nodes are not promised such hardware.

## The tests whose set-up changed

Read by someone who did not change them.

| test | change | as strict? |
| --- | --- | --- |
| The harnesses of `sb-ledger` and `sb-builder` | They answer as witnesses. | Yes. No assertion changed. The ledger's shows the last real mark, which checks more. The builder's shows none, as before. |
| `sb-fuzz` | It vouches for its lone replicas. | Yes. Without that a restarted replica would never lead, and the fuzzing of disks would reach less. |
| Disaster seeds | The operator sometimes vouches wrongly while the witnesses are cut off. | Stricter. Going on behind the witnesses even briefly is now a breach, unless the operator vouched; then the old check applies. Forks are drawn in 70% as many seeds. |
| `a_group_that_has_gone_back_stops_once_…` | A wrong `vouch` makes the fork. | Yes. But any error passed its assertion, before too. It now also demands the stop for two histories. |
