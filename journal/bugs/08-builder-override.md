# After an override of a builder group, a payment landed without its ticket

Found by: a review of the builder, in stories of the simulator. One case was already on the list of open issues.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

## How it showed

A builder group was overridden on a replica that was behind. Purchases were then paid with no ticket, *applied* though void, or *failed* though landed.
The ledgers knew the truth each time. 100 random stories gave 379 half applied bundles and 332 false failures.

## The cause

The survivor took its own log for the truth. It closed its open link by a timeout and voided the links that it lacked, without asking the ledgers. Its log could also end in entries
that a deposed leader had never committed.

## The fix

1. The first leader after an override logs an **inquiry**, and each ledger shows its sections of the links in question.
2. What a certificate signed by the group commits is applied, whatever status the bundle has here and however long ago it expired. So is all that it is chained to.
   The rest of a link is void once its ledgers are heard. They sign the lost votes again, so certificates are checked as ever.
3. Until one of its ledgers has ruled it out, a bundle is not linked, failed, expired or cancelled, and **has no status**.
4. Each housekeeping entry says how many outcomes its leader has seen committed. The queue keeps the later ones, and an override puts them back in line.
   Such a failure stands unless the bundle has landed.
5. With a retention, a ledger keeps each certificate until the group says that all the link's ledgers have settled, and its bundles have expired. What nobody can tell any more is *pruned*, not *expired*.
6. A ledger that has been asked takes no certificate from the retired replicas.
7. The gateway makes a recovered bundle's receipt from the first ledger's certificate.

## Attempts that failed

| attempt | what broke it |
| --- | --- |
| Offer the last link again | One later link on a ledger, or a log that ends in a close, still split a purchase. One down ledger stopped all bundles. |
| Steps 1 to 3 alone, with statuses told meanwhile | A deposed leader's last entries gave false statuses. A link that one ledger had pruned was half applied. Landed bundles stayed *unknown*, and had no receipts. |
| The same, with a lost leader's certificate still on its way | It committed on one ledger what the survivor had voided on the other. |
| Call the link lost when a certificate is refused | A ledger that would not vouch split bundles that did not touch it. It is now searched again, and nothing is voided. |
| Believe what a ledger lists as lenders | It could have any id called *applied*. A part now lands only if its other ledgers say the same of it. |
| Take back the unconfirmed commits of every link, and ask only about the last | A bundle of the link before was failed as *expired* (`OVERRIDE_SEEDS=105..106`). A new link now confirms the last. |
| Let a certificate go as soon as all ledgers have settled | With a retention shorter than a lifetime, a landed bundle that was sent again failed as `seat_taken`. Expired ones read *unknown*. |

## Tests

    cargo test -p sb-sim --test stories -- lost_links _decisions random_overrides

Each row but the first has a story in `lost_links`, which was run on that attempt and failed. `random_overrides` has four ledgers, chains, one or two builder groups, lost messages,
a ledger's failover and a second override during the inquiry. It checks parts, statuses and receipts. Its seeds 0 to 399 were run (`OVERRIDE_SEEDS=0..400`).

On real processes, `checks/independent/run BINARY --seed 2 --only overrides` kept every check of safety. Eight bundles passed its bound of 2 s, by up to 0.73 s, at a load average of up to 336 on 32 cores.

Two stories in `lost_decisions` demanded the split. They now demand a whole bundle, and keep their other checks. A certificate that disowns another is still tested in `crates/roles/ledger/tests`.

## An independent attempt to break it

It read the code against the other fixes, and wrote a story for each doubt. These failed, and pass now. All are in `lost_links`.

- **A bundle was split when a ledger stayed silent for longer than the retention** (`..._while_a_ledger_is_silent`). The link that it kept open on a second ledger made the group ask for all later
  certificates too. A third ledger ran out of room after 4,096 links, and dropped its oldest: the only proof that the bundle had landed. The group now
  [names only the links that are open](43-pruning-of-links.md), and repeats its release every 5 s. A ledger whose room is three quarters full lets go of those that are needed least, and not of one in question.
- **A bundle that had landed and been pruned was failed as *expired*** (`..._hide_that_the_ledgers_have_pruned_a_bundle`), in two ways. An older certificate that a ledger still kept ended its search as if nothing were missing.
  Or the retention had been raised since. A ledger now shows no kept certificate from before the links in question, and one that has pruned leaves all that has expired in doubt.
