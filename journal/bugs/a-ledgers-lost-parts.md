# An overridden ledger lost its parts of bundles

Found by: not recorded. The documents already said that an override can leave bundles half applied ([X9](../exceptions.md)).
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

## How it showed

A follower of the ticket ledger is cut off, and three seats are sold. The other two replicas die, and the follower is overridden. All three purchases are paid for, read as *applied*,
and have no ticket.

## The cause

A ledger's parts were in its own log alone. Only an overridden *builder group* looked for what it had lost.

## The fix

The ledger takes nothing new until every builder group has brought it its lost parts. The protocol has the steps. These were the choices.

| question | answer | why |
| --- | --- | --- |
| Where does a restored part go? | In the own section of a later block. | It is final at once, like a single. Blocks and receipts keep their form: the part's path leads to `own`. |
| Who knows how far it has come? | The ledger's log alone. | The ledger loses that exactly when it loses the parts. So a crash or a second override needs no case of its own. |
| What keeps it to once? | The id's status on the ledger, read from disk if need be. | The ledger prunes no later statuses while it waits, and never restores a pruned id. |
| In what order? | By slot, once every builder group has passed that slot. | One group's part may spend what another's brought. |
| What if the builder group has lost the link too? | The other ledgers show their certificates, and vouch anew. | That is the usual case: two hosts of three are gone. |
| What if a part fails? | It is named, and every later cut tries it again. | Whoever repeats the lost single thereby mends the bundle. |

    cargo test -p sb-sim --test stories lost_parts
    checks/independent/run target/release/superbuilder --only losses

The stories cover expired bundles, a rival for the seat, a buyer who tries to spend the money again, two builder groups, groups that are down, a second override at three moments, resends, forged calls,
repeated calls after 15 minutes, and receipts. `an_overridden_ledger_gets_back_...` and `an_override_of_a_ledger_leaves_no_bundle_half_applied` were expected failures before.
A random story overrides a ledger under load, half of the time with a builder group, and then crashes leaders and overrides again. It sends no singles, and demands that every bundle is whole.

It passed 202 seeds (`LOST_PARTS_SEEDS=8..210`).

On real processes, under the independent check's mixed load, four overrides restored 710 parts. Another 14 stayed owed to the end, for lack of funds or of an event: that load has singles, which were lost. A second run restored 471, and 8 stayed owed. The `overrides` trial still passes.
In the simulator, seed 507049 of `--changes override,override,add-builder,override --liar nobody` at first missed the 2 s, since a builder group was down while the ledger waited. That is the cost below.

## The cost

- **An overridden ledger serves only once every builder group has answered**, even if it has lost nothing. That takes about a slot when all are up. A builder group that is down or lies keeps it waiting, with no way past.
  So does another ledger that has a lost bundle, and any ledger if a builder group was overridden too, or has restarted and not heard from it since. The simulator's check of promise 5 excuses that wait only while such a group is not healthy.
- A block restores no more parts than it may have singles, so a ledger with small blocks waits longer.
- A restored part may land after its expiry.
- A checker of receipts from before this refuses those with a restored part. The audit takes such a part only from a ledger that its setting says was overridden.
- Three requests, three log commands, and a number for each ledger in a link: both formats are at version 6. A builder group delivers at most 256 units of weight in each call. Large losses were not timed.

## Later fixes

Each has a story in `lost_parts.rs` that fails without it.

