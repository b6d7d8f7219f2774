# A lying builder group can split a bundle, and no protocol with these promises prevents it

Found by: not recorded. `security.md` already named it as an exception to the promises ([X10](../exceptions.md)).

## How it shows

A builder group tells one ledger that a bundle is committed, and another that it is void. The first checks all the votes, and they are genuine.
The second has nothing to check. `a_builder_that_tells_two_ledgers_different_decisions_splits_no_bundle` shows it, and is expected to fail.

This page shows that any fix must give up another promise. The argument is on paper, and no program has checked it. The likeliest fix [was tried](#the-trial), and broke what the argument says it must.

## What a fix would have to keep

Take a bundle on the honest ledgers A and B. Call all the rest *the outside*: the builder groups and the gateways.

1. **Never half**, even if the outside lies, and however long messages take.
2. **A silent ledger holds up no other.** If B falls silent at any moment, and the outside is honest, then A ends its hold without B: it applies its part or drops it.
   The same goes for B. This must be so while all other ledgers are down too, or in a network of only these two.
3. **The bundle matters.** With no fault it lands. If B has never heard of it, A drops its part.

No protocol has all three, whatever it signs, however many rounds it takes, and even if A and B talk to each other directly.

## The argument

Write down a run with no fault as a list of steps. In each, one party takes a message or a timer, and sends some messages. Keep all other ledgers down.

Stop the run after step *t*. Let B fall silent there, and lose what it has sent that has not arrived. By 2, A comes to a decision: call it *a(t)*.
Let *b(t)* be B's decision if A falls silent there instead. (Fix the timing and the dice of these runs, so that each has one result.)

A lying outside can run two copies of its honest program, one for A and one for B, and show neither copy the other ledger's messages. Let the messages
between A and B be slow, until both have decided. Then A sees just what it would if B were silent, and B just what it would if A were. So by 1, *a(t) = b(t)*.

Now look at who takes step *t + 1*.

- **A does.** B and the outside cannot tell, since what A sent is lost when it falls silent. So *b(t + 1) = b(t)*.
- **B does.** In the same way, *a(t + 1) = a(t)*.
- **The outside does.** A and B have not changed. So a lying outside can start A's copy from before the step, and B's from after it. By 1, *a(t) = b(t + 1)*.

In each case the decision after the step is the one before it. So it is the same at the end of the run as at its start. But by 3, it is *drop* at the start
and *apply* at the end. That is a contradiction.

This is the known bound for agreement when delays have no limit: one liar takes four parties, even with signatures, and here there are three.
More builder groups or gateways do not help while they may all be one party's. The argument lets all of them lie together.

## What could be had by giving something up

The first two were built.

| give up | the design | what it costs |
| --- | --- | --- |
| 2 | A ledger takes *void* only with another ledger's signed refusal, as it takes *committed* only with their votes. Honest ledgers never sign both. | While a ledger that was offered a link is down, the other ledgers' holds stay for as long. One dead ticket ledger freezes its buyers' money, and after four such links a ledger takes none of that group's bundles. |
| 2, in part | Most of all ledgers agree on each decision, and a certificate needs their signatures. | No bundle is decided or released while too many ledgers are down, though it touches none of them. It needs ledgers besides the two, trusts them, and adds rounds to every slot. |
| 1, in part | The same, among four or more builder groups of separate owners. | It outlasts one liar of four, and not a party that owns two. Every bundle needs three groups to be up. |
| 1, in part | Before it takes *void*, a ledger asks the others for a while whether they were told *committed*. | The liar waits until that is over, or for a slow link. It stops only a careless one. |

## An independent check

A second reader went through each case, and found the argument sound. But it shows a trade, and not that the bug has no fix.

- It rests on 2. That is rule 8's promise that a bundle is final soon after its expiry though a ledger stays down, and the promise that holds end.
  It is not one of [the eight](../../docs/concepts.md#promises): a single that meets a hold fails in time, and holds already last for as long as their builder group is down.
- So the first row of the table is a fix, at a cost in availability. It was then tried, as follows. It would also need a signed refusal for a block that was sealed without the link,
  a proof for a chained bundle whose lender is void, and some way to void the links that an override has lost.
- It says nothing of a network that may count on other ledgers being up and honest. There the second row is a fix.

## The trial

The trial made three changes. A vote has a share for every other ledger, so that an empty one is a signed refusal. A ledger that is offered a link after its seal signs a refusal of all of it.
And a ledger takes *void* only with the genuine vote of another of the bundle's ledgers that leaves the bundle out, or with a void lender of its own.

It cures the lie: the ledger refuses the false *void*, and then takes the true certificate. But in `crates/verify/sim/tests/stories/silent_ledgers.rs` the ticketing ledger dies between an offer and its vote.
Alice has 100, of which that purchase holds 60 on a healthy ledger. The builder group is honest and well. All four stories pass as the code stands, and all fail with the trial:

| story | promise | with the trial |
| --- | --- | --- |
| `a_single_can_spend_what_was_held_for_a_dead_ledger` | 5: a single on a healthy ledger is final in 2 s, whatever happens to other ledgers | Her payment of 50 fails as `held`, 5 s after the death. It has an outcome, but only because another ledger is down. |
| `a_bundle_of_healthy_ledgers_can_spend_what_was_held_for_a_dead_one` | One ledger's fault holds up no bundle that does not touch it | It stays pending. |
| `a_bundle_that_was_offered_to_a_dead_ledger_expires` | Rule 8: a bundle is final soon after its expiry | It has not expired 30 s after its time. |
| `a_balance_can_be_read_though_it_was_held_for_a_dead_ledger` | Rule 6: doubt ends with the link | Her balance cannot be read. |

Of 34 older stories about chains, holds and failovers, 11 failed too. A fuller version could mend some of those, by asking a late ledger for its refusal afterwards. It could not mend these four.
A dead ledger signs nothing, and it may have voted before it died. The healthy ledger cannot tell that from a lying builder that has that vote, and has committed the bundle there.
So its hold, and the block that has the part, stay open for as long as the other ledger is down.

The trial was not kept. It trades a harm that takes a builder group's key for one that follows from any outage of any ledger: one dead ticketing ledger would freeze its buyers' money everywhere.

## The trial of countersignatures

[This patch](07-countersignatures.patch), which is against commit 5e3d12dd, builds the table's second row. A builder group sends each certificate to every ledger. A ledger signs it unless it contradicts one that it has signed before.
A certificate settles only with the signatures of most of all ledgers. Each leader remembers what it has signed in memory alone, which is enough to see the effects. A real version would log that.

It cures the lie: `a_builder_that_tells_two_ledgers_different_decisions_splits_no_bundle` passes, once the liar ends the refused ledger's hold with the void. It also does better than the first trial, since the four stories above pass with one ledger of three dead.
So did the stories of `failover`, `chains`, `held` and `partitions`.

But `a_single_can_spend_what_was_held_though_all_other_ledgers_are_dead` fails. With two ledgers of three dead, no void gets enough signatures, and Alice's payment on the healthy ledger fails as `held`.
The fifth promise names no limit on how many other ledgers are down, so the patch was not kept. Fewer signatures would not do, since two disjoint sets of ledgers could then sign both decisions.
Each certificate also goes to every ledger and back, and so a slot's messages grow with the square of the ledgers. That was not measured.

The stories of `false_commits` could not set themselves up with the patch, since they intercept the old request. So the thief's void was not run against it.

## A void that a thief has signed

`a_void_that_a_thief_has_signed_splits_no_bundle` is expected to fail, and is the same case. Take these two runs, as the ticketing ledger sees them after its vote.

1. The payments ledger has died before it voted, and stays down. The honest builder group signs *void*. The ticketing ledger must drop its part, or the seat stays held for good.
2. The payments ledger has voted, and the group has committed the bundle. A thief signs the same *void* with the group's key, and sends it from one of its machines. All other messages to the ticketing ledger are slow. It must not drop its part.

It gets the same bytes from the same node in both. A key for each replica would tell them apart if only one replica is stolen, and only if a certificate needs three keys of three, or four of five.
With two of three, the thief can lead one follower to *committed* and the other to *void*. With three of three, one dead replica of the builder group keeps every hold. Groups of five were not tried.

## Cheaper parts

- **Refuse a void that comes with all the votes.** A liar leaves a vote out. And an honest group sends such a void when a lender on another ledger is void.
- **Ask for a refusal only from ledgers that are up.** Only the builder says which are. Ledgers that asked each other would be the last row of the table above.
- **Have the followers repeat each certificate.** This is sound, and [has been done](a-leader-that-diverges.md#certificates-votes-and-failures). It stops one faulty leader from deciding twice, but not one that means to, since each replica has the group's key.
- **A key for each replica, and a majority's signatures on each certificate.** That would outlast the theft of one replica of a builder group, but not a lying owner. It was not tried.

## What there is

The lie cannot be hidden: each ledger keeps the signed certificate, and [the two together prove it](../../docs/operating/security.md#whom-each-party-must-trust).
A ledger that does not apply what it voted for is beyond any protocol, since only that ledger writes its own chain. It sends the others the same messages in a run in which it applies its part and in one in which it does not. `a_ledger_that_does_not_apply_what_it_voted_for_splits_no_bundle` shows it, and is expected to fail.
