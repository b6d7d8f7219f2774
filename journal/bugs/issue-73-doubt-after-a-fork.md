# A ledger that had forked doubted all its unknown ids

**Found by** [an independent check](../runs/final-independent-check.md#what-failed). It was known issue 73.

**How it showed.** A ledger went on from old disks, and was overridden with an incomplete list. Ids that had been refused long before then read as in doubt.

**Cause.** A mark shows that there was another history, but not since when. So the doubt began at time 0.

**Fix.** A gateway's [tail](109-lost-single.md) of that history begins at an archived entry, which both histories share. The recovery logs the time of the tail's first command, and doubts only the ids that were alive since.

**What is left.** With no intact tail of that history, as in format 9, nothing shows when it began, and all earlier unknown ids are still in doubt. A mark has no time, and the entries at which the histories part may be in no log any more. No fix was tried.
`a_ledger_that_has_forked_doubts_no_earlier_id_though_no_gateway_has_its_tail` is expected to fail.

**Test.** `a_ledger_that_has_forked_doubts_only_the_ids_that_were_alive_since`.
