# Rounds, in the model before the nodes

## The problem

A bundle waits for the next slot, so its p99 has been about 1,010 ms since the first version. **Rounds** split a slot's link into
pieces of about 40 ms. Each is read, simulated, logged, offered, voted, decided and settled by itself, while each ledger still makes one block a second.
Outcomes are then told while their blocks are open, which changes the argument for promise 2. So the design was checked before it was coded.

This page was written before the nodes had rounds, as their specification for a network with one builder group. The same rules are code in
[`rounds/ledger.rs`](../crates/verify/model/src/rounds/ledger.rs), [`builder.rs`](../crates/verify/model/src/rounds/builder.rs) and [`steps.rs`](../crates/verify/model/src/rounds/steps.rs).
Numbered rules such as rule 2 and B10 are those of [the protocol](../docs/internals/protocol.md).

    cargo nextest run -p sb-model --test rounds --test rounds_bugs --no-capture

## Other designs

These were reasoned about or tried in a prototype before this check, and were not measured again.

| design | why not |
| --- | --- |
| Pieces of a block that hold singles too | Only a frozen ledger could say where its block ends, while its peer's is finalized. `singles_join_after_vote` shows it. |
| Guarantee a bundle early, and place it at the slot's end | It needs a new status, and a frozen peer strands holds on healthy ledgers. |
| Short slots, shown as one block | The first design's flaw, and its deadlines shrink with the slot. |

## The design

| | rule |
| --- | --- |
| R1 | A block stays open for its whole slot. Its own section is fixed before its first vote, and after that only parts can enter it. |
| R2 | One round is open at a time. A round is logged before it is offered. |
| R3 | A ledger holds and votes in one entry. It takes a round only into the block that the offer names, and only if its number is above the last that it voted on. |
| R4 | The entry that completes a bundle's votes makes it final. Ledgers settle at once. |
| R5 | The seal adds nothing and drops nothing, and waits for nobody. The header has one `SealedLink` for all rounds. |
| R6 | One entry of the builder's log, `End`, ends the link, once no round is open. No round of that link follows. |
| R7 | A block with places is finalized once it is sealed, settled and ended. One without is finalized by its seal. Until then its link is open on that ledger. |
| R8 | A bundle that lacks a vote at the round's deadline is void, and is tried again. |
| R9 | A read shows every outcome that has been told. It counts every hold, sealed or not. |

**Why promise 2 holds for whole blocks.** Let ledger Y freeze after its vote, and X finalize its block. Y's vote signed its own section and its places so far.
`End` says that no later place can be committed. So Y's block is fixed, transaction for transaction. The header that Y signs on waking can add only void places.

### The builder

Its log holds these. Only the **losers**, which are the bundles that a read has shown to fail, are in the leader's memory alone.

- For each **link** that it keeps: its number and slot, the block that it has **pinned** on each ledger, and its `End` if it has one.
- For each **round** of a link that has not ended: its number, its bundles, the ledgers that have answered, and what is committed or void.

| entry | is applied only if | does |
| --- | --- | --- |
| `Round` | No round is open, and its bundles are free. Its bases are all of one slot. Either that is the slot of the link that has not ended, and each base is the pinned one, or every link has ended and the slot is later than the last link's. After a step back in time the slot may come again. | Opens the round, and the link if it is the first. Pins each ledger that the link had not touched. |
| `Votes` | The round is open, and that ledger has not answered. | Voids what the ledger did not accept, and all its parts if it *missed*. Fails what it vetoed for good. Commits each bundle whose ledgers have all accepted it. |
| `Close` | The round is open. | Voids what is undecided. It is the deadline's entry. |
| `Fail` | The bundle is free: it has no outcome, and is not undecided in the open round. | Fails a loser. The check is made on applying, since the bundle may have been linked after the read. |
| `End` | No round is open. | Fixes two lists for each ledger: the ids that any round committed, and all other ids that any round offered to it. |
| forgetting | The link has ended. Each ledger that it was *offered* to has said, in one pulse, that it has sealed the pinned block and does not list the link. | Drops the link. |

A **new leader** offers the open round again. It may go on adding rounds to the link, and must end it when its slot is over, whoever opened it.

### A ledger

Its log holds these:

- For each block that is not finalized: its own section, its link, whether that has ended, and its **places**. A place is a round, a bundle, and *open* with its effects, *landed* or *void*.
- Its **last vote**, which outlasts the seal. It needs no earlier one, since an offer of a later round shows that the earlier is decided.
- The saved singles, and the **waiting** ones, which met a hold at the last cut.

| entry | is applied only if | does |
| --- | --- | --- |
| `Seal` and `Cut` | No single is waiting. | Seals the open block with all its places, opens the next, and runs the saved singles. Those that *depend* are now waiting. |
| `Round` | No single is waiting. The offer names the open block. Its number is above the last vote's. The block has no other link, and has not ended. | Asks the policy, which vetoes and orders within the round. Vetoes, for now, any id that still has an open place, and any part that does not give *yes* (rule 2). Holds the rest, and votes. |
| `Settle` | The decision is of this link *and round*. | Lands or drops those places, and runs the waiting singles again. |
| `End` | Each place's id is in one of the two lists, and each landed place's is among the committed. | Settles the places that are still open by their ids, marks the block as ended, and runs the waiting singles again. |
| `FailWaiting` | The singles' deadline has passed, or the leader is new and does not know their age. | Fails the waiting singles as `held`. |

