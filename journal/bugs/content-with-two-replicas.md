# `status` was content with two replicas

**Found by** an independent test of upgrades and storage.

**How it showed.** With one host of three dead, `override --grow` could reach only two replicas, and said so. After `replace-host`, `status` said that all was well, though any failure would stop that ledger.

**Cause.** It counted only the members that the network file lists.

**Fix.** It names a group that has two replicas and had more before its override. One that was never grown is left to its operator, as before.

**Test.** `an_override_revives_a_group_that_has_lost_its_majority`.