| what went wrong | the fix | the story |
| --- | --- | --- |
| A lying builder group showed another ledger's vote from a link that had been void. The ledger ran that part, long after its expiry, and nobody had paid. | A vote is not enough. One other ledger of the bundle must sign that it has **landed** there. That ledger has checked the expiry, and every vote. | `a_builder_group_cannot_have_a_part_restored_that_has_landed_nowhere` |
| The ledger ran a part that its policy denies. A liar can get such a bundle landed elsewhere, since an overridden ledger vouches for any lost vote. | The policy is asked. To drop the part would split an honest bundle whenever the policy has changed since, so the ledger waits, and names the bundle. | `a_lost_part_that_the_policy_denies_is_neither_run_nor_dropped` |
| A part had been restored. Then its other ledger and its builder group lost the link. Nothing led to the bundle any more: it was **half applied, and not logged**. | A ledger keeps the certificates by which it restores parts. An overridden builder group asks for them, both for statuses and for lost parts. They also serve for receipts. | `a_lost_part_comes_back_from_a_ledger_that_has_had_its_own_restored` |
| In that case a third ledger that had its part open was told to **void** it. | The same certificates count as proof of the commit. | `an_open_part_is_not_voided_if_its_bundle_has_landed_only_where_it_was_restored` |
| An owed part landed even in a full block, since a rival could take its seat before the next. | It waits, and that block takes no bundles. | `an_owed_part_lands_in_a_block_of_the_ledgers_own_size` |
| The last lost part brought what an owed one needed, and a single that the survivor had saved spent it. An independent check saw that order on real processes. | The owed parts are tried once more before those singles. | `an_owed_part_gets_what_the_last_lost_part_brings_...` |
| A bundle's link was lost, and then all its parts. Its receipt was called *pruned*, though nothing was. | It is *not found*, unless a ledger says that it has pruned the id. | `the_receipt_of_a_bundle_that_all_its_ledgers_have_lost_is_not_called_pruned` |
| A ledger went on from old disks unnoticed, and the override kept that history. The search ended in it and was called complete. The other history's buyers **had no ticket, and were not named**. | Such a ledger has fewer blocks than slots between two links. A builder group notes such breaks, and searches back from each. The parts come after all that the kept history did, so they may be owed. | `lost_parts_come_back_though_the_override_keeps_the_later_of_two_histories` |
| A builder group lost every disk, and had no backup. It could not be overridden, so an overridden ledger **waited for good**. | `admin override` gives an empty replica of a builder group the opening state, and overrides that. It is the oldest backup there can be, and the group learns the rest from the ledgers. `admin vouch` would be wrong: the parts must still be delivered. An empty ledger is refused as before. | `a_builder_group_on_empty_disks_restores_the_parts_once_it_is_overridden`, and on real processes `a_builder_group_that_has_lost_every_disk_can_be_overridden_and_a_ledger_cannot` |

With these, the random story passed seeds 8 to 69. The simulator passed 105 fresh seeds with overrides, among them disasters, pruning and lying builder groups.

**The cost.** Both formats are at version 7. Each break costs an overridden ledger one more question. Each delivery takes one more call, and so does each ledger's search after an override of a builder group. A ledger whose policy has come to deny a lost part serves nothing until that is lifted.
A single can wait a slot while owed parts fill a block. A receipt for a bundle whose link and all of whose parts were lost reads through all the kept certificates.

## A ledger that has voted against its own policy

**How it showed.** At `bbc6b44d`, `superbuilder sim --seed 995000063` failed: "still waiting for marketplace-0/0 to have the outcomes of 1 transactions".

**The cause.** That ledger is the seed's liar, and voted at random. A bundle that its policy denies was committed in that time, and landed on its other ledger. Then the liar was overridden.
Its builder group delivered the part as lost, and the ledger logged "its policy denies a lost part, so it waits". The simulator's operator never lifts a policy, so the recovery never ended,
and a single from before the override stayed pending beyond its expiry. This is the wait that `118066b9` chose, but it needs no change of the policy: a false vote is enough.

**It is open, and no fix was tried.** The ledger has lost its vote, so it cannot tell this case from an honest bundle and a changed policy. To drop the part would split that bundle, and to run it would undo `118066b9`.
The simulator's check is unchanged, so other seeds with a lying ledger, a deny list and an override can fail in the same way. Look for that line in the log.

**The test** is an expected failure: `an_overridden_ledger_serves_again_though_it_once_voted_for_a_part_that_its_policy_denies`.

## A survivor with damaged statuses

**How it showed.** In `superbuilder sim --seed 1010200085 --disaster --liar nobody`, four of a ledger's five disks were emptied and the fifth was damaged. That one was overridden, and never served again.

**The cause.** Two builder groups asked it about their last links with it. Those statuses had left memory, and their frames were damaged. No peer was left to mend them, so it answered *unavailable* for ever.

