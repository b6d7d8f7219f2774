# After a restore the indexer raised a false `split`

**Found by** an independent test of the clients and the indexer. The indexer had read one part of a committed link, which the restored network voided on both ledgers.

**Cause.** The inquiry guarded against a restore by comparing the header, which stays the same when a link is decided another way. The search for an EVM part's logs had the same guard, and would never have ended.

**Fix.** Both read the block again, and see that the parts are still in it. If they are not, what has not been stored is read again.

**Tests.** `a_link_that_a_restore_voids_after_one_part_was_read_is_not_split` and `a_part_that_a_restore_has_voided_is_not_searched_for_without_end`.
