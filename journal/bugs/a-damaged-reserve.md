# A damaged reserve stopped the indexer

**Found by** reading.

**How it showed.** With garbage in `reserve.sqlite` the indexer did not start, though the gateways had every block. A bad page further in stopped it at the newest block.

**Cause.** Each error of that file was passed on, though it is needed only for pruned blocks.

**Fix.** A file that SQLite calls damaged is renamed to `reserve.damaged`, and a new one is begun. A block that only the old one had is then reported as pruned.

**Test.** `a_damaged_reserve_is_set_aside_and_the_index_goes_on`.
