# A bundle that was only ever refused read as overridden

Found by: an independent tester of the core, on real processes, with the independent check's trial `mixes` and seed 210601.

**How it showed.** A builder group whose clocks were hours ahead refused good bundles as expired. Its clocks were mended, and it was overridden. Those bundles then read as failed, with the reason `overridden`, though none had been saved.

**Cause.** The leader stages a bundle on its ledgers without waiting for the log. It did so even with one that the log was about to leave out as expired.
After an override, the group [fails what its ledgers had staged and it lacks](bug-08-builder-override.md#a-failed-bundle-read-as-unknown).

**Fix.** The leader stages no bundle that has expired by the time that it gives to the log's entry.

**Test.** `cargo test -p sb-sim --test stories fast_clocks_have_refused`. The bundle has no status after the override, and lands when it is sent again.

**Cost.** None.

**What is left.** The leader reads the time once to stage, and again for the entry in the same turn. By reading, a step of the time just between the two would still do this to the bundles of that one entry.
