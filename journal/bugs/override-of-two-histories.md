# An override of a builder group that had two histories split bundles

Found by: [a review of the fixes together](../runs/review-of-the-fixes-together.md), by reading and then in a story.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** [A review of the fixes together](../runs/review-of-the-fixes-together.md) followed the advice for a builder group that has gone on from old disks: keep one
history, and override. In a story, a purchase was then paid with no ticket, whichever history was kept.

**Cause.** [The inquiry](08-builder-override.md) took each link with a number below the survivor's last for one that the survivor has. But a group that has
[gone back](13-true-disk-diverged.md) uses numbers twice. A ledger's search ended at the first low number, and a link of the other history that it had open was then called lost, and voided.

**Fix.**

1. A search ends only at a link that the group really has, and not while the ledger lists an older one as open.
2. The other ledgers of an open part are searched further, back to its slot. They count as heard meanwhile, so a made-up link holds up no real one.
3. No link from before the override is called lost until the inquiry has ended.
4. Ledgers keep the certificates of the links that any ledger lists as open, and during an inquiry all from before the override.

**An attempt that failed.** Steps 1 to 3 alone split bundles in 13 of 60 random stories, all with a retention of 3 or 15 s. The group had released
the other history's certificates by their numbers, and the ledgers had pruned the blocks. Searching further only from where a search had ended failed too: it had passed over kept certificates with low numbers.

**Tests.** `cargo test -p sb-sim --test stories two_histories`. The two stories by hand fail without the fix. The random ones have four ledgers, chains, lost certificates,
a retention, ledgers that answer late and a restart of the survivor. `HISTORY_SEEDS=0..400` passed.

**Cost.** No format changed. The builder reads one link from its disk for each ledger's search, and a search for an old open link takes a round trip for each later link of that ledger.
While an inquiry lasts, a ledger keeps the certificates that it had at the override. If the retention is shorter than a lifetime and the load is high, those can fill its room and crowd out newer ones.

## An independent check of the fix

- **A purchase was split by the order in which ledgers were heard.** A ledger was searched back to one open link, past a later one that no ledger had shown yet. When one did, the search counted as done, and the link was voided.
  Now the search begins again for each new link. The test is `a_search_that_has_passed_a_link_...`.
