# A generation that no archive had told nothing, or lost what it told

**Found by** seed 25 of `restores_split_no_bundle_…`, as known issue 99. An independent test of the clients' record found the loss.

**How it showed.** Two archives stopped just as an override logged its generation, and the ledger told no single until they were back.
If its replica was restarted meanwhile, it did tell singles. When it then lost its disk, a second override failed 4 of 4 as `lost`, though both gateways had them.

**Cause.** The next recovery may find more of the earlier log than the first went on from, in an archive or a gateway that the first did not hear. It took that longer log, which the later generation's tail does not join.
To prevent this the ledger handed out no tail until its generation was archived. But it knew that only in memory.

**Fix.** The newest generation counts among tails as it does among archives. If a tail leads from a hash of the recovered log to a signed end of a later generation, the recovery begins again, and takes nothing that this generation gave up.
Those entries were never archived, since the first recovery had fenced two archives. So a recovered ledger now hands out its tail at once.

**What was weighed.** Withholding the tail across restarts too would have mended the loss, and left the singles waiting.

**Cost.** Such a recovery fetches its checkpoint twice. The command itself still waits for the archives, and can be repeated.

**What is left.** If the only gateways with that tail are lost too, its singles are lost as in known issue 1. By reading, the doubt then begins at the end of the longer log. If the old replicas had run on beside the new generation, a single that expired before that end reads as unknown.

**Tests.** `an_override_whose_archives_stop_at_its_last_step_serves_singles_meanwhile` and `the_singles_of_a_generation_that_no_archive_has_outlast_its_disk`. The simulator's monitor no longer excuses that wait.
It also timed no single of a generation from the first attempt to override it, since an override fenced the gateways and could then wait for its archives. That excuse is gone too.
By reading, singles can still be late if a cut-off replica of a sound ledger is overridden, and waits after its fence. None of 260 seeds with 520 overrides showed that.