**The fix.** If a status cannot be read, the ledger looks in its block at the link's height. A part that has landed there is not lacking. It concludes nothing from one that has not.
The test is `a_ledger_whose_only_copy_of_old_statuses_is_damaged_gets_its_lost_parts_back`. It costs one read of a block, and only after damage.

**What is left.** It still waits if the part is in no sound block. No record then says whether the part has landed: to restore it could run it twice, and to skip it could split its bundle.
`a_ledger_whose_only_copy_of_old_statuses_and_of_their_block_is_damaged_serves_again` is expected to fail.

Damage of any age can matter, since the search asks about the last link before each break that is kept.

**A restored part is not in its link's block.** An independent check showed that damage to its status alone made the ledger wait for good. The ledger keeps the certificates by which it has had parts restored, each under the height of its delivery.
If one of them commits the part, it now reads its own sections from that height on until it finds it. Again it concludes nothing if it does not. The test is `a_ledger_whose_only_copy_of_the_status_of_a_restored_part_is_damaged_serves_again`,
which was an expected failure. That costs reads only after damage: usually a few blocks, but all later ones, at each try, for a part that was delivered and is in no sound block.

## A slot that the search lost

**How it showed.** Seed 1010400150, in `failed-seeds.txt`: four singles missed the 2 s on an overridden ledger, though every group that it needed was back.

**The cause.** A builder group that has restarted searches only once it has cleared every ledger. It dropped the requests that came before that, and a ledger asks only once a slot.

**The fix.** The leader keeps the request, and begins as soon as the last ledger is cleared. The condition is the same. The test is `a_search_that_has_waited_for_another_ledger_does_not_wait_for_the_next_slot_too`.
A search of many links can still take longer than the 2 s, which is the known wait of an overridden ledger.

## What is left

Each has an expected failure.

**A part that needs a lost single.** No survivor holds enough to bring the single back, or to do without it.

| who | what it has of a single |
| --- | --- |
| a gateway | The body, in memory, until it is acknowledged. Blocks only pass through it. |
| a builder group | Nothing. It has no copy of a ledger, and is sent no blocks. It reads a few keys in each slot, unsigned, and logs them only for a bundle that fails. A link has ids and votes. |
| the other ledgers | Nothing. They have the bundle's steps, and never had this ledger's effects. |
| a witness | A mark, which is a place in the log. |
| the client | The signed single, which it can send again until it expires. That mends the bundle. |

So take two runs in which the lost single gave the buyer money, from Ann in one and from Bob in the other. Or it made the event with 10 seats in one, and 1,000 in the other. Every disk that is left is the same in both but for hashes.
Whatever the ledger then does is wrong in one run: it takes from someone who never paid, or makes money or seats up. Either breaks promise 3.

**No design keeps the single itself.** By promise 5 it is final while one of its three replicas and all other groups are down. It is then on two disks, and those are the two that are lost.

**Could a design keep the purchase from being split?** That argument does not say, since a purchase needs other groups to be up. Take the run in which one replica of the ticket ledger is cut off, the event is made, and a purchase comes. A design has three choices.

| choice | what comes of it |
| --- | --- |
| It commits nothing until every replica has the single. | **Tried, and it failed.** On the branch `vote-only-on-what-all-replicas-have`, a ledger takes no offer until then. Nobody pays for the lost event (`nobody_pays_for_an_event_that_a_lost_single_made`). But one replica that is down, and one single, stop all that ledger's bundles until the replica is back or replaced (`tickets_are_sold_while_one_replica_is_down` fails). To wait only for the singles that a part needs would still sell no seat of a new event, and none to a buyer who has just been paid. |
| It commits, and takes the payment back after the loss. | The purchase was told as applied, so that breaks promise 4. The seller may have spent the money. |
| It commits, once the single is on every disk that may be left with the payment. | This is possible, and singles would still be final at once. **It was not built.** A part may need any earlier single, so each ledger would keep the log of every ledger that it trades with: that is more replicas of each ledger, in other owners' hands. A copy at the builder group alone is not enough, since the same hosts usually take its majority too. |

