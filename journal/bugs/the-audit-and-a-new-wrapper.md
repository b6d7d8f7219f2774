# The audit called a rewrapped transaction unsent

**Found by** seed 147, and earlier by [a fresh seed](../runs/final-seeds.md): a single was "in a block, though nobody sent it".

**Cause.** A lying gateway had altered the wrapper of a client's signed Ethereum transaction, which gave it another id. Nobody signs a wrapper, so that is allowed. The audit allowed it only for transactions that were sent through `eth_`.

**Fix.** Where a node lies, it also accepts the very bytes, from the same sender, that a client has sent in a valid wrapper of its own.

**Test.** `the_audit_accepts_a_new_wrapper_only_from_a_liar_and_of_the_same_transaction`.
