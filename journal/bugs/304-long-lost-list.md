# A long list of lost singles kept a ledger down

**Found by** an independent test of restores.

**How it showed.** An EVM ledger answered 200 calls of 45 KB while its archives were down, and lost its disks. `admin override --accept-data-loss` then failed on every replica.

**Cause.** The command reads the list before it consents. A page was 500 singles, however long, and a line of the admin port is at most 16 MiB.

**Fix.** A page ends once it has 2 MiB. The singles before it are no longer copied only to be skipped. From format 10 [those singles are not lost at all](109-lost-single.md).

**Cost.** None.

**Test.** `each_page_of_long_items_fits_in_a_line`.
