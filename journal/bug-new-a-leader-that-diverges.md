# A leader that had diverged told wrong outcomes, votes and certificates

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

That is why bases and offers wait only where `delayMs` is at most a fortieth of a slot, which is 25 ms with the usual slots.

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
[The medley](medley.md) moves the delay across that bound while links are open and pongs are lost, with a retention of 1 s. No bundle was split.

## What is left

- What only a leader works out is compared with nothing: whether to take a transaction, a builder's simulation, and the reading of a value that is damaged in memory.
  `a_builders_leader_with_another_rule_fails_no_good_bundle` is expected to fail.
- A certificate is written by one leader and checked by one. A fault just there has the effect of [a lie](bug-new-a-builder-that-decides-twice.md).
- Where nodes are further apart, a wrong base can fail a good bundle, and a wrong offer can leave parts held. `a_far_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed` is expected to fail.
- Two replicas with the same fault still outvote a sound one.
