# One replica founded again and one empty lost data in silence

Found by: a review of the replicas and their storage.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** Two of three replicas lost their disks while the third was behind. One was started empty, and one with `--found`.
The group went on without 100 acknowledged commands.

**Cause.** A founder's blank disk counted as a loss only if half of the voters had one. Empty disks were counted apart.

**A first attempt** counted both together. It had two flaws.

- A group could stop for good in its first moments, with one disk lost: two founders had elected a leader before the third had noted
  on its disk that it had begun. That looks exactly like the case above. Random faults on one group met it in 5 seeds of 6,000.
- A replica that was founded again stopped counting as blank once it had heard its peers, before it had caught up. One more lost disk then passed unnoticed.

**Fix.** Nobody campaigns in a new group until every founder has said that its disk shows it has begun. A blank founder in a group that has
been led is then always a loss. It counts as an empty disk, and notes that on its own disk until it has caught up.

**Tests.** In `crates/infra/replica/tests/group/intact_copies.rs`: `one_replica_founded_again_and_one_empty_stop_a_group_of_three`,
`a_group_gets_over_the_loss_of_a_disk_in_its_first_moments` and `a_replica_that_is_founded_again_counts_as_empty_until_it_has_caught_up`.
The last two fail on the first attempt. Three of those five seeds were recorded, and pass now, as do about 5,300 more.

The later first election changed who wins in `a_builder_replica_that_missed_a_new_ledger_…`, which had relied on luck for that. It now cuts
the third replica off from the leader that is to die. Its assertions are the same.

At first this hid the deliberate bug `vote-on-old-disk`: its replicas take a floor without a vote, so they looked blank for ever and no group began.
A founder with a floor is now never blank, and 15 seeds of 96 catch that bug.

**Cost.** A group's first election comes one fsync and up to 200 ms later, and needs all founders alive until then. They all had to answer before, too.

**An independent attempt to break it** read the first election for failed fsyncs and for founders that come back empty, and found nothing.

## Most replicas founded again, and none with the log

**How it showed.** Such a group served from its genesis until it heard a witness.

**Cause.** A group that had never been led was exempt from [waiting for a witness](05-old-disks.md), and one that is founded again looks the same.

**Fix.** The exemption is gone: a founder takes no floor until a witness has vouched. Founders vouch for each other's groups once they have heard all
their peers, which takes no floor, so a new network begins by itself. One thing is newly allowed: a lone replica that has never led may vouch, or a
network of lone replicas could not begin. Before, it led at once without asking anyone, and vouched as a leader.

**Tests.** In the story `witnesses`: `a_group_that_is_founded_again_waits_for_a_witness`, which was the expected failure,
`a_lone_replica_that_is_founded_again_waits_for_a_witness` and `a_new_network_begins_by_itself_…`. The first two fail without the fix, and the third
without the clause for lone replicas. The harness of the ledger's `divergence` test now answers as a witness; its assertions are the same.

**Cost.** A new group begins only once each founder has reached a witness directly: a new ledger needs a builder group that has a leader or all its
replicas, and a new builder group such a ledger. That takes up to about 0.7 s more if some witness is silent. No format or message changed.

