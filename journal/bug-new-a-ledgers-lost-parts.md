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