So with the copies that a ledger has, a design either stops selling when one replica is down, or can split a purchase when the other two are lost. An operator who wants more copies can run five replicas.

A part that needs an owed part is owed too, and a later lost part may take what an owed one needs.

**The status stays *applied*.** It was true, and was told, before the loss. Promise 4 forbids any other final status, and *failed* would be false too: the other parts stand, and an owed one may land yet.
It names the decision, and is never given by the ledger. All that the ledger itself says is true of what it holds: *in doubt* while it waits, and then *absent* from `sb_getPart`, the real balances and seats, and no receipt.

**Records that are gone.**

- **A bundle that all its ledgers have lost.** It is on none, so it is not half applied. A link keeps only ids, so no body is left. Builder groups could keep every body for the retention; that was not tried.
- **What the other groups have pruned.** They cannot know how far behind a replica is that may one day be chosen, so only keeping everything would cover it. That is the default.
- **The order within a lost link.** Each other ledger knows it only for its own bundles. A part may take what a chain needs, if that chain would have given it back. The chain is then owed, and named.
- **How a saved single ended.** The survivor cannot tell one that failed from one that landed, or that no cut reached. It runs them after the lost parts, so that none takes what a part needs. So one that was told as failed may land. Most have expired by then.
- **Whether a deposed leader's last entries were committed.** Its disk is the same either way. If they were, dropping them loses singles that were told as applied. If not, keeping them lets a single take what a lost part needs, which is then owed, and named.

## An attempt to break it

An independent check wrote stories against the fix. Each of these failed first, and is now in `lost_parts.rs`.

| story | what went wrong | the fix |
| --- | --- | --- |
| The builder group is on old disks, and the ledger that knows that is down. | The search ended without the forgotten links. Two buyers **paid and had no ticket**, for good. | No search begins until every ledger is cleared. |
| The same, and the group has since used those links' numbers again. | The same, even with that wait. | The search goes as far back as the inquiry does. |
| A lost link has a chain whose bundles have different other ledgers. | The chained part ran before its lender, and was owed. A later part spent its credit. Two bundles were **half applied**, though no single was lost. | A link's failed parts run again while others of it land. |
| A lying builder group delivers a purchase of 65 seats, where the rules allow 64. | The ledger took it. The other ledger's vote covers only its own steps. | The ledger checks its steps, as it does when it stages. |
| The ledger's blocks hold 4 singles and 4 parts. | One block had 16 restored parts. | They count against the size for singles. |
| A part is owed, and its link is lost. | `sb_getReceipt` said *unavailable* for ever. | It says *not found*, as it does if the link is kept. |

The last showed on real processes, in `checks/independent/run BINARY --only losses --seed 844`. There 47 buyers had paid and had no ticket. All were for four events, whose singles had been told as applied and were then lost.
That trial allows any part to be missing that a node has named and that fails at the end, so it would not have shown the third story. It now also checks that receipts are answered, and each of its own checks has a planted lie.

**What held.** No part landed twice: not one that the survivor had staged and dropped, nor an owed one whose id was pruned, through another override. A ledger that does not wait takes no forged call, of any epoch.
Parts came back from a builder group that was added while the survivor was cut off, that was overridden in the middle of a delivery, or that had lost every disk and was overridden on a backup or founded again.
They came back while their other ledger was slow to settle. Their receipts check offline. The TypeScript SDK has no checker of receipts.

With the fixes, the trial passes with that seed: 401 parts were restored, and 74 stayed owed. The random story passed seeds 8 to 59.

**A second reading** of the tests and checks that the fix had changed found none weakened without need. Two allow more than they must. The audit takes any part in an own section once its ledger has been
overridden, whether or not it was lost. And `losses` does not ask that a missing part needs a lost single.

**A later attempt on these mends** looked for a wait with no end, and found none. Parts came back to two ledgers that were overridden beside a restarted builder group, and when an added ledger or builder group
began only after the override. They also came back one in each block, through eight restarts of the ledger or the builder group. Those three stories are in `lost_parts.rs`.
It also read the simulator's excuse for a waiting ledger, which is wider than it must be. After any override of a builder group, or while one has an uncleared ledger, any unhealthy ledger excuses the wait,
even one that is not needed. A wait that never ends still fails the run.

