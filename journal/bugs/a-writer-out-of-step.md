# With two builder groups, a bundle that wrote what others kept reading only expired

Found by: an independent tester of the core, on real processes.

**How it showed.** With no fault, and 200 purchases a second of one listing, its seller sent bundles that listed it on new terms. Three of six stayed pending for 40 s and expired. With one builder group, all landed within 2 s.

**Cause.** Builder groups take turns to come first in a block. When the seller's group came second, the other group's buyers had the listing open, so the ledger said *not now*, and the bundle went to the back of the line.
In the next slot its group came first, but its own group's buyers were now ahead of it, so it was not offered. Then its group came second again, and so on for good.

**Fix.** A bundle keeps its turn until it has been put off as often as there are builder groups. Its group has then been first once. With one group nothing changes.

**Test.** `cargo test -p sb-sim --test stories keep_reading`, with two groups and with three.

**Cost.** A bundle that a ledger keeps putting off is ahead of its rivals for one slot for each builder group, where it was for one slot. Each pending bundle takes one more byte in the checkpoint.
