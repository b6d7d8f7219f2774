# An override on an old network file lost singles in silence

**Found by** an independent test of the operator's changes. The chosen replica had missed a new gateway, and came back while the command waited for it. The command said *Done*, and applied singles read as unknown. One that had missed new archives recovered from the revoked ones. 0.2.0 has this too.

**Cause.** The command sent the file once, at its start, and ignored failures. A replica asks only the gateways and archives that it knows.

**Fix.** The replica is told to begin only once it has the operator's newest file, which is read again for that.

**Test.** `a_replica_that_returns_while_its_override_waits_begins_only_on_the_newest_file`.