An id can have several places in a block, if it was void and was tried again. Only the last can have landed.

### Messages

Each may be lost, repeated or late. None leaves before the entry that it speaks of is committed and archived (rule 13).

| message | says | is repeated |
| --- | --- | --- |
| read | Keys, answered with their views under all holds, and the open block's base. A ledger answers once no single is waiting. | For each round. |
| offer | The link, the round, the ledger's base, and the ids. | Until the ledger has answered, or the round is closed. |
| vote | The link, the round, and the vetoes. It signs the shares, as today, and one more: the base and all places so far. | To each offer of the last round that it voted on, from the log. |
| missed | The ledger has not voted on this round last, and can never take it. While singles wait, it says nothing. | To each such offer. |
| decision | The link, the round, and what is committed or void so far, with the peers' votes. | While the ledger lists the link, and the link has not ended. |
| `End` | The two lists, with the peers' votes. Receipts rest on it. | While the ledger lists the link. It replaces all decisions. |
| pulse | The ledger's sealed height, and the links that are open on it (R7). | As today. |

### Failures

A bundle fails on a read only if its part gives *no* under the holds, and still does with the saved singles' effects counted as holds too.
A saved single that itself *depends*, and shares a key with the part, also makes it wait. So "top up, then check out" works, and no other loser waits for the cut.
This succeeds B10. The nodes should count only the singles that were saved before the bundle, so that it waits for one cut at most. The model has too few singles to need that.

### Readers

A read waits for the key's open parts, as today. `asOf.sealed` and `sb_getHead` keep their meanings, so the open block is never called sealed. `asOf` becomes a lower bound, and what is new gets a new field.
A read of a key that a waiting single names should wait too, so that `asOf` still means "after the whole own section". The model has no `asOf`, and does not check that.

## What the model changed

1. **Singles that meet a hold keep the own section open, and rounds wait for them.** The first design had the cut fix the own section, and also said to try such singles again after settling. Those contradict each other: a retry after the block's first vote changes a base that was signed.
   Putting them off to the next cut costs a second, and there they meet the next round's holds. The wait is short, since the builder begins no round before the last is decided. So an offer should carry that decision.
   A signature of the own section, for singles' proofs, must wait until no single does.
2. **A decision names its round.** With only the link and the ids, a late *void* of one round drops the place that the same bundle has in the next, and the bundle lands on one ledger of two.
3. **A ledger vetoes an id that still has an open place.** `End` names ids alone, as old verifiers need. If a decision was lost, it would otherwise land both places.
4. **A link pins one block on each ledger, and a block takes one link.** "The open block of the round's slot" is not enough, because a slot can come again.
5. **The builder keeps a link until every ledger that it was offered to has sealed,** and not only those that voted. A late offer can be taken after `End`, and its hold would stay for ever.
6. **A new leader need not end the link first.** The first design said that it must. No round of a slot follows its `End`, so each failover would have cost bundles the rest of the slot. The model lets it do either.
7. **`End` settles too.** So a builder needs no rounds of a link that has ended.
8. **Rule B8 must go.** Today a hold is invisible to readers until the seal. Under rounds, that hides outcomes that have been told.

## What is checked

Transactions run on the real rules and holds of `sb-execution`. Groups are their logs. Messages are not stored: whatever a log has ever allowed may arrive at any time, again, or never.
A ledger cuts, and the builder closes a round or ends a link, at any moment, which covers every freeze and clock. The builder links any subset of its free bundles, which covers every size of round.
Either leader may change in every state. In the right design that loses only the losers, since all else is in the log. Three deliberate bugs keep something in memory instead.

| promise | in every state, or across every step |
| --- | --- |
| `NeverHalf` | A committed bundle has one place that is not void on each of its ledgers. Once a block is finalized, or no longer counts for `longest_open_ms`, its peers' blocks never change. A signed own section never changes. |
| `StatusAgrees`, `Once` | Only a committed place lands. No bundle is committed twice. |
| `NoReverts` | Each chain replays, with all that the builder has committed. |
| `NoReaderSeesHalf` | What a ledger shows of each key allows for that replay, so a certain value includes every outcome that may have been told. |
| `ForwardOnly` | No outcome changes, and no block that was called sealed. |
| `HonestFailure` | A reason is true of the replay when it is found. For a bundle it is also true after the saved singles. |
| `OneBlock` | A block has one link, of its own slot, and a link has one block on each ledger. |
| `LiesAreProvable` | `End` lists each decided id in exactly one list. |
| `Prompt` | Only a deadline makes a single `held`. A loser that no saved single can help needs no cut. |
| `Isolation` | A ledger that hears nobody seals and ends its singles. One that hears only the builder finalizes every block. |
| `Settles` | Where no step is owed, every block is finalized and every link forgotten, with no need of a deadline. One more healthy slot then ends every bundle. |

