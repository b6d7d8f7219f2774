# Backups left out imported balances

**Found by** an independent test of backups. No indexer could follow a restored network.

**Cause.** Opening files were left out for their size.

**Fix.** A backup holds `balances`, `evm`, `lost` and `landed` of the operator's folder. They are in the one object for that folder, so that 0.2.0 can still restore it.

**Cost.** They are held in memory, and written again whenever the folder changes.

**Test.** `a_restore_brings_back_the_opening_files_and_the_lists_of_overrides`.
