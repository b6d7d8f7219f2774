# The Rust client could not read a failure with a newer reason

**Found by** an independent test of upgrades. The `send` of 0.1.0 said that the outcome of a bundle that had failed as `sale_closed` was not known. This release would have done the same with the next new reason.

**Cause.** JSON was read into a closed list of reasons, and an answer that cannot be read counts as none.

**Fix.** In JSON, a reason that is not known reads as `Reason::Unrecognized`, in an outcome and in a simulation. The nodes' own encoding still refuses one. The SDK already took any reason.
Clients that have been released cannot be mended, and must be upgraded.

**Test.** `a_failure_with_a_reason_of_a_later_release_is_still_a_failure`.
