# An EVM ledger's old values reached checkpoints unchecked

**Found by** reading.

**How it showed.** A bit that a test flipped in the way back to the finalized block was encoded without a complaint. By reasoning, a replica that was filled from that checkpoint would bear out the wrong state at `finalized`.

**Cause.** [The checksums of a head](a-bad-checkpoint-spread.md) left these values out.

**Fix.** Each block's old values have a running checksum. It is checked when they are encoded, or merged into an older block's.

**Cost.** Two or three short hashes for each changed value. That was not timed.

**Test.** `no_checkpoint_is_made_of_an_old_value_that_has_changed_in_memory`.