**Left** at that point: a witness group that was founded again too vouched. See [below](#several-groups-or-all-founded-again).
`up` vouches for the lone replicas of a folder that it carries on with, as before.

**An independent attempt to break this** found no new way to lose data, and no start that hangs.

- A witness group that has never seen a mark does vouch for a led group on old disks: one that was added but has not run yet, or one that is founded again.
  It did so before this fix too, with one replica and with three. One that is founded again may hear its own mark first and stop; that was a race before, and still is.
  Refusing the oath of a group that has never led would not help, since a group of several on old disks can vouch for it, and it then leads. That was
  [fixed later](05-old-disks.md#a-witness-that-had-seen-nothing-vouched), in another way.
  An added group that has run for 3 s stops the old disks, and a lone replica on an empty disk vouches for nobody.
- `a_group_that_is_added_while_its_witnesses_are_down_begins_when_they_are_back` shows that the wait ends by itself.
- The `divergence` harness is as strict as it was: it only lets the group begin.
- The fix made `a_new_ledger_stays_out_of_service_while_the_first_builder_group_is_down` fail, which waited for the new ledger to lead with the builder group down.
  That test now lets the ledger begin first. It still demands a leader with the builder group down, and all else that it did.
  A second reader found it as strict. The change adds one wait and removes no check, and no `finish` runs while the builder group is still up.
  It no longer shows that a new ledger begins with no builder group, which the fix forbids.

## Several groups, or all, founded again

**How it showed.** A ledger and the builder group were founded again. They vouched for each other and served from their genesis, though another ledger had its disks and was only late.
And a script with `--found` in it founded a whole network again once its data was gone.

**Fix.** There are two, and both only refuse more.

- The founders of a network (revision 1) hear *every* witness group, in two rounds. A founder answers the second only once it has had its own first. Any group is a witness of another, or of that one's
  witnesses. So while one group has its disks, no group that is founded again begins: it is shown a mark, or waits for a group that has been. A group that is added later still needs only one witness.
- `--found` writes the file `founded` in the host's folder, outside the data directories, and is refused where that names this network. `superbuilder status` writes it into the operator's `hosts/` once every group
  has a leader, so that a machine which is set up again from there is refused too.

**Tests.** The story `groups_that_are_founded_again_wait_for_the_one_that_has_kept_its_disks`, and on real processes `a_network_that_has_lost_every_disk_is_not_founded_again`.

**Cost.** A new network begins only when every group's replicas run, where one ledger and one builder group used to be enough. `admin vouch` gets a group past that. The second round takes up to 100 ms.
`status` now writes one file for each host, once.

**An independent attempt to break this** found two ways past the second round. In both, a ledger served from its genesis while the group that had its disks was down.

- One builder replica was started empty, beside two founders. It fetched their genesis, and swore for its group without any round. Now a replica answers the second round only if it has had
  the first, or its log shows a leader: `an_empty_replica_beside_founders_does_not_vouch_in_their_place`.
- The founders were given a later revision, as by `admin finish`, and took themselves for added groups. An oath now says whether its group has been led, and only such a one spares an added
  group the rounds: `groups_that_are_founded_again_still_wait_once_they_have_a_later_revision`. That costs a byte in each oath.

Both tests fail without their fix. `a_new_network_begins_though_it_was_revised_first_or_a_replica_came_empty` and `a_group_that_is_added_does_not_wait_for_a_witness_that_is_down` show that neither hangs.

The file `founded` also refused the true first start of a host that has only gateways, if `status` had run before it. Such a host founds nothing, and is now let through:
`a_host_of_gateways_alone_can_have_its_first_start_after_the_groups`. Both tests of that file fail without their clause.

By reading: a `--found` that is killed half way is refused when it is repeated, as before, and the messages say what to remove. A group that was added later is not in the founders' first
network file, so its disks stop nothing. The argument below holds.

**A further attempt** found two more ways, both because a founder took itself for an added group by its revision. In both, a ledger served from its genesis.

- A builder group was added while the ledger had no disks, and so had no mark of it. It vouched while the first builder group was down.
- The builder group was founded again too, stopped, and was overridden as it advises. It then vouched for the ledger, whose loss nobody had accepted.

A replica now knows that its group is being added from `founding` in its network file. Such a group must hear the *oldest* witness group. And an overridden group does not answer the second round.
The tests are `a_ledger_that_is_founded_again_does_not_begin_on_the_word_of_…`, and both failed before. No format changed.
The cost: a new builder group waits for the first ledger, or for `admin vouch`. `a_witness_that_is_newer_than_the_lost_payment…` now gives that word, and asserts what it did.

Left then: an *added* group that lost all its disks and was started from its first folders founded itself again, if the oldest witness group had lost its marks too. See [below](#an-added-group-beside-an-overridden-witness).

On real processes, emptied hosts were passed off as hosts of gateways alone, by renaming their replicas' configs. `--found` then founded nothing, was refused once they were renamed back, and no group began.

**An independent attempt to break that** found no way. It overrode a builder group that was founded again at 40 random moments, with slow disks, restarts and a newer builder group, and the ledger never began.
Nor did a builder group that was founded again begin beside a newer ledger. Without the fix both of those stories fail, as do its two tests.
`a_witness_that_is_newer_than_the_lost_payment…` asserts what it did. The simulator's operator vouches only for a founder that waits beside an overridden witness group, as the documents tell a real one to.

It did cost a wait with no end. A lying builder group swore to an added ledger that it had never been led, which sent the founders to the second round. It was overridden, and so never answered there, even once it was honest.
An added group now goes back to the first round every 3 s. A restart does the same, so that allows nothing new. Test: `an_added_ledger_begins_though_an_overridden_builder_group_has_once_sworn_…`.

## An added group beside an overridden witness

**How it showed.** An added ledger was founded again, and began, since the builder group had been overridden on disks from before the addition and swore that it had no mark of it.

**Cause.** An overridden group's lack of a mark counted as much as any other's. That is true only for a group that is added after the override.

**Fix.** A group logs which groups it witnessed at its last override. If it has no mark of one of those, it does not vouch for it as new. That only refuses more.

**Tests**, in `witnesses`: `an_added_ledger_that_is_founded_again_does_not_begin_beside_a_builder_group_on_older_disks`, which was the expected failure, and the same for an added builder group.

**Cost.** A field in what a witness logs. A group that was added before its oldest witness group's override, and first starts after it, needs `admin vouch`, as its status says. An overridden ledger waits for such a builder group meanwhile.
`lost_parts_come_back_though_a_group_was_added_and_begins_only_after_the_override` now gives that word in one of its four cases. So does the simulator's operator, for just those groups.

**An independent check** took the fix out, and both tests failed. A ledger that is added after a builder group's override, while another ledger is down, begins with no word from the operator (`a_ledger_that_is_added_while_another_is_awaited_…`).

**A later fix.** In seed 1011800136 a ledger was added after the override, and never began. The builder group's list waited for its next housekeeping, up to a second later, and the group restarted first.
Its next leader made the list again, with the new ledger in it. The first leader now logs it at once, which costs one entry for each override.
The test is `a_ledger_that_is_added_after_an_override_begins_though_the_builder_group_has_restarted_at_once`.

**What is left.** The survivor's network file may lack the added group too, and be brought up to date only after the override. Then every disk and message is as at a true addition after an override.
`an_added_ledger_that_is_founded_again_does_not_begin_beside_a_builder_group_that_had_lost_its_name` is the expected failure.

## Why the rest cannot be fixed

If every group is founded again, from folders that are as `init` wrote them, and the gateways have restarted, then every file and every message is as at the first start. A rule that lets the first start begin lets
this one begin. Only the time differs. A founding that expires some time after `init` would narrow the case, but would not close it, and was not built.
`a_group_that_is_founded_again_with_its_witnesses_does_not_begin_anew` is the expected failure.

An independent attempt had an overridden builder group swear falsely up to eight times to an added ledger, which was then put back to its first disks (`an_added_ledger_begins_after_any_false_oaths_…` in `stories/random_faults.rs`).
In 80 stories it always began, and never began again. Without the return to the first round, none of 20 began. If its only witness group lies in both rounds, it does begin anew: that group is all that it can ask.
