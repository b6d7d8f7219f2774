# A leader that had diverged told wrong outcomes, votes and certificates

Found by: not recorded. The documents already named it as an exception to the promises ([X10](../exceptions.md)).
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

## How it showed

One replica of three ran a program in which an overdraft succeeds. While it led, it reported the overdraft as applied, and was stopped by its followers a moment later.
`a_leader_with_another_rule_never_tells_its_outcome` was an expected failure.

## The cause

- A leader acted on an entry as soon as it was committed. Its followers applied the entry, and compared their digests, only with its next message.
- The digest covered only what is written to the store. A vote's vetoes, the holds of a sealed block, and a bundle that is void in an open link were in no digest when they were told.

## The fix

Nothing that is made from a leader's state leaves it until a majority has had that state. Followers already kept to this.

- The leader's desk holds each answer and notice, with the index of its state, until that index is confirmed. A builder's certificates and offers wait in the same way.
  What is held is lost with the lead, and callers ask the next leader, as they do after any failover.
- A leader announces each commit at once, and a follower sends its digest as soon as it has applied. Both use one new message, `Progress`. Lost ones are made up for by hurried heartbeats.
- The digest now also covers which bundles were saved, each vote with its holds, each link as it is opened, and each decision.

Three answers do not wait, since a wrong one only costs a bundle a slot or has a call repeated: *staged*, *missed* and *unavailable*. Pongs do not wait either,
but those to a builder show only a confirmed height, and still list a link as open until its settling is confirmed.

Followers now catch up sooner, and `a_majority_of_empty_disks_stops_the_group_until_one_comes_back` then found a replica that had a leader again and still said that its group had stopped.
It took that back only at its next ping. It now does so at once.

## The tests

| where | what |
| --- | --- |
| `cargo test -p sb-ledger divergence` | The odd leader tells no outcome and no vote, and its successor tells the true ones. One that only holds less is stopped too. |
| `cargo test -p sb-sim other_rules` | A single has its true outcome within 2 s, whichever replica is the odd one. A leader that stops hearing its followers just after a commit sends no base, offer, certificate or outcome. |
| `cargo test -p sb-replica divergence` | An odd leader is never confirmed. A sound one is, one round trip after the commit, in groups of one, two, three and five, and with a follower down or odd. |

## The cost

Each step of a slot takes one more round trip within a group, and the time that a follower needs to apply it, less the leader's own. In simulated time:

    superbuilder sim --seeds 40 --from 0 --faults --delay-ms 20

| 20 ms each way | before | after |
| --- | --- | --- |
| longest single | 1,152 ms | 1,194 ms |
| longest bundle | 1,479 ms | 1,665 ms |
| bundles that took a second slot | 0 of 1,486 | 7 of 1,484 |

Each commit costs two more small messages for each follower. The cost on real processes under load was not measured.

A group now answers only while a majority has its state loaded. Before, a follower that was still loading or fetching was enough, since it could already write the log.
The formats on the wire and of a checkpoint's head have changed.

## What failed

The first attempt had the leader apply each command only after its followers had sent their digests of it. That needs no holding back anywhere else, and has no exceptions.
But every commit then takes two round trips, those before an offer too. With slots of 100 ms and 10 ms each way no bundle landed any more, nor did one through two relays at 50 ms each way.
A commit at 300 ms each way missed its bound of 700 ms, and two failovers in a row took 800 ms, against a bound of under 800.

That is why bases and offers at first waited only where `delayMs` is at most a fortieth of a slot, which is 25 ms with the usual slots.

A follower of a group of three could work out a commit by itself, if it were told what the leader has on disk. That would cost no round trip. It changes the rule by which entries are committed,
on which rejoining and reads rest, and was not tried.

## An independent check

It found two bugs, which are fixed. Each test is in `other_rules`, and failed before its fix.