Each story must also reach exactly the endings that its test lists. All take about 35 s on four cores.

| story | blocks | rounds | states |
| --- | --- | --- | --- |
| Two buyers want one seat, a cell, and the ledger may reorder | 2 | 2 | 205,630 |
| The same | 1 | 3 | 838,015 |
| A single and a bundle want one wallet | 2 | 3 | 381,935 |
| A single closes the sale that a bundle reads | 2 | 3 | 356,742 |
| A single spends a bundle's credit | 2 | 3 | 311,346 |
| The same, while a second buyer's round comes | 2 | 2 | 430,981 |
| A bundle spends a bundle's credit | 2 | 2 | 213,507 |
| A top-up, another single, and a bundle | 2 | 2 | 66,918 |
| Vetoes, and a bundle that could land twice | 2 | 3 | 157,770 |
| The same, while the slot comes again | 2 | 3 | 692,156 |
| Three ledgers, and a round that is decided in instalments | 1 | 2 | 161,908 |

Three ledgers with three rounds had not finished after 99 s, and are left out.

## The deliberate bugs

[`flaws.rs`](../crates/verify/model/src/rounds/flaws.rs) describes each, and its test prints a shortest way to the breach, of 2 to 14 steps. They are an argument of the model. Ten have a twin in the nodes' code.

| shows the need for | bugs, and what each breaks first |
| --- | --- |
| R1 | `singles_join_after_vote`: `NeverHalf`. `held_at_the_cut`: `Prompt`. |
| Rule 2, for singles | `single_ignores_holds`, `single_spends_open_credit`: `NoReverts`. |
| R2 | `link_undecided`, `fail_linked_bundle`: `ForwardOnly`. |
| R3 | `round_in_later_block`, `link_follows_the_slot`, `second_link_in_block`: `OneBlock`. `round_taken_twice`, `new_leader_forgets_vote`: `Once`. `hold_open_id_again`: `StatusAgrees`. |
| R4 | `commit_on_one_vote`, `decision_without_round`: `NeverHalf`. |
| R5 | `seal_drops_holds`: `NeverHalf`. `cut_waits_for_round`: `Isolation`. |
| R6 | `end_with_round_open`, `end_before_logged`: `NeverHalf`. `round_after_end`, `end_omits_earlier_voids`, `end_lists_retried_as_void`: `LiesAreProvable`. `new_leader_forgets_end`: `Settles`. |
| R7 | `finalize_without_end`, `open_time_stops_at_settling`: `NeverHalf`. `wait_for_peers_seals`, `close_link_once_settled`, `forget_link_before_seals`: `Isolation`. |
| R9 | `read_ignores_holds`, `read_ignores_unsealed_holds`: `NoReaderSeesHalf`. `open_block_called_sealed`: `ForwardOnly`. |
| Failures | `fail_before_top_up`, `fail_what_depends`: `HonestFailure`. `every_loser_waits`: `Prompt`. |

`singles_join_after_vote` at first went unnoticed. With one bundle, no round can come while a single waits for that bundle. That is why there is a story with a second buyer.

## The audit

Every run now checks that a read lacks no write whose transaction anyone had seen to land before the read began, and that no part is *absent* after its outcome. For today's nodes both follow from the older checks, which stay.
A run whose nodes have rounds must set `Allowances::has_rounds`. Then:

- An outcome proves that its blocks were cut, and not that they were sealed.
- A read may show writes of the open block. It must show exactly the first so many writes to its key, since it waits for that key's open parts. Allowing any sum of them would have been easier, and less strict.
- Such a read counts as having seen the write that it shows, so a later read of another ledger must show the other part.

[Its tests](../crates/verify/audit/tests/check/rounds.rs) catch a lie of each kind. [A later entry](rounds-in-the-simulator.md) has the rest, and how the simulator runs the nodes' own rounds.

## What the model leaves out

- **The nodes' code.** Unlike [the check of today's slot](model-check.md), it runs no real state machine. Once the nodes have rounds, put theirs in place of `Ledger` and `Builder`.
- **Time and size.** It allows every deadline and cap, and so says nothing about waits or capacity. The plan is a round each `round_ms`, or at once on a quiet network, with 150 ms for reads and 150 for votes. All three stretch with load, by what half of the peers show, up to one round a slot. A ledger that missed is left out until it is heard again. One with no part in a round hears nothing of it.
- **Signatures, formats and liars.** `End` has one pair of lists here for all ledgers, and no votes. Old readers of `Network` refuse unknown fields, so `round_ms` must be kept beside it.
- Chains within a round, EVM ledgers, the state's cap, expiry, cancelling, bundles that fail as `held`, and a single that overwrites an open write.
- Several builder groups, a change of `round_ms`, lost disks, overrides and restores, and singles that run before the cut.
