# Heavy bundles crowded out an ordinary one

**How it showed.** Once, in the independent check's `limits`: a bundle of weight 4 was refused twice, about 2 s after its ledger had come back from a pause.

**Cause**, by reading. The builder refuses bundles for a ledger whose queue for staging is 400 ms old, and a backlog of heavy bundles made it so.

**Fix.** Heavy bundles have a queue of their own, whose age counts only against heavy ones. Each call takes one of them, then the ordinary ones, then as many more as fit.
The test is `an_ordinary_bundle_does_not_wait_behind_heavy_ones_for_a_ledger_that_is_back`. The check that showed it once was not run again for this.

**Cost.** Heavy bundles are staged later while ordinary ones wait.

**An independent reading** found no flaw: both queues are swept and sent, and every call takes a heavy bundle, so neither kind can starve the other.
