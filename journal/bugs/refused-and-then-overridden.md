# A bundle that was only ever refused read as overridden

Found by: an independent tester of the core, on real processes, with the independent check's trial `mixes` and seed 210601.

**How it showed.** A builder group whose clocks were hours ahead refused good bundles as expired. Its clocks were mended, and it was overridden. Those bundles then read as failed, with the reason `overridden`, though none had been saved.

**Cause.** The leader stages a bundle on its ledgers without waiting for the log. It did so even with one that the log was about to leave out as expired.
After an override, the group [fails what its ledgers had staged and it lacks](08-builder-override.md#a-failed-bundle-read-as-unknown).

**Fix.** The leader stages no bundle that has expired by the time that it gives to the log's entry.

**Test.** `cargo test -p sb-sim --test stories fast_clocks_have_refused`. The bundle has no status after the override, and lands when it is sent again.

**Cost.** None.

**A narrower race.** The leader read the time once to stage, and again for the entry, so a bundle that expired between the two still met this. It now writes the entry first. `no_ledger_is_sent_a_bundle_that_is_refused_as_expired` fails without that.

An earlier attempt used one reading for both. That redrew seed 32 of `failing_leaders_leave_slack_under_two_seconds_at_20_ms_each_way`: a leader's link gained 324 ms of jitter, two elections followed, and a single took 2,063 ms.
The attempt was taken back, and the seed passes only because it no longer draws that. The miss was not fixed, and is part of known issue 14.
