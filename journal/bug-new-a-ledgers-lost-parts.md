# An overridden ledger lost parts of bundles, and nothing said which

## How it showed

A follower of the ticket ledger is cut off, and three seats are sold. The other two replicas die, and the follower is overridden. All three purchases are paid for, read as *applied*,
and have no ticket. No node logged any of their ids, so the operator could not know whom to repay.

## The cause

A ledger's parts are in its own log alone. Only an overridden *builder group* looked for what it had lost.

## What is fixed: the list

A ledger's marks show its new epoch to the builder groups. Each leader then goes back through its links, and asks the ledger which committed parts it lacks. It logs each id.
It ends at a link that the ledger has, in a block from before the override, and says whether the list is complete. The search decides nothing, so it cannot change an outcome.

    cargo test -p sb-sim --test stories lost_parts

The stories compare the logged ids with `sb_getPart`: 1,101 lost tickets after their expiry, none lost, two overrides in a row, a builder group that was overridden too, and pruned links.
All five fail without the search.

**The cost.** One request, one log command, and small fields in both kinds of checkpoint. During a search, the leader reads one link in line every 10 ms at most. That was not timed.
A ledger that lies can make a builder group log 1,000 lines a second.

**Not listed**, by reading:

- Bundles whose links the builder group has pruned or lost. It then says that the list may be incomplete.
- Those of a ledger's earlier history, if it had two and the operator keeps the later. The list is then wrongly called complete.
- Singles.

## What is open: the parts stay lost

`an_overridden_ledger_gets_back_the_parts_that_have_landed_elsewhere` is expected to fail.

### An attempt to run them again

After the search, the builder group fetched each lost bundle from another of its ledgers, since a link has only ids. It sent them oldest first. The ledger ran each at its next cut, before the singles and whatever its expiry.

| story | result |
| --- | --- |
| Three lost tickets, before their expiry and after it | All were restored. |
| A rival's bundle for a lost seat waits at the builder group | The seat was restored first, but nothing ensures that order. |
| The same parts are sent again 15 minutes later | None ran twice. But the ledger looked only in memory, so nothing ensures that either. |
| The receipt of a restored bundle | **It fails as a forgery.** A receipt shows each part in its link's section, and that block is gone. |
| The buyer spends the money again, while no builder group reaches the ledger | **The ticket stays unpaid.** |
| The buyer's money came by a lost single | **The ticket stays unpaid.** No copy of that single is left, so no fix can cover this. |

It was not kept. Besides those failures, it let a builder group run any part on an overridden ledger: it checked neither signatures nor votes. A sound version needs, by reasoning:

- The signatures, and the old certificate with its votes, checked by the ledger. And a look on disk for ids that have left memory.
- A place in blocks and receipts for a restored part, in every client that checks them, and an exception to the rule that nothing lands after its expiry.
- That the ledger takes nothing new until every builder group has searched, and one other ledger of each bundle has answered. Otherwise a part can fail, or undo something newer. An override would then no longer be enough to start a ledger.

That was not built. It would mend most lost parts, but not all.
