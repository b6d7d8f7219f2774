# `replace-host` revoked a gateway before its successor had the tail

**Found by** a reading of the code. A mirror's folder that came back was seen once in a test of storage.

**How it showed.** While two archives are down, the gateways keep the log that those lack. The replicas keep only its last GiB, so a new gateway gets the rest only from another gateway.
`replace-host` revoked the old gateway at once, and said "Done." as soon as the new one answered.

**Fix.** While a ledger is unprotected, the command waits until the new gateway is ready and has heard every group that has a leader. If no other gateway has the tails, the old one is put off, as a silent one already was.
At first a replacement at the same address was not refused, on the guess that the old disk is gone by then. An independent test (1081) lost five singles that way, so it is now refused while the old gateway answers. A silent one is still replaced, since that may be what brings an archive back.

**Test.** `the_last_gateway_with_a_tail_is_revoked_only_once_its_successor_has_that`. No test has a tail of over 1 GiB.

## A folder that was made again

**Cause.** The store's library makes every folder that a path lacks. A look before the write left a gap, and a write in that gap put a nearly empty store in the place of one that had been moved away.

**Fix.** Objects are written to a folder by our own few lines, which make only the last folder of the path.

**Test.** `a_folder_that_is_moved_away_during_a_write_is_not_made_again`.