- **A pulse could still split a bundle.** An odd leader vetoed a sale, and its pulse showed the block with nothing open. The builder released the link. The next leader voted for the sale,
  which was committed. The certificate did not get through for longer than the retention, the builder changed its leader, and the new one voided the pruned link: a ticket had no payment.
  The test is `an_odd_leaders_pulse_does_not_have_a_link_pruned_that_its_ledger_has_open`. The fix has a builder hear of a seal or a settling up to two round trips later.
- **With slots of 8 s and 200 ms each way, no bundle landed.** Bases and offers waited there, but a slot's deadlines had no room for that, and do not grow with the slot.
  They now allow for all of each round trip beyond 50 ms. Up to 25 ms each way they are as they were. The test is `a_long_slots_deadlines_leave_room_for_confirming`.

Reading found no way for sound replicas to come to different digests, for a held answer to be stale or out of order, or for what is held to grow without bound.
With nothing held back, three of the ledger's tests and four stories fail. `a_bundle_lands_though_its_ledgers_leader_would_veto_it` does not, since such a veto only costs a slot.
With nothing added to the digest, `a_leader_that_holds_less_than_its_followers_stops_before_it_votes` fails.
The harness in the ledger's `divergence.rs` is as strict as it was: it hears all that it did, and notices too. `after_save`, `after_read` and `after_vote` still come after their answers.
Where bases do not wait, `after_read` comes up to a round trip after its answer.

A later attempt ran 54 pairs of a slot (0.1 to 10 s) and a delay (up to a sixteenth of it, and on both sides of a fortieth). A bundle was final within about a slot and a half of its acknowledgement in each.
[The medley](../medley.md) moves the delay across that bound while links are open and pongs are lost, with a retention of 1 s. No bundle was split.

## Certificates, votes and failures

Three things were still one leader's work.

- A ledger's leader checked a certificate, and logged only the decisions. One wrong byte there voided a committed part on all replicas.
- A builder's leader signed each certificate from its own copy of the link, and checked each vote alone.
- It also said how a bundle failed. With another rule it failed good ones.

Now the replicated state does each of these, and the digest covers the result.

- A ledger logs the whole certificate, and every replica checks it. One that fails changes nothing, and the builder is told to send it again.
- Every replica of a builder group checks each vote. A bad one is a miss. A new checksum covers what a vote does not sign: its vetoes and its list of lenders.
  Each replica signs a ledger's certificate in the entry that decides its last part. The leader only attaches that signature,
  so a certificate that it garbles is refused. An instalment, and the word that a pruned link is lost, are signed by an entry of their own, `Certify`.
- To fail a bundle, the leader logs the state on which its part stopped. Every replica runs the part on that. A leader with another rule diverges, and its successor lands the bundle.
- Where bases do not wait for a majority, no bundle fails on one. The builder reads those keys again, and that answer does wait.

| where | what |
| --- | --- |
| `cargo test -p sb-ledger garbled` | Each byte of a logged certificate is garbled in nine ways. None settles the part the other way. |
| `cargo test -p sb-builder garbled` | The same for each byte of a leader's link, and of a logged vote. A link that the group has is not called lost. |
| `cargo test -p sb-sim other_rules` | `a_builders_leader_with_another_rule_fails_no_good_bundle` was expected to fail, and passes. So does `a_far_ledgers_leader_with_another_rule_shows_no_base_that_fails_a_good_bundle`. |

Each of these but the one about a lost link failed with its fix taken out. A first version of the ledger's test flipped single bits, and passed without the fix: two bits lie between *committed* and *void*.

**The cost.** Each follower now does the checks that only the leader did, and the leader does them twice. A ledger logs 32 more bytes for each part, and the votes. A builder group logs the state of each failed part's keys.
An instalment takes one more commit. Where nodes are far apart, a failure takes one more call to its ledger. None of this was measured under load. The formats are at version 6.

## One team could stop the builder group

An independent attempt found this in the change above, which had every builder replica run every team's rules.

**How it showed.** In a simulated story, a ticketing rule failed a purchase as `rule_broken`. The rule was mended, and the builder's replicas were restarted on it in turn.
Each replayed that failure, and came to another outcome. Two of the three diverged, and the group took no bundle for any ledger. Going back to the old program did not help.
Rules that gave each replica another reason stopped the group too. Teams are told not to change a rule, but before that change their doing so could not stop a builder group.

