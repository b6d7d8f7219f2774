# An id in doubt was said to have an unknown home

**How it showed.** [The sixth independent check](independent-check-of-the-fixes.md#the-sixth-check) failed `unknown_only_if_missed` in its `fsyncs` trial. After a restart of a builder group, subscribers and `sb_getStatuses` got
`unknown_home` for ids that were only in doubt. That sends a client to another gateway, and an operator after a revision that nobody has missed.

**Cause.** A leader's answer for several ids had one word for both. Only a call of which every id was in doubt was answered otherwise.

**Fix.** The answer says for each id why it has no status. The special case is gone.

**Tests.** `an_id_in_doubt_after_a_restart_is_called_so_in_an_array_too`, which was an expected failure, and a new row in `a_subscriber_is_told_when_a_leader_cannot_tell_its_id_and_hears_the_outcome_once_it_can`.

**Cost.** The wire changed, as part of format 7.