## An attempt to break the later fixes

An independent check found three bugs, besides [an unsigned epoch](an-unsigned-epoch.md). Each story failed first.

| what went wrong | the fix | the story |
| --- | --- | --- |
| A builder group that had been overridden before was overridden on an empty disk, while all its witnesses were down. It took the same epoch again, so its inquiry passed over that epoch's links. When the ledgers came back, an applied bundle **read as unknown** until a mark stopped the group. A backup from before the first override has the same gap. | A ledger answers no inquiry while it holds a mark of that epoch, or a later one, that the caller has yet to check. So the stop comes first. | `a_group_that_uses_an_epoch_again_...`, in `empty_builder.rs` |
| Only 32 breaks were kept. After 40 missed slots, the other history's buyers **had no ticket**, and the search was called complete. | Each link names the last break before it, so there is no bound. | `lost_parts_of_another_history_come_back_though_the_ledger_has_often_missed_slots_since` |
| The same happened if the builder group had lost the other history's links, and had made one since. | The other ledgers also show the lost links that lie at a break. | `lost_parts_of_another_history_come_back_though_the_builder_group_has_lost_their_links` |

**The cost.** After a change of a builder group's leader, its inquiry can wait for one more retry, of 200 ms. A link has three more numbers for each ledger, and an overridden ledger is asked one question for each break that is kept.

The last fix costs most. If a ledger missed a slot around an override of a builder group, or that was on an empty disk, **every later override of that ledger** needs all other ledgers, and reads the lost links again.
With three ledgers and 300 lost links, that took 23.6 s in the simulator, and 0.1 s without the fix. It grows with the links that are kept, so a day with a link in each slot would take about two hours.
Before, only a ledger that had had no link since paid that. So the simulator again excuses a waiting ledger by any unhealthy ledger, once a builder group has been overridden.

**What held.** The two random stories of overrides were told with the builder group's survivor on an empty disk, and passed 60 and 80 seeds. In the second, about half of the seeds override a builder group.
The opening state alone never leads, even if it is vouched for or restarted. A group that began on it finished a link that was older than the retention, after a restart and under a new replica. Both are in `empty_builder.rs`.
Before these fixes, the independent check's `losses` and `overrides` trials passed once each. In `losses`, 594 parts were restored, and 87 stayed owed. The changed tests of the later fixes were read, and are as strict as before.

### An attempt to break those three

An independent check took the first and the last fix out, and their stories failed. It found one case that the search still misses.

