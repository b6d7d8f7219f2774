# The driver called a bundle refused that then landed

Found by: an independent check of the promises, in a run of `builder-outage.toml` on real processes.

**How it showed.** In one run of three of `builder-outage.toml`: "lost: it was saved, and never seen to be final", of a bundle that was in both its chains.

**Cause.** One attempt got no answer and the next was refused. The driver read status 0 and ended the bundle as refused, while the first attempt still waited in the leader's queue of checks.

**Fix.** After an attempt whose outcome is unknown, the driver asks until the status is final or [*never*](17-not-yet-and-never.md), with pauses that grow to 3.2 s.
An attempt that ended as *unavailable* saved nothing, and no longer counts as unknown.

**Tests.** `cargo test -p sb-lab --lib flight`. The last line of `a_refusal_counts_only_once_…` asserted the wrong behaviour, and now demands *never*.
That scenario was run once more with the same seed, and had no violation among 439,514 transactions. One run proves little of a fault that struck in one of three.

**Cost.** A run with such a bundle near its end drains for up to a lifetime longer, within the same 120 s. One that is saved late may be seen up to 3.2 s after that.

**An independent attempt to break it** read each place where a gateway gives 2002 for a send, and found none after a bundle has left for a leader. If there were one, the driver would now end a saved bundle as refused,
and fail the run, so it is no less strict. Nor is the changed test.

That was later run: in [the medley](../medley.md), no transaction landed whose sends had all ended in 2002 or a refusal.
