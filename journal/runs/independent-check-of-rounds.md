# An independent test of rounds

The tester wrote none of the nodes' code. It used [the independent check](../../checks/independent/README.md), on real processes.

## What the check had to learn

| what rounds change | what the check now does |
| --- | --- |
| A read's `asOf` is only a lower bound. | That holds only if the answer says `withParts`. Its value must then be that after so many first writes of the open block, and the same writes must fit the time of the call. Any other read is judged exactly, as before. |
| A read can show a bundle long before its block is served. | A value now counts as news of the write that it shows, so no later read of any of that bundle's ledgers may lack it. This is new, and holds without rounds too. |
| Promise 2 rests on a new argument. | Once one block of a link is served, nothing that is sent later may be in any block of that link. This is new too. |
| A link is open for its whole slot, which would excuse far more singles that fail as `held`. | A part now counts as open only from its first send until its ledger has shown it as included. |
| An id can be void and then committed in one block. | A certificate must list it once, and its last place must be the one that landed. |
| A link is no longer open only at a slot's start. | Half of the faults come at any moment, and half at the slot's turn. A link is stranded by keeping its last rounds and its end from one ledger. |

The new trial, `rounds`, also checks the proofs of singles' places, and has 0.3.0 verify receipts.
