# An id in doubt was said to have an unknown home

Found by: [the sixth independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-sixth-check), in its `fsyncs` trial on real processes.

**How it showed.** [The sixth independent check](../runs/independent-check-of-the-fixes.md#the-sixth-check) failed `unknown_only_if_missed` in its `fsyncs` trial. After a restart of a builder group, subscribers and `sb_getStatuses` got
`unknown_home` for ids that were only in doubt. That sends a client to another gateway, and an operator after a revision that nobody has missed.

**Cause.** A leader's answer for several ids had one word for both. Only a call of which every id was in doubt was answered otherwise.

**Fix.** The answer says for each id why it has no status. The special case is gone.

**Tests.** `an_id_in_doubt_after_a_restart_is_called_so_in_an_array_too`, which was an expected failure, and a new row in `a_subscriber_is_told_when_a_leader_cannot_tell_its_id_and_hears_the_outcome_once_it_can`.

**Cost.** The wire changed, as part of format 7.

**An independent attack** found no bug.

- The SDK, the Rust client and `superbuilder send` wait with `sb_waitForOutcome`, and try again after either error. The lab's driver and the simulator's clients drop any notice that is no outcome, and go on waiting. So the audit sees neither. This was read, not run.
- An id whose share is only announced still gets `unknown_home`: `an_id_whose_share_is_only_announced_has_an_unknown_home_and_is_not_in_doubt`.
- `checks/independent/run BINARY --only fsyncs --seed 318743 --replicas 5` passes, but no subscriber met a doubt in that run, or with seed 640415. In `overrides` and `pileups` subscribers got `in_doubt` 287 times and `unknown_home` never, and heard every outcome.
  [The check's excuse for overrides is gone](../runs/independent-check-of-the-fixes.md#a-second-reading-of-the-sixth-checks-changes).