- **A bundle of the earlier history was told as `overridden`, though it had landed on one ledger.** [It now waits for all its ledgers](08-builder-override.md#an-independent-check-of-these-fixes).
- **A link that was decided twice was split by the override itself**, which sent the second decision. Now any link that a ledger has open is compared with what its other ledgers have settled.
  The test is `an_override_finishes_a_link_that_was_decided_twice_...`. The cost: after any override, such a link stays open while one of those ledgers is silent.
  A first version let a ledger's lie void a link that the survivor was sure of. Now only the group's own signature counts against one (`a_lie_voids_nothing_...` in `lost_links`).

## A group on old disks contradicted what it had forgotten

**How it showed.** Four stories in `two_histories` were expected failures. In the first three a purchase was paid with no ticket.

- A link that the old disks had open was decided a second time.
- The ledger that had a forgotten link open was down for a whole retention, and the group let the other one prune its certificate.
- The clocks had stepped back between the two histories, so the override's search ended too soon.
- A bundle that all its ledgers had settled in the forgotten history read *unknown*.

**Cause.** One witness's oath, or the operator's, was taken to mean that nothing was lost. But the one ledger that knows better may be down. This had been called the same as an ordinary failover
with a ledger down, which must close the link. It is not: in a failover a majority has kept running, and a leader can tell.

**Fix.** The protocol has the rules. A leader whose majority has not been running since the last command logs `Resume`, and asks every ledger for its
marks, [which are now logged with each offer and certificate](05-old-disks.md#an-independent-attempt-to-break-these-two). Until a ledger is cleared, the group does nothing that could contradict it. `admin vouch` follows a restart, so it needs no rule of its own. Three choices matter:

- The open link is closed, and never offered again. A commit is told at once, while a void bundle stays pending and can still turn out to have landed.
- The last link's decisions are doubted too, unless a later entry shows that they were committed. The backups may end in entries of a leader that was being deposed.
- The log keeps the number of the link at which the group resumed. An override searches a ledger that was never cleared back to that number, so no clock is involved.

A mark that the log lacks also stops the group. The stories of `two_histories` lose all of the witnesses' messages, so that it goes on instead, and the rules hold there too.

**An attempt that failed.** At first each ledger showed its sections since the restart, and was cleared if all were as the log had them. That passed the stories. But a certificate that a lying replica had signed then looked
like a forgotten one, and the group never recovered in 2 of 15 seeds with `--liar builder`. It also read an idle ledger's whole history.

**Tests.** The four stories pass with no change to their bodies. Half of the random ones now take their backups while a link is being decided. `restarted_builder` tells stories in which the witness is down and
none of its messages are lost, and shows what a power cut and a failover cost. `a_bundle_of_the_earlier_history_is_not_called_overridden_…` now demands *applied* before the last ledger is back, where it demanded *in doubt*.

**Cost.** The formats' version, and the logged marks. An ordinary failover costs nothing. After a restart of half of a builder group or more, or of a lone replica:

- The first leader needs one more commit, and the open link loses its slot. So it can if a leader fails within a second of another replica's restart.
- While a ledger is down, its bundles in the last link stay held on their other ledgers and have no final status, even beyond their expiry. A link with chains is held as a whole. Other bundles go on.
- A bundle whose ledgers are all down does not expire until one is back. While two ledgers are down, an unknown id is *in doubt*.
- A faulty ledger that never shows its marks is never cleared. That costs what its being down does, and the group cannot prune its links.

No design avoids those holds. `after_a_power_cut_a_bundle_of_the_open_link_expires_…` and the two runs of `a_link_that_backups_have_open_ends_…` leave every running node with the same disk. In one the ledger that is down
has applied the purchase, and in another it has voided it. So whichever way the holds are ended, one of those runs is split.

**What this does not cover.** What no ledger has sealed is lost as [any group's last moments are](05-old-disks.md#why-the-rest-cannot-be-fixed). A ledger that was added after the backups is
asked only if the network file that the group restarts with has it. Otherwise it stops the group as any witness does, when it is first heard.

**Runs.** `superbuilder sim --from 62800000 --seeds 15 --liar builder --changes override,add-ledger`, which the first attempt failed, passes. The cost in speed was not measured.

## An independent attempt to break it

It told stories by hand, which are now in `restarted_builder`. Each of these failed.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A link was decided twice. | A paused leader woke beside two followers on backups of its own term, and closed the link. Nobody resumed, since that entry was newer than their restart. | Replicas that find a majority restarted under a leader move to the next term. An entry of an earlier term does not show that they have been running. | `a_leader_that_wakes_…` |
| A purchase was paid with no ticket. | The ledger that knew better was down for 128 leads. A mark that old counted as known, so it was cleared. | `Resume` records where the log ended. An old mark counts only within that, and no witness is told to drop it before. | `a_ledger_that_is_down_for_many_leads_…` |
| The same. | A forgotten leader's certificate arrived after its ledger had been cleared. | A ledger logs the mark of the question before it answers, and takes no certificate of an earlier term. | `a_late_certificate_…` |
| The same, and the bundle read as `expired`. | An overridden ledger had lost its marks with its part, and was cleared. It then went on without that part. | It is cleared last, and gets its parts only then. | `a_ledger_that_is_overridden_beside_backups_…` |
| A bundle that had landed read as failed. | The backups ended in a failure that only a deposed leader had logged. Only commits were doubted. | Such a failure is in doubt until one of its ledgers is cleared. Sending a bundle again tells no status that is in doubt. | `a_failure_in_the_last_entries_…` |
| One read as *unknown*. | The clocks had stepped back, so its expiry lay before the backups' last entry. | An expiry rules nothing out. | `…_not_called_unknown_though_the_clocks_…` |

Three more followed a plain power cut:

- With two ledgers down, every bundle on the others went from *applied* to *in doubt* soon after its expiry, with its receipt. Only the statuses in memory had counted as final. Now the disk is read first (`what_lands_after_a_power_cut_…`).
- The last link's certificates were in doubt while any ledger was down, even one with no part in it (`after_a_power_cut_a_link_without_…`).
- A later bundle that had missed a link could not expire, if its ledgers all kept the interrupted link open for a third (`after_a_power_cut_a_bundle_expires_…`).

**Cost.** Commands, an answer and the replicas' reports have new fields. A ledger commits an entry for each question for its marks. While two ledgers are not cleared, old unknown ids and pruned ones are in doubt too.
A ledger that hears a restarted group, cannot answer it, and is then down for 128 leads, was never cleared though nothing was lost. That is [fixed since](#a-ledger-that-was-asked-and-then-down-for-128-leads).

The simulator's lying builder now keeps its mark current after it has stopped lying. Otherwise ledgers refused the certificates with which it relents, as those of an earlier term (seeds 23, 244 and 293).

**What held.** A second override of one backup. The mark of a ledger whose leader dies just after it has settled. `random_backups` restarts groups of one, three and five replicas up to three times in a row,
on backups or intact disks, with `vouch`, chains, a retention, and any ledgers down, cut off or deaf. Sixty of those passed.
Five of the fix's eight new tests fail on the code before it, and the other three show its cost. By reading, the changes to existing tests are as strict as before.
One now demands *applied* where it demanded *in doubt*, which is the true status. The wait that it used to check is covered by `a_bundle_that_one_ledger_has_applied_does_not_fail_on_the_word_…` in `lost_links`.

**What is left.**

- A restored network file could lack a ledger: see [below](#a-restored-network-file-lacked-a-ledger).
- Machines that are restored with their memory have not restarted: see [that bug](snapshots.md).
- A late certificate counted if its ledger had never heard of its lead: see [below](#a-late-certificate-of-a-lead-that-nobody-had-heard-of).
- Lying ledgers, and a second builder group, were left to the simulator's seeds. They were not told together with backups.

## A later attempt on those fixes

Two stories held. A failure that is in doubt is told again after an override, even two minutes later (`a_doubted_failure_is_told_again_…`).
Nothing stays held when both followers restart under their leader and all ledgers fail over (`nothing_stays_held_after_followers_restart_…`).

One split a purchase (`a_late_certificate_splits_nothing_though_its_ledger_fails_over_…`). A forgotten leader's late offer left its marks waiting for the ledger's next command.
The ledger logged the new mark and was cleared. Its next block then logged the older marks in place of that. Its leader died before the next housekeeping, and the next one took the forgotten leader's certificate.
Now the waiting marks are brought up to date and logged with the question, which costs nothing.

An independent attempt told that story at random (`stories/late_calls.rs`). The forgotten leaders' offers, certificates and marks come late, in any order with the question, a single and the ledger's failovers.
In 450 stories no bundle was split. Of 150, 4 split one with this mend taken out, and 56 once no late certificate was refused.

## A restored network file lacked a ledger

**How it showed.** A bundle had landed on an old ledger and on one that was newer than the backups. Both were down, and it read as *unknown*.

**Cause.** An unknown id is in doubt while two ledgers are not cleared, and the group counted only those that it knew.

**Fix.** A ledger whose pulse shows a newer revision is not cleared until the group has that revision. And a ledger that a revision adds is asked too, if any other still is. The same goes for the inquiry after an override.
Both only doubt more. A ledger that makes a revision up is merely never cleared, as if it were down.

**Test.** `what_has_landed_on_a_ledger_that_the_restored_file_lacks_is_not_called_unknown`, which was the expected failure. It now goes on through the new file and the override.

**Cost.** If half of a builder group restarts while a revision has reached ledgers and not the group, its last link stays held, and unknown ids are in doubt, until it has. New bundles go on: `a_power_cut_while_a_revision_goes_round_…`.

**An independent check** took out each half of the fix, and the test failed. A ledger that is added while another is awaited takes bundles and fails them as ever (`a_ledger_that_is_added_while_another_is_awaited_…`).
But the cost is larger than was said. If the group was down during any change, **no bundle of the ledgers that have the new file fails or expires** until `admin finish` brings the group that file. Without the fix they do.
The fix stays, since the old bug was a wrong answer. A pulse does not say what a revision has changed. Expected failure: `a_builder_group_that_was_down_during_a_change_fails_a_bundle`.

**A narrower rule was tried, and undone.** It let the group end the bundles of each ledger that had shown no forgotten mark, since a ledger that the group has never heard of cannot be in a bundle whose body it has.
An independent tester broke that on real processes. A newer file can also add a builder group, which moves ids' homes. The old group, back on backups, saved a bundle that the new one had landed, and told it as `expired`.
That is worse than the wait. `a_builder_group_whose_restored_file_lacks_another_does_not_fail_what_that_one_has_landed` fails with that rule.

**Its receipt was still *not found*,** as the same check then showed. The group told that of every pending bundle. Now it says *in doubt* while none of the bundle's ledgers is cleared, and that test ends by asking for the receipt.
The cost is that answer for any pending bundle just after a restart. Its status still reads *pending* at that gateway, which is not final. `admin finish` is refused then, and an override of the group ends it, as the refusal now says.

**A gateway may be the only one that knows.** Every ledger that is up may have missed that revision too. So a gateway says *in doubt* in place of *unknown* or *never* while the builder group's revision is older than its own.
`what_has_landed_on_a_ledger_that_no_running_group_knows_is_not_called_unknown` was the expected failure. The cost is that unknown ids are in doubt while any revision has reached the gateway and not that group.

**What is left.** The gateway may lack it as well: `what_has_landed_on_a_ledger_that_no_running_node_knows_is_not_called_unknown`. Then every node that runs sees just what it would
after a power cut with one ledger down, in a network that has never grown. With two new ledgers, not even one is down. So any design either says *unknown* here, or never does after a restart.

## A late certificate of a lead that nobody had heard of

**How it showed.** The backups ended in a commit that only a deposed leader had logged. Later leaders voided the purchase while they were cut off from the ledgers, and one certificate was on its way.
The group came back on the backups, cleared every ledger, and committed. Then the void arrived, and the buyer had a seat for nothing.

**Cause.** A ledger refused only the certificates of earlier terms. A group that has gone back uses its terms again, so the forgotten lead had the same term or a later one.

**Fix.** A ledger logs which lead has asked for its marks. It takes no certificate from another lead of that epoch until one has checked the asker's mark against its own log. A true successor does that as it
takes the lead, and a forgotten one cannot.

**Test.** `a_late_certificate_of_a_lead_that_no_ledger_has_heard_of_splits_nothing`, which fails without the fix.

**Cost.** A field in what a witness logs. At the first failover after a restart, certificates wait for that check: a round trip, or half a second if a message is lost.

An independent attempt found a second cost. A ledger that has logged the question, whose answer is lost, and which is then down for 128 leads, was never cleared and needed an override. But it took the certificates of new links.
With this fix it took none until that override, since no lead could check so old a mark. To believe a lead that is 128 terms later would let in the forgotten leader of backups that old. The next section has the mend.

## A ledger that was asked, and then down for 128 leads

**How it showed.** A builder group restarted on intact disks. A ledger logged its question, and went down before it was cleared. It came back 130 leads later, and settled nothing more until the group was overridden.

**Cause.** Its mark was of a lead after the restart. The group had forgotten that lead, and so could not tell it from one that backups had lost.

**Fix.** While any ledger is not cleared, the group's state keeps the number and the last entry of each lead that ends. Every replica notes that by itself, as it applies the next lead's first entry.
A mark within one of those is of this log's past, by the same test as for a recent lead. No other mark is believed that was not before.

**Tests.** `a_ledger_that_was_asked_just_before_it_was_down_…` was the expected failure. It now also has a ledger that has heard later leads, and a second restart.
In `a_ledger_that_has_seen_more_of_a_remembered_lead_is_not_cleared`, the backups are from the middle of a lead that is kept. It splits a purchase if a kept lead counts beyond its end.

**Cost.** A field in the builder's checkpoint, as part of format 8. It grows by three numbers for each election, until every ledger is cleared. It has no bound, since any bound would bring the stop back.

An independent check emptied each replica's disk in turn, so that all three had the leads from a checkpoint alone. The ledger was cleared: `replicas_that_began_empty_remember_the_leads_that_an_uncleared_ledger_has_heard`.