**Fix.** Replicas run a failing part again only on the four built-in kinds, whose rules change only with a release. For a team's own kind they take the leader's failure, which is now logged too.
The network file says which is which, so all replicas agree, even one that lacks the kind. A program that replaces the rules of a built-in kind is still replayed.

**Tests**, in `cargo test -p sb-builder garbled`. `replicas_agree_on_a_failure_whatever_rules_they_have_for_a_teams_own_kind` fails with the fix taken out.
`a_replica_does_not_take_a_leaders_word_for_a_built_in_rule` keeps the rest.

**Cost.** This takes back a part of the earlier fix. A builder's leader with other rules for a team's own kind can again fail that ledger's good bundles. Nothing is charged, and no other ledger is harmed.
That was judged the lesser harm, since a group with two diverged replicas serves no ledger until an operator steps in. Having the ledger itself confirm each failure avoids both: see [below](#a-teams-own-rules).

**What held.** With slots of 0.1 to 10 s and delays from a fortieth to a tenth of a slot, a good bundle landed and a bad one failed within two slots, in each of 40 simulated networks.
Reading found no way for revisions, pruning, checkpoints, a rule that always panics, or a liar's base or vote to make sound replicas differ or panic. A liar's pulse can cause about five `Certify` entries a second.
The changed tests are as strict as they were. `faulty_votes` and the simulator's liar mend the checksum, so that their lies still reach the other checks. The model's `Cancel` runs the same code as its `Fail` did.
The far offer is now demanded at 30 ms, where it was expected to fail.

## Offers where nodes are far apart

Having every offer wait, but not every base, was tried. The deadlines were given room for it. Five bundles were sent in each simulated network:

| slot | each way | offers do not wait | offers wait |
| --- | --- | --- | --- |
| 1,000 ms | 60 to 90 ms | all land | all land |
| 1,000 ms | 100 and 110 ms | all land | none lands |
| 250 ms | 12 to 22 ms | all land | all land |
| 250 ms | 25 ms | all land | none lands |
| 100 ms | 4 to 8 ms | all land | all land |
| 100 ms | 10 ms | all land | none lands |

So offers now wait up to a twelfth of a slot, which is 83 ms with the usual slots. That costs each link one more round trip there. Beyond it, waiting would stop all bundles for good, which is worse than parts that a faulty leader leaves held.
`a_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed` now covers 30, 50 and 80 ms too. At 30 ms it was expected to fail.

## A link that was pruned too soon

A builder's leader alone heard the ledgers' pulses, and logged a number below which a ledger lacked nothing. One wrong byte there had a link pruned, and the group then called it lost to a ledger that still had it open.
Setting links aside had the same fault twice: the leader said how far the shelf could be pruned, and its own copy of a link replaced the true record.

**Fix.** No leader's word prunes a link any more.

- Every replica of a ledger lists its open links after each seal and each settling, with a checksum, and they compare that list. Its leader only passes it on, as the answer to `Release`.
- The builder's leader logs that answer as it is. Each replica checks the checksum, and works out which links that ledger may still lack. The shelf is pruned by those alone.
- Each replica keeps the checksum of such a link's record, and sets aside only a copy that matches it.

Pulses still say when a void bundle may fail, and the leader still says which certificates the ledgers may drop. An error in those matters only if the builder group is then overridden.

**Tests**, in `cargo test -p sb-builder garbled`. `a_link_that_a_leader_releases_too_soon_is_not_called_lost` was expected to fail. It now garbles each byte of the old command and of the new one, and demands the true certificate.
`no_wrong_byte_in_a_link_that_a_leader_sets_aside_replaces_its_record` is new.

**Cost.** Nothing in a slot's path but a short hash for each seal and each settling, and a CRC of each decided link. With a retention, a builder group logs one short entry for each busy ledger every 5 s, where it logged one for all.
Its checkpoints hold up to 2,048 short records for each ledger. A late ledger's links are set aside after 10 to 15 s, where it was 5 to 10 s. The formats are at version 7.

## An instalment after a restart

A restart of half of a builder group can interrupt a link. The instalment that leaves its doubted bundles open was signed by the leader alone, since that link was on the shelf, which no command can read.
The replicated state now keeps the last decided link until its decisions are known to be committed, and for as long as it is interrupted. So `Certify` signs that instalment like any other.
The test is `a_replica_signs_the_instalments_of_a_link_that_a_restart_has_interrupted`. It costs that instalment one more commit, and a checkpoint can hold one more link.

## A garbled certificate after an override

A ledger shows the certificates that it has settled. One that failed its check was dropped, as if that ledger had settled nothing. So one wrong byte, in either group's leader, voided the other parts of an applied bundle.
Such an answer now counts as none, and the ledger is asked again. A liar gains nothing that silence did not give it. The test is `no_wrong_byte_in_a_certificate_that_a_ledger_shows_splits_its_bundle`, in `cargo test -p sb-sim lost_links`.

An independent check found the same fault in three more places: where the inquiry reads the certificates of restored parts, and where the search for an overridden ledger's lost parts reads either kind.
One wrong byte there left a purchase half applied, or applied and without a status. All four now use one check. The tests are the two `no_wrong_byte_in_the_certificate_of_…` in `cargo test -p sb-sim lost_parts`, which failed before.
Another check ran those two with seven other changes to the certificate: its link's number, height, slot or group, its ledger, a decision, and no parts at all. All passed. It did not garble the rest of the answer, or leave the certificate out.

## A team's own rules

Before a builder's leader fails a bundle by a team's own rules, it now sends that part to the team's ledger, with the state on which it failed. The ledger's leader runs it on that state. The failure is logged only if both come to the same.
Two machines must then have the same fault. The builder's followers still run no team's rules, so no team can stop that group.

`a_leader_with_another_rule_for_a_teams_own_kind_fails_no_good_bundle` was expected to fail. It is now a story in `other_rules`, since the check is made before the log.
`a_bundle_that_fails_by_a_teams_own_rule_does_so_within_two_slots` shows that true failures still come.

**Cost.** Such a failure takes one more round trip, which carries the bundle and its part's keys, and one more run on the ledger. Bundles that land, and the built-in kinds, cost nothing more.
While the two leaders differ on a bundle it neither lands nor fails, until another leads or it expires. The builder's leader logs an error.

## A program that replaces a built-in kind

`Rulebook::with` could replace the rules of a built-in kind, which every builder replica runs. A team that did so, and then changed a rule, could still make builder replicas diverge.
`a_builders_leader_with_another_rule_fails_no_good_bundle` shows one that does. Such a program now refuses to start, and says that the rules need a kind of their own. The simulator still replaces them, to stand for another release.
The test is `a_program_that_replaces_the_rules_of_a_built_in_kind_starts_no_node`, in `cargo test -p parking`.

## An independent attempt to break those five

It found the garbled certificates above, and [links that were never let go](43-pruning-of-links.md#a-ledger-that-lied-filled-the-room). The rest held.

- `cargo test -p sb-sim random_pruning` keeps links for 2 s, loses certificates and offers, restarts the builder group while a ledger is down, and has emptied replicas catch up and lead. One ledger is of a team's own kind.
  In 40 stories no replica diverged, no bundle was split or left waiting, and all old links were pruned in the end. If ledgers list no link as open, three of its first four stories split a bundle.
- `thousands_that_fail_by_a_teams_own_rule_do_so_through_a_failover_of_its_ledger` passes.
- The tests of the instalment and of the built-in kinds fail with their fixes taken out.
- The changed tests are as strict as they were. The model's fingerprint leaves out which links are kept. That hides nothing, since the model has no retention and never lets go of a link. So it does not check pruning either.

## Reads through the log

This was tried for wrong reads, on the branch `reads-through-the-log`. A ledger logs the keys of each `Look`, every replica reads them, and they compare what they find. A builder fails no bundle on a base, and looks again first.
367 tests of the builder, the ledger and the stories passed with it. It was not kept, for three reasons.

- Each read becomes a write to a majority's disks, and anyone may read. That was not measured under load.
- Each bundle that fails takes two more round trips, in an ordinary slot too.
- It is only half of a fix. The builder's leader still has the only copy of the answer until it logs the failure, so the expected failure stays. Each value would need a checksum of the ledger's too.

## The inquiry through the log

This was tried on the branch `inquiry-through-the-log`. A ledger puts a checksum on each section that it shows. The builder's leader logs a lost link's sections in one entry.
Every replica checks them, works out what is committed, and signs the certificates. The leader only attaches those signatures.

`no_wrong_byte_in_a_link_that_a_leader_signs_alone_voids_a_committed_bundle` passes there, and so did 71 other stories of `lost_links`, `two_histories` and `clock_steps`. It was not kept.

- **One wrong byte still splits a bundle.** The leader asks for the next section at a wrong height, and so passes over the one in which a payment was settled. All that it logs is true, and all replicas void the ticket.
  `no_wrong_byte_in_where_a_search_goes_on_splits_a_bundle` fails with the attempt and without it. A void rests on what a ledger does *not* have, and no logged answer says that.
- By reading, the entry also takes the leader's word on which bundles the log had failed. Those are on disk, which no command can read.
- It changes the wire and the log, and one entry holds all ledgers' sections of a link. That was not run with large links.

A fix is not impossible. Each answer would have to name its question under the checksum, and the replicas would have to keep each ledger's search themselves. That is a rewrite of `leader/recovery/after_override.rs`, and was not tried.

## Searching twice

A smaller change mends both of those stories.

- A ledger puts a checksum on each section that it shows. One that fails it counts as no answer. The builder's leader checks it again just before it decides the link, and otherwise searches that ledger anew.
- The leader searches each ledger twice, and keeps what either search finds. So does the deeper search for a link of another history. One wrong height or one garbled *none* then hides no section.

Neither allows anything that was refused. A second search can only add sections, or show them as they were settled later.

**Tests**, in `lost_links`. `no_wrong_byte_in_a_link_that_a_leader_signs_alone_voids_a_committed_bundle` and `no_wrong_byte_in_where_a_search_goes_on_splits_a_bundle` were expected to fail.
The first now garbles five things, and the second each of four questions in turn. No story garbles a section after it is filed, or a question of the deeper search.
The stories' liars mend the checksum, so that their lies still reach the other checks. The simulator's liar mends it when it mends signatures.

**Cost.** After an override each ledger is heard about twice as late, and statuses are in doubt for that long. A section has four more bytes. The formats are at version 8.

## What is left

- **Reads.** [A follower now repeats them](06-one-replicas-word.md).
- **After an override**, the leader alone hears the ledgers, and signs the certificates of lost links. A ledger's leader alone shows its open parts, and vouches for them.
  The whole inquiry would have to move into the replicated state, with every answer in the log. [Moving only its conclusions](#the-inquiry-through-the-log) was not enough.
  [Searching twice](#searching-twice) does not catch an error that is repeated, or one in the conclusion. The search for a ledger's lost parts is made only once.
  Expected failure: `no_error_that_a_leader_repeats_in_both_searches_splits_a_bundle`.
- **A wrong offer** can leave parts held. Where nodes are over a twelfth of a slot apart, offers do not wait: `a_far_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed` is expected to fail.
  [Waiting there](#offers-where-nodes-are-far-apart) kept all bundles from landing.
- A leader can refuse a good transaction. Nothing is saved then.
- Two replicas with the same fault still outvote a sound one.

An independent attempt restarted a builder group's replicas at random on three different sets of rules for a team's own kind, under load. In 40 simulated stories no replica diverged, and no bundle was split.
That was before a ledger had to confirm such a failure, and took a changed simulator, so it is not kept.
