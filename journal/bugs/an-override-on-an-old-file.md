# An override on an old network file lost singles in silence

**Found by** an independent test of the operator's changes. The chosen replica had missed a new gateway, and came back while the command waited for it. The command said *Done*, and applied singles read as unknown. One that had missed new archives recovered from the revoked ones. 0.2.0 has this too.

**Cause.** The command sent the file once, at its start, and ignored failures. A replica asks only the gateways and archives that it knows.

**Fix.** The replica is told to begin only once it has the operator's newest file, which is read again for that.

**Test.** `a_replica_that_returns_while_its_override_waits_begins_only_on_the_newest_file`.

## An attempt that outlives its command

An independent test of that fix lost singles in the same way. The command had given up in a partition, a gateway was added on the other side, and the replica later ended its recovery alone.
No gateway is now added while a chosen replica is silent and its ledger serves: `no_gateway_is_added_while_a_replica_that_may_be_recovering_is_out_of_reach`.

Such an attempt could still miss a gateway that was added while the ledger was down, or recover from archives that were revoked meanwhile. [It now lapses without its command](122-an-abandoned-override.md).