**Two changes of disks.** A ledger goes to old disks and then back to newer ones, both unnoticed. If the newer ones are ahead by just as many blocks as the ledger misses slots, the slot less the height stays the same.
No link then names a break there. An override passes over the history between, so its buyers **have no ticket, and the search is called complete**. One of ten timings showed it.
It is [fixed since](#two-changes-of-disks).

**What held.** Lost links are shown after 24 pauses of the builder group's leader, with or without marks getting through: `lost_links_are_shown_after_many_changes_of_the_builders_leader`.
No part lands twice when they are read again, before or after they are pruned: `no_part_lands_twice_when_old_lost_links_are_read_again`.
With a retention of 5 s and an override after 6 s, that story lost a part, and the builder group logged that it may have lost more. [That was not too early](#nothing-is-pruned-early).

**The simulator's excuse** was read again. A builder group's override excuses no more than it did before it was narrowed, and an uncleared ledger now excuses only by its own trouble.
The narrow rule would be wrong now: after an override on an empty disk, a ledger that had kept a later part waited for a third ledger that was down.
After an override on a follower, with no break, it did not wait. There the excuse is wider than it must be.

## Two changes of disks

**The cause.** The search stops at a link that the ledger has, and goes on before the last break. That is right only if all the votes between two breaks are of one history. Heights alone do not show that.

**The fix.** A ledger cannot change its disks and keep its leader, and each spell as leader has a random session number, which is in every answer. A builder group now logs it with each vote, and a vote from another session is a break.
A ledger's chain has a beginning of what one leader wrote, or none of it, so the search can stop as before. The breaks by height stay, for snapshots, which keep their leader.
More breaks only make the search ask more. What a ledger takes is checked as before.

**The tests.** `lost_parts_come_back_though_the_ledger_has_changed_disks_twice_unnoticed` was the expected failure. `lost_parts_come_back_from_every_history_...` goes back and forth among backups at random.
With `STORY_SEEDS=0..60` it passes, and without the fix two of those seeds lose a ticket.

**The cost.** Both formats are at version 8. A vote in the log has one more number, and so has a link for each of its ledgers. An overridden ledger is asked one more question for each of its changes of leader that is kept.
If it changed its leader around an override of a builder group, its own overrides read that group's lost links again, as they did if it had missed a slot.

**Not chosen.** Asking about the first link after each break needs no new format. But with a retention that link is often pruned, and a pruned id reads as one that the ledger has had.

### Nothing is pruned early

With a retention of 5 s, a lost ticket came back after overrides 3.5 to 5 s after it had landed, and was missing from 5.5 s on (`a_lost_part_comes_back_if_the_override_is_just_within_the_retention`).
In 300 stories, with leaders that failed or paused, a receipt was pruned 5.0 to 6.2 s after its bundle had landed: `STORY_SEEDS=0..300 cargo test -p sb-sim --test stories what_restores_a_part`.
So a loss after 6 s is the known case of `lost_parts_come_back_after_the_retention`. Pruning does not wait for a search, so the override needs a margin.

### The lost links are read again

A builder group loses about 40 links. A ledger that later loses one part is asked about 44 links. No fix was tried: the group cannot tell which of them are of a history that the ledger has given up.
Expected failure: `an_overridden_ledger_does_not_wait_for_links_that_a_builder_group_lost_long_ago`.

### An attempt to break the search at each change of leader

**Two returns to snapshots.** A ledger keeps its leader, and so its session, when its machines go on from snapshots with their memory. An independent check took it to older snapshots and then to newer ones, unnoticed.
When both returns went back equally far, nothing showed the second. The buyer of the history between **had no ticket, and the search was called complete**.

A ledger's leader [draws a new number for its lead](snapshots.md) when its clock has leapt by over 2 s, and that is in the mark of every answer. Now a change in it is a break too. Snapshots whose clocks are not set show no leap, but they are behind, and took no bundle in 50 s.
The story is `lost_parts_come_back_though_the_ledger_has_gone_to_snapshots_twice_unnoticed`, which fails without the fix.
No format changed. A pause or a step of over 2 s makes a later search ask one more question.

**What held.** After 300 changes of the ledger's leader, each with a link, its override took 7.5 s in the simulator, and 0.25 s after none. That is 24 ms for each that is kept, and it grows with the round trip. Every part was in its chain once.
A ledger that names another session in every vote gets its parts back once, too: `lost_parts_come_back_once_to_a_ledger_that_names_another_session_in_every_vote`.
On real processes, a node refused a folder and peers of format 7, and named both versions.

## Earlier attempts

**A list.** At first the builder groups only logged the ids. An independent check ran three stories against that, and each broke it.

| story | the list | now |
| --- | --- | --- |
| The survivor has a purchase open whose link is pruned, and has settled a later one. | It ended at the later link, and was **called complete**, though a ticket was lost. | The search goes back past all that was open, and says that there may be more. |
| The builder group is down for longer than the retention, and still has the links. | It named **none of eight** purchases: the ledger had pruned its new blocks at their heights. | All are restored. |
| Both ledgers lose the same purchases. | It called them half applied, though they were on neither. Whoever repaid them would have paid for nothing. | It says that no ledger has them. |

**Running them as singles, while the ledger served.** Their receipts failed as forgeries. The buyer could spend the money first. The ledger checked neither signatures nor votes, and looked for an earlier landing only in memory.

**Checking the ledger's own vote.** It is in the other ledgers' certificates. But it is gone if the link is lost too, and an overridden ledger [vouches for any lost vote](08-builder-override.md#a-ledger-that-lacks-the-same-link), so the check stopped no liar.
