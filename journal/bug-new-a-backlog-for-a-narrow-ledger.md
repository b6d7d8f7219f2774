# A backlog for a narrow ledger took the room of another

Found by: an independent tester of the core, on real processes.

**How it showed.** One ledger took 20 parts in a block and another took one, and 100 bundles touched both. Bundles that touched the first and not the narrow one took 5 to 13 s for as long as that backlog lasted.

**Cause.** The first ledger gave its 20 places to the head of the line, of which the narrow one put off 19. All that were put off went to the back in the order of the votes.
Whenever the narrow ledger voted first, its backlog was ahead of the others again.

**Fix.** Once a link is decided, the bundles that it has sent to the back are ordered by how soon they could land. For each ledger that has put a bundle off, that is how many it put off before that one, divided by how many it took.
The slowest of its ledgers counts. Bundles that wait for the same ledgers keep their order.

**Test.** `cargo test -p sb-sim --test stories narrow_ledger`, with either ledger voting first, and with one builder group and two.

**Cost.** Each bundle that is put off is moved in the line twice.

**What is left.** A new bundle is behind the backlog until it has been sent to the back once. So it loses one slot for each builder group.
