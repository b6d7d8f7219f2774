# A group with two histories told its operator to give up the one that it had been serving

**How it showed.** On real processes, by following `docs/operations.md`. A whole network was put back to a backup, and sold two tickets. One replica of
the payments ledger was then started on a later disk from before that, and the group stopped, as it should. `status` said how to keep the earlier history,
and that "otherwise the only way on" was to override that same replica. So both ways gave up the two payments, whose tickets had landed.

**Cause.** The advice always named the replica with the newest log. With one history that loses least. With two, the newest log can be of either.

**Fix.** With two histories no replica is named, and the operator is told to choose a history.

**Test.** `cargo test -p sb-replica a_group_with_two_histories_does_not_choose_one`, which fails without the fix.

**Cost.** None.

No independent attempt was made to break this fix.
