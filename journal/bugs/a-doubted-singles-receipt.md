# A single that was in doubt had its receipt denied

**Found by** reading.

**How it showed.** After an override had given up a single, its status was `in_doubt`, and `sb_getReceipt` said `not_found`.

**Cause.** Only builder groups asked whether an id is in doubt before they denied its proof.

**Fix.** Ledgers do too. A single that has failed as `lost` still gets `not_found`, like any that has failed.

**Test.** `without_a_gateways_notes_the_list_is_incomplete_and_ids_of_that_time_are_in_doubt`.