- **`sb_getCertificate` of the survivor's last link said *not found* for good**, even if nothing was lost. The gateway now fetches what the ledger has settled, and checks the group's signature. It has no votes.

It found nothing where the fix meets `never`, expiry, the limit on open links or the screening of backlogs; that was by reading. The model's fingerprint leaves out the unconfirmed tail,
which only the inquiry's command reads, and the model never logs that. So it hides no state, but the model does not cover overrides.

## A ledger that lacks the same link

Bob buys a seat with money that Alice's bundle brings him. The ticket ledger has applied his bundle when the builder group is lost. A ledger that only her bundle touches then denies the link, or has lost it too.
Her bundle lacked a vote and was voided, and his payment with it. He had his seat for nothing.

**The cause.** The group voided whatever could not land, even what it knew to be committed.

**The fix.**

1. A bundle that a ledger has applied is *owed*, and so is all that it comes after. If an owed part cannot land, the group makes no certificate for that link. It searches the link's ledgers again every 2 s.
2. A link in question is never called lost, even to a ledger that has been heard. That would have voided the part which it had denied. If it shows open parts later, the inquiry waits for those too.
3. A ledger logs the slot of its own override. For links up to that slot it vouches without a record, and the other ledgers finish what is owed.
   So the operator needs no new command to give a link up. The result is the same as if only the ledger had been overridden.

**Ways not taken**, by reasoning.

| way | why not |
| --- | --- |
| Keep the votes with each settled certificate | Bob's certificate has no vote on Alice's bundle. Each certificate would need every ledger's whole vote, in every slot. |
| Commit on another ledger's word that it has applied | A lying builder could then land any part without its votes, by chaining a bundle to it. |
| Hold only the owed parts, and void the rest of the link | The liar may have hidden one of their lenders. Once that is void, mending the liar no longer helps. |

**Tests**, in `lost_links`: `a_ledger_that_denies_...` (now four lies, and both bundles must end whole), `a_ledger_that_has_lost_a_lost_link_too_...`, `a_link_that_a_ledger_lacks_is_held_...`
and `an_overridden_ledger_vouches_for_no_part_of_a_later_slot_...`.

**The cost.** One log command and one field in a ledger's checkpoint. A held link keeps its keys held and its block unreadable, and stops those ledgers' pruning, until an operator acts. Any ledger can cause that by a lie after an override.
An overridden ledger's word on earlier slots is worth less: see [`security.md`](../../docs/operating/security.md).

**What it cannot mend** is a part that a ledger has really lost. Alice's bundle stays half applied, as it would after an override of that ledger alone. The ledger goes on with singles, which may spend what the part needs, so running it again cannot always work.
Until the link is finished, a bundle that touches such a ledger can also read as unknown or failed, because that ledger has ruled it out.

## An attempt to keep a cancelled bundle from landing

A bundle from before the override was not linked again unless a ledger had it open, so it could only expire or be cancelled. That kept the cancelled one from landing, through a resend and a restart.
It passed the stories of overrides, `OVERRIDE_SEEDS=0..120`, 100 seeds with `--changes override` and 60 with `--disaster`. At first those bundles counted as in line, and after 72,000 of them a new one was refused. That was mended.

It was undone, for these reasons.

- **It broke a promise on real processes.** In `checks/independent/run BINARY --seed 1 --only overrides`, `saved` failed: 588 acknowledged bundles were still pending 30 s after the last fault. None had reached its expiry.
  They read as waiting for a slot, which was false, and could stay so for ten minutes. That happens even if the override has lost nothing. The other checks of safety held.
  (`a_block_every_slot` failed too, in a run whose client was up to 15 s late. That was not traced.)
- **The status still went back**, from *cancelled* to pending and then to *expired*.
- **A cancelled bundle still landed if a ledger had it open**, or said so. Holding those too made bundles expire that had been told as applied.
  Linking only those that all their ledgers have open failed two stories, among them `holds_end_after_an_override_and_what_was_applied_stays`.
- **One that the survivor never had still landed when it was sent again.** An id shows its expiry, but not when it was signed. So by reading, the group would have to refuse all that expires within
  ten minutes of the override: new bundles too, and the acknowledged ones that clients must send again.

## Outcomes that only the lost replicas had told

A bundle that was told as cancelled landed after the override. One that was told as applied was voided, if no certificate had reached a ledger.

