# A block that was long in doubt was pruned as soon as it could be read

Found by: a review of the ledger.

**How it showed.** A builder group was down for longer than `retentionS` with a link open, and the ledger went on. Two seconds after the link was settled, its block and its certificate
were *pruned*, and so was the part's status. A reader of the blocks had waited at that one all along, and could never get past it.

**Cause.** A block's retention was counted from its seal, and a status's from its id's expiry, though neither can be read until the link is settled.

**Fix.** The note of how far history has come, from which the retention is counted, stops before the oldest unsettled block and before the earliest expiry of an open part.

**Tests.** `cargo test -p sb-ledger --test kept_once_whole` for the block. `an_open_part_outlasts_its_expiry_and_the_retention_and_still_lands` used to assert that the status was pruned
a slot after the settling. It now demands the status and the part's proof for the whole retention, and *pruned* after it.

**Cost.** While a link is open, a ledger prunes no later block or status, and afterwards it keeps them for one retention more.

**What is left.** The builder group counts its own retention from its decision. If it was running, and only cut off from the ledger, its share of the receipt may be gone by then.

**An independent attempt to break it** found no flaw in it, since it only lowers the note. A seed found [one in the same note](41-expired-stays-pending.md), from another fix. The changed test still demands *pruned* in the end, and is stricter before that.

**An attempt in the simulator** kept links open for many times a retention of 3 s, beside failovers (`links_that_stay_open_…` in `stories/random_faults.rs`). In 80 stories every block of that time could be read 2.5 s after the certificates got through again.
