# A builder group pruned an outcome that an outage had held back

Found by: an independent tester of the core, on real processes.

**How it showed.** With a retention of 20 s, the builder group and one ledger were killed just after a bundle had landed. The group restarted at once, and the ledger 40 s later.
The bundle was *in doubt* for 40 s and then *pruned*, so its sender could never learn that it had paid. One that stayed pending through an outage of two ledgers read *expired* for one second.

**Cause.** Statuses are pruned by their ids' expiry. [The same bug on ledgers](43-pruned-at-once.md) had been fixed there alone.

**Fix.** A group keeps a copy of each status that comes after its id has left memory, or is still in doubt when its id expires. The copy is in the checkpoint's head, and is kept for one retention from when it can be told.
It changes whenever the status does, as after an override.

The ledgers' fix, which stops pruning at the oldest such id, was not used. One ledger that stayed down would then stop a builder group from pruning any status.

At first no copy was kept without a retention. An independent tester of this fix set one during the outage, and the bundle again went from *in doubt* to *pruned*.
A status that is in doubt is now copied with or without one.

**Tests.** `cargo test -p sb-sim --test stories late_statuses`. They also check that other statuses are pruned meanwhile, that the copy outlasts a restart, and that it goes in the end.

**Cost.** One field in the checkpoint, of about 45 bytes for each late status. Without a retention it has only those that are still in doubt.

**What is left.** A group keeps 262,144 copies at most, and a status beyond that is pruned by its expiry. The receipt of such a bundle may be *pruned*, since the ledger that was up has pruned its block.
