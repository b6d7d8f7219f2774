# The audit called a rewrapped transaction unsent

**Found by** seed 147, and earlier by [a fresh seed](../runs/final-seeds.md): a single was "in a block, though nobody sent it".

**Cause.** A lying gateway had altered the wrapper of a client's signed Ethereum transaction, which gave it another id. Nobody signs a wrapper, so that is allowed. The audit allowed it only for transactions that were sent through `eth_`.

**Fix.** It also accepts the very bytes, from the same sender, that a client has sent in a valid wrapper of its own. No second reader has seen this change.

**Test.** Seed 147 of `hundreds_of_seeds_pass_and_reach_the_rare_paths`, until the seeds are redrawn.
