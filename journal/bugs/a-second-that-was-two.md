# A ledger that was behind saved singles that had been expired for over a second

Found by: an independent tester of the clients, on real processes. One single was saved 1.17 s after its expiry, and landed, while only its ledger's clocks were wrong.

**Cause.** Rule 8 has a group save nothing that has been expired for a second by most gateways and most witness groups. But a witness group tells its believed time as of its last housekeeping, which is up to a second old.
So that second was up to two. It showed on a ledger that was 1 to 2 s behind and had restarted: one that is further behind already refused by the witnesses' present time.

**Fix.** The line goes by that present time too: the believed time plus a second, but no more than the gateways' and the witness groups' clocks show.
It always spares a second of that.

**A first attempt** spared none on a ledger that had had an outage. An independent tester then saw a tenth of the singles in their last second expire, on right clocks, and most of them with witnesses that were ahead.
`a_single_that_is_in_time_for_its_cut_lands_after_an_outage_though_the_witnesses_are_ahead` fails with that attempt.

**Test.** `a_ledger_that_is_behind_saves_nothing_that_has_been_expired_for_over_a_second`. Before the fix it saved singles up to 1.55 s late.

**Cost.** Witnesses that are wrongly ahead (known issue 18) now have at all times the effect that they had once a second.

**What is left.** The second itself. And a witness group doubts about a second of its time for each of its changes of leader in the last day, which comes on top, as rule 8 says.