**The cause.** The survivor could not tell what had been said of a bundle, and its two guesses could both be wrong: link again what is pending, and void what nobody has settled.

**The fix** makes both answers follow from what the ledgers hold.

1. *Applied* is told only when all of a bundle's ledgers have sealed it. So the inquiry now commits whatever all its ledgers have open, with its lenders, unless the survivor's own log has voided or failed it.
2. That alone would land a bundle that a lost leader had voided for late votes, and then failed. So such a bundle cannot fail until one of its ledgers has settled the void, or sealed without it.
   The leader sees that in the ledgers' pulses, and logs it with the command that already releases links.
3. Every other bundle that the survivor has pending may have been told as failed, so it fails at once, with the new reason `overridden`.

The other way was to tell *applied* only once a ledger has settled. That adds two commits to every bundle's wait, and was not built. This way only void bundles wait.

**Tests**, in `lost_links`: `a_bundle_that_was_told_as_applied_lands_...`, `a_void_bundle_does_not_fail_until_...` and `a_bundle_that_a_lost_leader_has_cancelled_...`.

**Tests that were changed.**

- Three stories demanded the old guesses: a pending bundle that is linked again (twice), and an unsettled one that is void. Each now demands the new outcome, as exactly.
- The story of the late certificate needs one that contradicts the survivor, which is now a void.
- The audit and the independent check believe `overridden` only if the bundle's home was overridden while it was pending. One test on real processes allows it too.
- The model releases every link at once, so it explores all the failures that it did.

**The cost.** A new reason in the API, and a field in a builder's checkpoint. An override fails all pending bundles, even if it loses nothing. The reason of a failure can change to `overridden`.
A void bundle can fail or be cancelled only a pulse later, about 100 ms, and not at all while none of its ledgers is heard. A link with such bundles adds a few small entries to the log.

## An independent check of these fixes

Three stories in `lost_links` broke them. Each failed before its fix.

| What went wrong | Fix | Cost |
| --- | --- | --- |
| A lost leader's certificate reached a ledger's *next* leader after the inquiry, and split a purchase. Only the leader that was asked knew the retired replicas. `..._comes_to_a_ledgers_next_leader_...` | The ledger logs them before it answers. | A command, and a field in its checkpoint. An inquiry begins 200 ms later. |
| A purchase was told as `overridden` though its payment had landed. The other ledger had lost its part, and was heard first. `..._on_the_word_of_another` | A bundle that was pending fails so only once all its ledgers are heard. It is never linked meanwhile. | While one is down it stays pending, until it expires. |
| A new void bundle could not expire while a lost link stayed open on its ledgers, because a third was silent. Links are released only in order. `..._while_a_lost_link_stays_open_...` | During an inquiry the leader logs which later links each ledger has settled. | A command, logged five times a second while such bundles wait. |

