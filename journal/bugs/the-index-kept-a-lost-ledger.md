# The index kept a ledger that a restore had lost

**Found by** an independent test of clients. A ledger was added after the last backup, and the network was restored. Once the indexer's folder was renewed, `holdings` failed for every account,
and `asOf.timeMs` stayed 0. A new ledger of that name kept the old one's kind.

**Cause.** The `replaced` alarm made the new list of ledgers from the old `network.toml`, and no row was ever deleted or corrected.

**Fix.** Whenever the writer starts, the ledgers without a stored block are listed anew from the file. A file that loses or changes a ledger starts the writer again, so the indexer needs no restart.
A ledger with blocks whose kind has changed raises `replaced`. One with blocks that the file lacks is only a trouble: an old file must not cost an index that pruning may have made irreplaceable.

**Test.** `a_ledger_that_a_restore_has_lost_leaves_the_index_and_another_kind_can_take_its_name`.
