# Subscriptions stayed silent while a gateway heard a group's majority and no leader

Found by: an independent tester of the clients, on real processes.

**How it showed.** A gateway was down during `admin replace-replica`, and later the new replica led. That gateway's subscribers to blocks got none of the next 35, and no error.
Its subscribers to outcomes heard nothing of an applied id that had expired. A group with no leader did the same. Plain calls rightly failed with 2002.

**Cause.** [The fix for bug 42](42-silent-and-stale-gateways.md) went by whether the group was *lost*, and it is not while a majority answers that it does not lead.
`sb_waitForHeight` then gave the old height for ever, so a subscription never tried to read, and never gave up.

**Fix.** Both now go by when a leader was last heard. After 2 s without one, `sb_waitForHeight` fails with 2002, so a subscription to blocks ends 10 s later, and subscribers to outcomes get an `error` for each id.

**Test.** `a_subscriber_is_told_when_a_group_answers_and_no_leader_is_heard`. `a_wait_for_a_height_ends_when_it_is_sealed_or_after_a_while` had demanded the old height after 5 s without a leader, which was this bug. Its leader now dies 1 s before the wait ends.

**A first attempt** took a gateway that had only just started for one that hears no leader, and warned too early.

**Cost.** A subscription to blocks ends when its ledger has had no leader for 12 s, as it did when the ledger was down.