The second fix did not cover a bundle that expired or was cancelled before the other ledger was heard. [That was fixed later](#one-ledgers-word-let-a-bundle-fail).

These held. With one ledger down or its votes lost, a void bundle expires and can be cancelled (`..._while_one_of_its_ledgers_is_down`). A bundle that has failed since the override does not land
(`..._has_failed_since_the_override_...`, which fails without that guard). The random stories now also compare each ending with what the lost leader had told.
The API's reference and the Rust client know `overridden`, and the SDK's type of a reason is any string.

The changed tests were read a second time. The stories and `seeds.rs` are as strict as they were, and so is the audit. Three things were tightened:

- The test on real processes allowed `overridden` for any bundle. Now it must have been sent before the group lost its leader.
- The independent check allowed it for some seconds after the override. Now the bundle must have been sent before that trial's story ended. That trial was not run again.
- The model's fingerprint left out two fields. They are always empty there, and are back in. So the model does not cover the wait of void bundles: only stories do.

An independent reader found that the first two only narrow what is allowed. So does the comparison in `random_overrides`, which keeps its draws and all its earlier checks.

These fixes were later run in [the medley](../medley.md): overrides on the newest log or an older one, repeated, with lost certificates, failovers of ledgers, short retentions and wrong clocks. No bundle was split or stayed pending.

## One ledger's word let a bundle fail

Alice had paid, and was told *expired* or *cancelled*. The ticket ledger had lost its part by an override of its own, and the builder group had not yet heard the ledger that had applied hers.
The same happened to a bundle that the survivor never had, when it was sent again.

**The cause.** Any one ledger could rule a bundle out, except for the reason `overridden`.

**The fix** is one rule in place of two. While any of its ledgers has yet to say what became of it, a pending bundle is not linked, does not end, and has no status.
It holds for new bundles too, since the group cannot tell them from those that are sent again.

**Tests**, in `lost_links`: the four `..._on_the_word_of_another...`. Each failed before the fix.

**Tests that were changed.** Two stories demanded *pending* for such a bundle, which had been told as applied. They now demand `in_doubt`.
In `a_bundle_that_has_failed_since_the_override_...` both ledgers now deny the link, since one is no longer enough to fail it.

**The cost.** While a ledger has not answered since the override, all pending bundles that touch it read `in_doubt`, and fill its backlog without expiring.

## A deposed leader's void stood

The survivor had closed a link in an entry that no follower got. The next leader committed the bundle and told it as applied, but no certificate reached a ledger. After the override it was void.

**The cause.** The survivor's log is the same if its close was committed. Then its own certificate may still be on its way to one ledger, and a commit on the other would split the bundle. So it kept its voids.

**The fix** makes that second case harmless, so that the two need not be told apart.

1. Every call of a builder group carries a mark, and so its epoch. Before a ledger answers the inquiry, it checks the mark's signature and logs that epoch, and from then on it takes no call of an earlier one.
   That also keeps a late question of an earlier survivor from replacing the list of retired replicas.
2. The voids of a link that is not known to be committed no longer count, if all of a bundle's ledgers have it open. Nobody can have been told that it failed: that waits until one ledger has settled the void.

**Tests**, in `lost_links`: `a_deposed_leaders_close_does_not_void_what_was_told_as_applied`, and `the_survivors_own_certificate_from_before_the_override_splits_nothing`, which fails with step 2 alone.
`random_overrides` no longer excuses a survivor that has led.

**The cost.** Two fields in a ledger's log and checkpoint. A thief of a builder's replica could already have a ledger refuse the group's certificates until it is revoked. Now that covers all the group's calls.

## A failed bundle landed when it was sent again

The lost replicas had saved a bundle and told it as cancelled, or as failed for lack of funds. The survivor never had it. Somebody sent it again, and it landed.

**The cause.** An id shows its expiry, and not when it was signed. So the survivor saw the same as for a new bundle.

**The fix** makes them differ before the override. A bundle is sent ahead to its ledgers while it is saved, so nearly always they know of it already.

1. A ledger that drops a staged bundle remembers its id until it expires, with the epoch of its builder group. That goes where it keeps the ids of its parts, and reads as no status.
2. The builder's leader fails or cancels a bundle only once one of its ledgers has staged it. A cancellation waits up to 600 ms for that, and is otherwise answered *pending*.
3. When a later epoch stages it again, the ledger says so. The bundle is then never linked, since that needs all its ledgers, and it fails as `overridden`.

**Ways not taken**, by reasoning. To refuse whatever might have been saved before would stop nearly all new bundles for ten minutes. To have a ledger log each failure before it is told would add a commit to every failure's wait.

**Tests**, in `lost_links`: the two `..._does_not_land_when_it_is_sent_again`, and `a_bundle_that_no_ledger_has_staged_...`. `random_overrides` no longer excuses bundles that are sent again.
With neither excuse it passed `OVERRIDE_SEEDS=0..100`, and so did 60 seeds of `sim --changes override,override,add-builder,override --liar nobody`.

**The cost.** A new answer, a new log command, and an epoch with each staged bundle: the formats are at version 6. A ledger keeps 40 bytes for each bundle that fails, in memory until its expiry and then on disk. That was not timed.
A bundle that was only pending at the lost replicas now fails too when it is sent again. None can be cancelled before one of its ledgers has staged it, so not while they are all down.
One that would surely fail waits a slot if no ledger has staged it yet, as a good one does.

## An independent attempt to break the last three fixes

    cargo test -p sb-sim --test stories -- after_overrides

Three stories failed, and pass now.

| What went wrong | Fix | Cost |
| --- | --- | --- |
| Bundles in doubt counted as in line for the next slot, and never expired. With two ledgers down at an override, 7,952 of 10,000 bundles between healthy ledgers were refused. `the_backlogs_of_ledgers_...` | The draft passes over them, as it does for any ledger that is down. | They are sent to their ledgers that are up, even those that can only fail. |
| A ledger that answered all but the inquiry had no bound on its backlog. `a_ledger_that_answers_all_but_...` | It counts as down until it has answered. A new leader counts what it finds. | None is known. |
| A bundle that one ledger had applied read as *unknown*. The other had lost its part by an override of its own, and was heard first. `..._is_not_called_unknown_...` | The group logs a ledger's mark with what it shows. One that has ever been overridden rules out no unknown id. | In such a network one silent ledger, and not two, leaves unknown ids and those that have left memory `in_doubt`. |

These held, each in a story. An epoch that the group has not signed shuts nobody out. One that a thief has signed stops the group, as any false mark does, and an override then ends the holds.
A cancelled bundle does not land after a second override on a replica that the first had retired, or after overrides of its ledgers that lose nothing. A bundle that no ledger has staged expires while they are all down.
A part that lands after its id was recorded as dropped reads as included. A part whose void was overturned comes back when its ledger loses it.
By reading, a stranger can make a ledger keep 40 bytes for each bundle that the builder group admits, as a failed single always could. They leave memory after the expiry.

One more cost was seen. After all clocks are set back by an hour, no ledger stages a bundle from before, so a new leader cannot cancel it. That was [fixed later](steps-back-and-what-was-saved.md).

The changed tests were read a second time, and are as strict as they were. `a_bundle_that_has_failed_since_the_override_...` still fails without its guard. `random_overrides` keeps its draws.

With these fixes `OVERRIDE_SEEDS=0..60` passed, and so did 80 fresh seeds with overrides. Of 20 with `--liar builder --changes override,add-ledger`, seed 772800007 failed: the added ledger never began.
By its log and by reading, the liar had altered its oath, which sent the founders to their second round, where an overridden builder group never swears. That is a matter of founding, and was not fixed here.

## A failed bundle read as unknown

A bundle was cancelled, and the survivor never had it. It read as *unknown* until it was sent again.

**The cause.** A ledger kept its id, but told the group only when it was staged again.

**The fix.** The inquiry asks each ledger for the unexpired ids that the group had staged before the override. The group logs those that it lacks, and they are in doubt.
Once every ledger is heard, those that have not landed and are not pending fail as `overridden`. With honest ledgers that is what sending each again would have come to.
An id does not show whose it is, so a ledger may list any. The answer is still true, since the group logs the failure and then never links that bundle.

**Tests**, in `lost_links`. `a_cancelled_bundle_that_the_survivor_never_had_still_reads_as_failed` was the expected failure. `thousands_of_bundles_…` needs several pages, of staged and of dropped ids.
`a_ledger_that_lists_what_it_never_staged_…` tries to fail a purchase that a silent ledger has applied.

**The cost.** A request, a log command and a field in a builder's checkpoint: the formats are at version 8. An inquiry takes one more round trip for every 16,384 ids that a ledger has in memory. That was not timed.
Such a bundle is in doubt while any ledger is silent. A lying ledger can fail an id that it knows before the bundle is sent, during an inquiry. At most 262,144 ids are taken, and a liar can use that room up.

## What it cost

- The disk's format and the wire: three requests, four log commands, and fields in both kinds of checkpoint.
- A builder holds each bundle for up to a second longer. With a retention, a ledger holds about 10 s of certificates in memory (a lifetime of them, if the retention is shorter than that), at most a million ids for each group, and logs one more entry every 5 s. Neither was timed.
- If two of its ledgers have pruned a link in question, or had no link from the group for a whole retention before those, a bundle that has expired by the override may read *pruned* though it never landed.
- After an override, a silent ledger keeps its lost links held on the others, and their bundles have no status. While two are silent, nor has any unknown id, or any that has left memory.

## What is left

- **A bundle that the survivor never had reads as *unknown* if [no ledger lists it](#a-failed-bundle-read-as-unknown)**, even if it was acknowledged or told as failed. Its reason for failing is lost in any case.
- **A failed bundle can land if the ledgers that had staged it lose that too.** One ledger is enough for a failure, and after both losses no disk that is left has a trace of it.
  To wait for all its ledgers would only make that rarer, and nothing could be cancelled while one is down.
- **A bundle that was told as applied is void if no ledger had settled it, and one has lost its part too.** What is left is the same as if that ledger had vetoed it, and then it was told as failed. It is not split.
- **Some bundles of a ledger that has not answered do not expire.** See [below](#new-bundles-of-a-silent-ledger).

Each has an expected failure, the first in `lost_links` and the others in `after_overrides`. A ledger that was overridden too now [gets its parts back](a-ledgers-lost-parts.md).

An independent attempt overrode a builder group and a ledger on any replicas and in either order, while a second ledger was down (`what_has_landed_is_never_denied_…` in `stories/random_faults.rs`).
In 300 stories nothing that had landed was called unknown or failed, and no bundle was split. With an overridden ledger's word believed again, 24 of 30 fail.

## Why these stay

Each argument takes two runs that no surviving disk can tell apart.

- **Acknowledged, and then unknown.** A bundle is acknowledged while its ledgers are down, and the replicas that have it are lost. What is left is the same as if it had never been sent. So no design can know it.
  For one that was told as failed, a ledger keeps the id, and [the group now asks for it](#a-failed-bundle-read-as-unknown). That fix does not reach an id that has expired and left the ledger's memory:
  `a_cancelled_bundle_that_has_expired_by_the_override_still_reads_as_failed`. Such a bundle can never land, so nobody who acts on *unknown* is harmed. Nor does it reach a ledger that is silent. Only doubting every unknown id meanwhile would.
- **Cancelled, and then it lands.** While one ledger is cut off, only the builder group and the other ledger can hold a cancellation. Once both have lost it, the bundle looks new, and only its expiry shows that it could be old.
  An attempt failed every bundle that could be, once both had been overridden (`X_DOUBLE`, on the branch `attempts-snapshots-overrides`). The cancelled bundle then did not land. But nor did new ones on that ledger, for up to ten minutes and
  even if nothing was lost: `a_cancelled_bundle_does_not_land_after_its_ledgers_are_overridden_without_a_loss` and `a_builder_group_that_has_lost_every_disk_restores_the_parts_…` failed. It was not kept.
- **Applied, and then on no ledger.** The payment's ledger votes and hears no more. In one run the ticket's ledger votes too, and the bundle is told as applied. In the other it vetoes, and the bundle is told as failed. Then the builder group
  and the ticket's ledger lose all that. The runs are now the same, so one answer is wrong whatever the survivor does. To wait for one ledger to settle does not help, since that may be the one that is lost. Only a design that tells
  no outcome while one of two ledgers is down avoids it.

## New bundles of a silent ledger

**How it showed.** With a ledger down at an override, its new bundles had no status and never ended. A key with no money filled its backlog.

**Cause.** A bundle that seems new may have landed before the override, so each waited for all its ledgers. Yet a moment before it was sent, its id had read as *unknown* on the word of one.

**Fix.** A bundle that was saved since the override is ruled out as its id was: by one of its ledgers that has answered, has no part of it, has not pruned it and has never been overridden. No commit can have had that ledger's vote.
It is then pending, and can expire, be cancelled or fail for lack of funds. It is still not linked. A ledger that is added during an inquiry must answer it too.

**Tests**, in `after_overrides`. `a_bundle_is_final_soon_after_its_expiry_though_a_ledger_is_down_since_before_an_override` was the expected failure. In `a_key_with_no_money_…` the backlog filled without the fix.
`a_bundle_that_a_silent_ledger_has_applied_does_not_fail_when_it_is_sent_again` tries to break it.

**Cost.** No format changed. If a ledger denies a part that it has applied while the other is silent, the bundle read as *unknown*. If it is then sent again, it can now read as failed until the other answers.

An independent attempt found no such answer without a lie. It sent bundles again and cancelled them while a ledger was silent after an override (`an_override_after_random_restarts_…`).
The lie must be that of one of the bundle's own ledgers, which [can fail or split it in any case](../../docs/operating/security.md#whom-each-party-must-trust). So the fix stays.

**What is left.** Both have expected failures.

- If its other ledgers are silent or were overridden, nobody who is up can tell whether it has landed.
- A bundle that the survivor had pending still waits for all its ledgers. An attempt ruled those out in the same way (`X_OLD`, on the same branch). But just those may have been told as applied or failed a moment before, and they read as pending again.
  No story of that time failed on it, but by reading, one false word then has a paid purchase expire. So it was not kept, and `a_bundle_from_before_an_override_has_no_status_on_the_word_of_one_ledger_that_denies_it` guards against that.
