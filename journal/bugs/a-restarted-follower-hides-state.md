# A follower's restart hides recent EVM state (open)

**Found by** an independent test of the cross-checks, which brought it. It is known issue 146.

**How it showed.** One follower restarted after a checkpoint, and the other stopped. State at 21 of the newest 31 blocks then got "no leader could be reached", though the leader had it. No answer was wrong.

**Cause.** A follower that lacks that state finds nothing, which counts as dissent (`hear` in `cross_check.rs`).

No fix has been tried, and it has no test yet.
