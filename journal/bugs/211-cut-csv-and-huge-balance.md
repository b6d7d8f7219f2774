# A cut CSV was imported, and the indexer hid a huge balance

**Found by** an independent test of other projects' reported bugs. `"125000"`, cut to `"125`, was imported as 125. A token balance of 2^255 or more was not listed.

**Cause.** The CSV reader lets the end of the file close a quote. The indexer read its sums of 256 bits as signed.

**Fix.** A file with an open quote is refused. Sums have 320 bits, and are stored in 32 bytes as before if they fit.

**Cost.** A huge balance that an earlier release has indexed cannot be told from a negative sum. It shows once the index is built again.

**Tests.** `a_file_of_another_sort_is_refused_with_its_cause` and `the_largest_balance_is_listed`.
