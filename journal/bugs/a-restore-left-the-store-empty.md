# A restore left the store empty

**Found by** an independent test of upgrades and storage.

**How it showed.** With credentials that may not list, 46 of 47 objects were not put back. One unreadable object of the backup kept out 42 sound ones. The backup still had them.

**Cause.** Checking and copying each stopped at the first error.

**Fix.** If a store cannot say what it lacks, a restore writes all. A copy stops only after four failures in a row.

**Tests.** `a_restore_fills_a_store_that_gives_errors_for_what_it_lacks` and `an_object_that_cannot_be_read_keeps_no_other_from_being_copied`.
