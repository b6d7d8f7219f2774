# While the history store was down, one old id took away the statuses of new ones

**Found by** two independent tests: of old history, and of clients' records.

**How it showed.** `sb_getStatuses` of twenty new ids and one that had moved gave *unavailable* for all. So a client that polled a list heard no outcome.

**Cause.** The leader collected the reads of all ids into one result.

**Fix.** From format 10, an id that the store cannot tell has an error of its own, `NoStatus::Unavailable`. Watches, and the look-up of bundles that are sent again, use the same request.
A damaged file still fails the whole call, since that is how the replica comes to mend it.

**Cost.** None. A store that hangs still holds such a call for up to 1.8 s.

**Test.** `an_old_id_fails_alone_among_the_statuses_of_a_call_while_the_store_is_down`.
