# Format 12, and the end of running in format 10

**Problem.** Several fixes change what a log does, so they need a format. A node ran in formats 10 and 11, and a third would have added a third way to each branch. [The rule](read-three-formats-run-one.md) is to read all, and run in two.

**What went.** Eleven constants, and the branches by which a running node logged bundles without sheets, logged marks in their old form, refused the shop's steps, or left out filters, place proofs and the question for used nonces.
A network of format 10 is now switched while it is stopped, as older ones are.

**What stayed, and why.**

| | why |
| --- | --- |
| The writers of old heads and old block records | A replica that replays an old log may write a checkpoint that its peers have from the old program. Deleting them was only reasoned about, and not tried. |
| The refusal 1014 | It is in the API and encoded by its position. Nothing gives it now. |
| `min_close_ms` in a node's config | 0.3.0 wrote it, and those files must still open. |
| A ledger's taking of offers in several batches | An old log can end with such a link open. No builder of format 11 or 12 sends them, so the leader's half could go. But the simulator makes such logs only through it. The stories of batches, and the catching of `commit-beyond-vote` and `forget-held-batches`, need another source first. |

**What it showed.** The gateway's unit tests had run in format 10, since a host in memory begins in the oldest that runs. Three of them had never seen the question for used nonces, and now answer it.
The stories of batches had had no rounds only by their format, and now say so. The test that a single from before a stricter rule survives is now two: one replays it, and one sends it again after its ledger is closed.

**Proof.** `checks/upgrade` starts from a real 0.4.0, goes there and back under load, and switches. The specimens of formats 8 to 11 open with the same answers.
