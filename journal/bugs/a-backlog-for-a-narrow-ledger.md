# A backlog for a narrow ledger took the room of another

Found by: an independent tester of the core, on real processes.

**How it showed.** One ledger took 20 parts in a block and another took one, and 100 bundles touched both. Bundles that touched the first and not the narrow one took 5 to 13 s for as long as that backlog lasted. With 600 waiting and three builder groups, they expired.

**Cause.** The first ledger gave its 20 places to the head of the line, of which the narrow one put off 19. All that were put off went to the back in the order of the votes.
Whenever the narrow ledger voted first, its backlog was ahead of the others again.

**Fix.** If a ledger's last vote put off most of its parts, it is likely to take no more next time. Its bundles beyond that number are run and offered last in the link, as those of a ledger that keeps missing are.
All are still offered, so nothing is lost if it takes more. Only the leader's order within a link changes, and no format.

**Cost.** Those bundles come behind the link's others for contested seats too. If the other ledger reverses its parts, the rest now get its room only in every other round of slots.

**Tests.** `a_backlog_for_a_narrow_ledger_does_not_keep_the_room_of_another_from_the_rest` was expected to fail, as part of known issue 27, and passes. Another story has the ledger that reverses.

## A fix that was undone

Once a link was decided, the bundles that it had sent to the back were ordered by how soon they could land. For each ledger that had put a bundle off, that was how many it put off before that one, divided by how many it took.
That took the first case down to 1.8 s, though larger backlogs still cost 5 to 18 s.

An independent tester then found that it had made a worse bug. One ledger kept putting one bundle off, and that bundle's other ledger had room for one part, or for one more account.
The stuck bundle and the next in line were both first among those that their ledgers had put off. The tie always went to the stuck one, which took the room again. So **one** bundle made all the others of that ledger expire, for up to 10 minutes.
Without the fix they land, since the order of the votes mixes the line. That took 1 to 9 s, and nothing bounds it if the same ledger always votes first.

`a_bundle_that_one_ledger_keeps_putting_off_does_not_keep_the_only_room_of_another` fails with that fix, and passes now. Having a bundle that has wasted room lose such ties was not tried.

## Small blocks also break chains

The same tester sent 25 bundles that each bring an account a coin, and touch a ledger that takes five parts in a block. Then came 25 that spend those coins, and do not touch that ledger.
All the first landed, and 10 of the second failed as `insufficient_funds`, with that fix and without it. A bundle that is put off goes to the back of the line, behind the one that needs it.

That is part of known issue 23, and `a_chain_outlasts_blocks_that_are_too_small_for_its_lenders` is expected to fail. No fix was tried, since it would change the order of the line again.
