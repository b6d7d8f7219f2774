# The slot and its rules, in full

This is the fine print of [the protocol](../../docs/internals/protocol.md), as it stood when the manual was shortened. Where the two differ, the manual is right. Times are for slots of one second.

## One slot

Slot *n* starts *n* × `slotMs` after 1970. It is only the moment at which groups meet: see [Names](#names).
Times on this page are for slots of one second. Short slots scale them down, and [the measured delay](../measured-delays.md) adds room for the network.

In each slot a builder group makes one **link**: the bundles that it asks the ledgers to take. The link grows by **batches**, so that its work is spread over the slot.
The last batch begins at the **close**. On an idle network the close is 0, and the link is one batch. The steps from *read* to *hold* happen once for each batch.

| step | who | what |
| --- | --- | --- |
| save | home | Checks the signatures, commits the bundle to its log, then acknowledges. Busy gateways all send a ledger its singles on the same *beats*, 32 ms apart and closer at the slot's end, so that they share an entry. |
| stage | builder, ledgers | The builder sends each bundle that it saves ahead, with [hints](../../docs/operating/security.md#hints). It gathers them for up to 100 ms, but not in the last 60 ms before a link closes. From a large link's close until it is told, 100 ms at most, it saves and stages only full entries. Each of the bundle's ledgers checks the signatures itself and logs the body. From here on only the id travels. |
| cut | ledger | At the slot's start, fixes the block's **own section** in its log and runs it. Those singles are now final. The resulting state is the **base**. |
| read | builder | Asks each ledger for the keys that the batch touches, and that it has not yet read in this slot. The answers make up its **copy** of the base. |
| simulate | builder | Runs the bundles in line on the copies, across their ledgers. Those that surely succeed, and are staged everywhere, form the batch. Those that succeed if the link's credits land are [chained](../../docs/internals/protocol.md#chains) at its end. Those that surely fail are failed. The rest wait. |
| log | builder | Commits the batch to its log. The first one opens the link. None of a batch is offered until its entry is archived. |
| offer | builder | Sends each ledger the new places of its **candidate**, which is the list of the link's bundles that touch that ledger. A ledger with no part gets a *pass* at the close, so that it does not wait. |
| hold | ledger | Refuses a batch for another base. Asks its policy (reorder; veto as *not now* or *never*), runs the parts again, and **holds** their effects. Vetoes as *not now* all parts of a group that has four links open on it. |
| seal | ledger | Commits the block with all that it holds. It does so when every live builder group has sent its last batch or passed, or when its **grace** is over. |
| vote | ledger | Signs which bundles it accepted. It also says how many places the vote **covers**, and which bundles come after which. The vote is computed from the sealed block, so it cannot be forgotten or changed. |
| decide | builder | Checks each vote against the link, and logs it; a bad one is a miss. A bundle is **committed** by the entry that completes its votes and those of all that it comes after. It is **void** at the first veto or miss, when one that it comes after is void, or when the builder stops waiting for votes. Then it is pending again (last in line after a second miss, or after as many *not now* as there are builder groups), or failed (after *never* or *state full*). |
| settle | ledger | Checks the **certificate** and the other ledgers' votes in it. Applies the effects recorded at the seal for the committed parts (with a later single's value in any cell that it has overwritten), and drops the void ones. Once the grace has passed, a certificate may come in instalments, each of which repeats the one before. The last is kept with the block. |
| judge | builder | Reads again, once the link is settled, for the bundles that waited on it or were vetoed, and fails those that now surely fail. So the losers of the last seats hear in the same slot as the winners. |

### Deadlines

They count from the start of the slot. [`timing.rs`](../../crates/core/protocol/src/timing.rs) has all of them.

| who stops waiting for what | with one small batch | with a close of *c* |
| --- | --- | --- |
| a builder, for the first read | 200 ms; 370 ms if the ledger may be electing a leader. It does not wait for one that has been silent for 600 ms. | about *c*/2 later |
| a ledger, for offers (its grace) | 400 ms; 470 ms for a group that has read and is still heard | *c* later, and 850 ms at most |
| a builder, for votes | 600 ms | *c* later |

In a slot of about 100 ms, a ledger waits up to a quarter of a slot beyond its end for a group that is still at work, and cuts that much later.
The close is at 400 ms for 64 slots after a link of 1,000 bundles or a [check](../../docs/internals/protocol.md#verdicts) of 1,500 of weight, if there is one builder group. Small links stay one batch while one bundle in a hundred is short of funds, since those wait for the next cut. The close is never before a builder's `min_close_ms`. A very large link closes once its ledgers have run its bulk, at 550 ms at the latest. Where the delay is over a fortieth of a slot, a link is one batch, but for [a region's second](../several-builder-groups.md).

### Batches

Each of these rules keeps one invariant. [The checks](checks.md#batches) say how each is tested.

| | rule | why |
| --- | --- | --- |
| B1 | **A link only grows.** A batch is logged before it is offered, and never changes. Only the leader that opened a link adds to it. | Every leader offers the same bundle at the same place. |
| B2 | **A link stops growing before anything of it is decided.** Once the log has a vote or a miss, a batch changes nothing. A leader keeps early votes until its last batch is logged. | A certificate always lists the whole candidate, and no bundle is in one link twice. |
| B3 | **A ledger holds the start of a candidate, with no gap.** It skips the places that it has, and answers a gap with the number of places that it has. | An offer is safe to repeat, to reorder, and to send with other bounds. |
| B4 | **A block lists its parts in the order in which they were admitted.** Only its last section can grow. A policy reorders only within a batch. | The chain replays in the order in which it was run. |
| B5 | **A ledger takes the builder groups that it waits for in one order**, which rotates with the slot. A group's batches wait until the groups ahead of it have ended. One that was silent or has passed, and then offers, goes after those that are held already. | Two rivals do not each win on one ledger, slot after slot. [No promise rests on the order](../bugs/opposite-orders.md). |
| B6 | **A ledger seals all that it holds, before its next cut.** It waits for no last batch beyond its grace. | Singles never meet a hold that is not sealed. |
| B7 | **A vote says nothing for the places beyond those that it covers.** Their bundles are void, and may be linked again. | A late batch costs only its own bundles their slot. |
| B8 | **A hold is invisible until it is sealed**, to all but the reads for later batches. | No bundle can be committed before the seal, so no reader needs to wait for one, and no certificate can settle one. |
| B9 | **Credits last from batch to batch, and each unit is lent once.** What was blocked is tried again in each batch. | A chain may span batches, and a debit that lands is covered. |
| B10 | **Only a bundle that was saved before the cut can fail on the copy.** A later one waits for the next cut. If it lacks seats, the builder looks at the ledger anew, and fails it if they are gone. If they are held, it looks once the link is settled. | The copy may be older than that bundle, and a saved single may bring what it lacks. |
| B11 | **No batch waits for a late ledger.** That ledger's bundles wait for a later batch, or the next slot. | One ledger cannot hold up the bundles of the others. |
| B12 | **A bundle that is told is decided.** In a large or batched link, the entry that commits bundles only tells their outcome. A later entry stores their statuses and signs the certificates. Until then they stay locked, and the link answers for them. | Clients do not wait for the bookkeeping, and never hear anything else afterwards. |

Held batches, their credits and a link that is only told are part of the replicated state. So a replica that restarts between two batches, and a new leader on either side, go on from the log.

### Verdicts

Builders run no contract. For an [EVM ledger](../../docs/internals/evm.md), a **check** takes the place of each read: the ledger's leader tries the staged parts in line, holds nothing, and says of each
*yes*, *no*, *depends*, *busy* or *untried*. The builder links a bundle if every such ledger says *yes* and it succeeds on the copies of the others. From the log on, the slot is the same.

| | rule | why |
| --- | --- | --- |
| V1 | **Any subset of a check's *yeses* can be held.** A check waits until its ledger holds the batches before it. The ledger still runs each part again when it holds it. | One round trip serves any number of EVM ledgers. A *yes* that is out of date costs a veto, and never a revert. |
| V2 | **A ledger's *no* is taken as its veto is**, but only for one of its own steps, and for a reason that a step can have. *Busy* fails the bundle as `too_busy`. B10 holds for both. | A faulty ledger cannot blame another, or say that a bundle has expired or was cancelled. |
| V3 | **Each batch asks again about what was untried, and about the first of those that depended**: 64, and two more for each *yes* that was not linked. | A bundle that fails on another ledger gives its seat to the next in the same slot. |
| V4 | **A bundle whose *yes* was not linked, while others depended, goes to the end of the line for checks.** Of those that were tried in vain in earlier slots, all but the first 128 come after those with fewer tries. | A bundle that waits for another ledger cannot keep the last seat from everyone. A contract that sells one in a slot cannot use up the checks. |
| V5 | **The first batch waits for a check for a quarter of the close.** The bundles of a slower check get a batch as soon as it ends. A link with an early close, or none, waits as for a read. | A slow contract does not hold up other ledgers' bundles. |
| V6 | **A check is given 15% of a slot, and all checks together 50%**, at the pace that the leader has measured. Builder groups share that equally. The rest is *untried*. | The ledger's thread is back in time for its followers and its singles. |
| V7 | **In a check, new bundles take turns by the first contract that they call.** | A flood on one contract does not keep the buyers of another untried. |

A bundle with a part on an EVM ledger can be [chained](../../docs/internals/protocol.md#chains) on its other ledgers. An EVM ledger itself lends nothing, so a part that spends what an open part brings waits for the next slot.

## Names

Groups share no numbers, so none can renumber or stall another.

- A **block** is named by its ledger and its height. A base is a height, a slot and a digest.
- A **link** is named by its builder group and a number, which the group's log gives it when it is opened.
  The numbers rise. To a ledger the number means nothing, but it must be below 2^53.
- Votes and certificates sign the link's number, the slot and that ledger's height. All three must match, since a network that
  was restored from a backup can repeat a number or a height.
- An applied single's status gives its height, and any other bundle's its link. `sb_getPart` gives each part's height.
- A read or a pass names a slot, and counts only for the ledger's open block or its next.

## The rules

1. **One event makes a bundle final everywhere**: the entry of its home's log that completes its votes (and its [chain's](../../docs/internals/protocol.md#chains)). By then each
   part has its place in a sealed block. A block *contains* its own section and the parts that are committed. A void
   part was never in the chain. Nothing is ever rolled back.
2. **Admit only what succeeds whichever way the open parts go.** Between seal and settle a part is *open*. Execution
   answers *yes*, *no* or *depends*. A counter counts open debits and ignores open credits (and the reverse at its
   ceiling), so thousands share one hot key in a slot. A cell with an open write can be neither read nor given
   another value; one with an open read cannot be changed. The exceptions are a [chain](../../docs/internals/protocol.md#chains), and a single's write: it comes after all open parts,
   so it may overwrite any cell, and those that write the cell then write the single's value when they are settled.
3. **A ledger waits for nobody beyond its grace, and never guesses an outcome.** A single that *depends* waits for
   the next cut if it can then still end within 2 s, with 700 ms to spare for an election, and otherwise fails as `held`.
   So does one that was saved before its leader's election or just after, since its age is not known.
   Ranges can leave a false doubt: near the cap, about a cell that an open part writes, or once the search for [exact ones](../../docs/internals/protocol.md#chains) has used up its steps: 8 for each open part that changes the counter, and then those that the whole cut shares, 4,194,304 for lower ends and 262,144 for upper ones. The single is then run on each **fate** of the open parts that
   bear on it, which is each set of them that can land. It lands if it does the same in all, and *depends* if it fails or differs in one. Near the cap, groups of parts that share no key are tried apart. Of over ten parts only four fates are tried, and a cut has 262,144 steps for trials.
   A single that this leaves undecided waits as one that depends does, and then fails as `too_busy`, never as `held`.
   Before a single fails as `held`, its fates are tried once more, with steps of their own. If it fails at the same step and for the same reason in all, it gets that reason, and if that stays undecided, `too_busy`.
   It is `held` if the open parts decide whether it fails, at which step or why, or what its steps do.
4. **Only the builder's log decides.** Each bundle in a link gets one decision: committed or void. Until then it cannot be linked again,
   failed, expired or cancelled. A builder group opens a link only when its last one is decided. It keeps each link until its log shows that
   all the link's ledgers have sealed their blocks, and no longer list it as open.
5. **Failover is no special case.** A new leader finds the open link in the log, adds nothing to it, and offers it again. A ledger takes the places that it lacks, gives
   the same vote, or says that it has sealed without it. To other groups, a [recovery](../../docs/internals/protocol.md#recovery) is only a failover.
6. **No reader sees half.** A read of a key, part or block that hangs on an open part waits up to 700 ms, then
   says *in doubt*, never *absent*. Every read is confirmed with a majority and the archives first, but for an outcome; there are no leases.
7. **A failure needs a state that really was**: read from the ledger's leader after the bundle was saved, and
   failing whichever way the open parts go; or, for `held`, depending on another bundle's open part. The step that it blames is the first of its part to fail.
   A builder's leader logs that state, with the ledger's checksum of each value, and on a built-in kind of ledger every replica runs the part on it. On any other kind, that ledger's leader must first come to the same failure. An EVM ledger's leader gives a [verdict](../../docs/internals/protocol.md#verdicts) in place of the state. A base that no majority has confirmed (rule 13) fails nothing: the keys are read again.
8. **Time** has [a page of its own](time.md).
9. **A restarted replica does not trust its disk to be recent.** It takes no part until its peers, and someone outside its group, have shown that
   the group has lost nothing. If they show a loss, the group stops until a disk returns or an operator [recovers](../../docs/internals/protocol.md#recovery) it.
   [Noticing a loss](../../docs/internals/protocol.md#noticing-a-loss) has the steps.
10. **Everything is bounded, by [weight](../../docs/reference/actions.md#weight).** [Overload](../../docs/internals/protocol.md#overload) is refused before the acknowledgement, with a time to retry.
    A single is refused unless it can be saved for a cut within 1.7 s of reaching its gateway. A wait for an election does not count, and longer slots add to the time.
11. **A group decides only by the network in its own log.** A leader whose network file is newer commits it before it serves. The node's newest file, from
    either source, says only whom it lets in and whom rule 9 awaits. A replica with no leader also lets in any newer replica of its group that a peer names, or after a loss most replicas of the other groups.
    No node can know that it has missed a change, so `unknown_ledger` is never final,
    and an id whose home a gateway does not know is an error, never *unknown*. A replica's number is never given to a second machine.
    A builder group that has missed the addition of another learns of it from its archives, before its new leader answers.
    A new replica is listed as a member only once it has caught up, and votes only once that is committed. An old one is removed from the log before it is revoked.

## Chains

A bundle that can be paid for only with what earlier bundles of the same link bring is admitted **after** them, and lands in the same slot.

1. In each batch, the builder first links what rule 2 allows. It then tries the rest again, in line and several times over, as if the link's credits land.
   Those that now succeed are the batch's **chained** tail. No bundle fails on such a try: what is left fails only if it surely did at first, and is otherwise judged once the link is settled.
2. A policy may veto a chained part, but may reorder only the others. So a bundle comes only after earlier ones, on every ledger.
3. A ledger works out for itself what a chained part lacks of each counter, and lends it the earliest credits of the same candidate
   that are not yet lent. The part comes after the lenders, and the vote says so. Each unit is lent once, so whichever bundles are void, a debit that lands is covered.
4. A bundle is committed exactly when all its ledgers voted for it and all that it comes after are committed. If one of those is void, so is it, and it goes round again.
   After that has happened three times it is not chained any more, so that no ledger which it does not touch can keep it pending.
   A ledger refuses a certificate that commits a part without its lenders.
5. To everyone else a chained debit is an open debit, less what it has borrowed of credits that have not landed. The rest of those credits counts as open,
   even where the debit cannot land without it. So a counter's range can be wider than what can really happen. A single that *depends* by that range is run again
   on the exact one, over the sets of open parts that include their lenders.

Only counters are chained: money, points, tickets without numbers, and items. A bundle that needs a cell which another writes, such as a numbered seat that has just been
bought, waits for the next slot. So does one that needs a credit of another builder group's link.

## When a leader fails

| the leader | its followers campaign |
| --- | --- |
| ends, so that its connections close | at once |
| falls silent | after 200 ms, or up to 400 ms if leaders have lately been busy |
| loses messages, or goes on sending and answers no ping | when a majority agrees that its link is clearly worse than theirs |
| is slow | when it tells one of them to |
| cannot hear | when it tells one of them to, if that one hears a majority without it. Otherwise when it has [fallen silent](../a-leader-that-nobody-can-replace.md) |
| keeps losing its callers' calls, or is too far or too late for them | when it tells one of them to. It does once more gateways complain than are served, or more builder groups, and then not again for 3 s, doubling up to 96 s |

The winner tells its callers at once, and goes on with the slot when they have had time to send their calls again.
Meanwhile a gateway may hear outcomes from any replica in good standing, since an outcome never changes. It asks the followers as soon as it hears of the winner.

With replicas a few milliseconds apart, one such change of leader at any step of the slot seldom costs a bundle its slot. The builder
waits for a ledger that may be electing. A new builder leader still begins the slot that it is elected in, and asks the ledgers
what they have staged instead of sending it all again. A ledger's leader that is elected after the grace allows 60 ms more for the offers, within the 600 ms of the link.

## What it costs

- While a ledger cannot reach a builder group that has a link open on it, the linked section of that one block stays
  in doubt, though later blocks are final. A single that needs exactly the funds or the seat held there fails as
  `held`, and a read of such a key says *in doubt*. No design avoids both that and a stall.
- Within a slot, singles win a contested key over bundles.
- Where a policy limits a block's parts, its order says who gets the room in only half of the slots. In the others the parts that were offered first get it,
  so that ledgers with different orders have some in common. Each builder group must leave an equal share to those that come after it, or as much of that as they have offered. What they then fail to use stays empty.
- A single fails as `too_busy` if, within its 2 s, the ledger has shown neither that it succeeds in every fate of the open parts nor that it depends on them (rule 3).
  It might have succeeded. All singles of a cut share the steps, so other people's can use them up.
- A bundle that is chained after one which is void loses that slot, even if all its own ledgers are well.
  After three such slots it is judged without a chain. So all but the first two bundles of a long chain can fail for lack of funds, though the first then lands.
- A bundle that lacks funds, and may be paid by another that is pending, [waits for that one's outcome](../bugs/816-funds-that-a-saved-transaction-brings.md), and so do those that it may pay.
- Each answer, offer, vote and certificate waits one more round trip, in which a majority confirms the leader's state and the archives take the entry. A group answers nothing while most of its replicas are down or loading.
- A single is final at the cut, and its block's hash exists only at the seal. That is a few milliseconds after the close, or 400 ms after it if a builder dies in that slot. Its receipt waits for that hash.
- A late close leaves less of the slot for a change of leader. With several builder groups, only the one whose turn it is has its batches held before the seal.
- The 2 s of promise 5 have room for two failovers in a row with replicas 20 ms apart, and not for more, or for much more distance
  ([`testing.md`](../../docs/internals/testing.md)). A heavy overload can pass it ([`performance.md`](../../docs/performance.md)).
- A gateway whose own link flaps, so that pings get through and calls do not, keeps its clients waiting for about half a second before it fails their calls, which can take a single just past 2 s.
- A leader that is cut off from its callers alone is reached through followers. Finding that way takes about 300 ms, so each new cut may cost bundles one slot.
  From 25 ms each way the lead then moves to that follower if a slot has no time for the detour, but from 50 ms the first cuts can take a single past 2 s.
- A group of three with one replica dead and another restarting waits for the dead one, or for an operator. Run five where that matters.
- Each log is sent and written six times instead of three.
- While two archives of a set are down, the bundles of its groups wait or are refused. One archive that is dead while another restarts has the same effect, until the operator vouches.
- A ledger whose majority restarts together with every gateway waits for two archives, a builder group or the operator's word. That breaks promise 5 if all of those are down:
  such a ledger cannot tell its own disks from backups, and going on could spend a balance twice. One gateway that kept running is enough.
- A link takes eight one-way delays to reach its ledgers. If all nodes are over an eighth of a slot apart, bundles may not land at all, so use longer slots there.
- A group of which half or more lose their disks stops until an operator recovers it, although nothing is lost.
- Waiting for a ledger that then does not answer delays the other bundles of that one slot by up to 370 ms.

## Calls between groups

A caller that misses a pong pings every member, a builder through one of its own followers too. A follower passes such
a ping on to its leader, as `Relayed`, and passes on any `Relayed` message that comes from its own group or is for it.
A pong goes back the way its ping came; answers and notices go the way of the caller's last call. A node believes
only its own group, or the origin's, about a message's origin, and drops one whose route names a node that the network does not have.
A pong repeats its ping's time, so the caller knows how late a way is. It leaves one that is late or, if it is a gateway or over 25 ms away, loses calls, and keeps the next for 3 s.
Only a pong that came the same way as a call shows that the call is lost.
A caller whose calls keep getting lost, or come too late, sends the leader a `Complaint`. Heeding it is never a matter of safety.

A replica that does not lead answers a gateway's ping with `NotLeading`. A gateway that hears no leader keeps its clients waiting
only while a majority of the group answer so, since only then can there be an election that it will hear of.

Each answer, notice and pong carries in its stamp a signed mark that covers what it tells, and so does a replica's answer to a poll (rule 9).
An answer to a builder waits until its entries are archived, unless it is exempt from rule 13.

Twice a second, gateways and leaders send `Time` to every replica of the groups that they witness (rule 8). A follower passes it on to its leader, unless the sender is in touch with that leader.
