# A slow ledger held up all bundles, and landed none of its own

**Found by** an independent test of the system at its limits (837). Known issues 701, 718 and, with rounds, 55 were the same.

**How it showed.** One ledger whose fsyncs took 250 ms longer took the other bundles' p99 from 65 ms to as much as 1,350. From 350 ms, its own bundles never landed.

**Cause.** One round was open at a time. Everybody waited for its last vote, so no vote could be awaited for long.

**Fix.** From format 12, [rounds and links overlap](../rounds-that-do-not-wait.md), and a slow ledger gets the time that it needs.

**Two faults of the first build,** which the stories found. With fsyncs of 250 ms, a quarter of the other bundles took 90 to 180 ms:

- After one void bundle the next round waited for the last to be settled, also on a ledger whose only part awaited the slow one. That ledger gets no instalment, so the whole 180 ms passed. Now only ledgers with a bundle apart from the slow ones are awaited.
- A ledger says *missed* without a commit, and that counted as a vote of 2 ms. The slow ledger then passed for quick, so votes waited for it and its deadline shrank.

**Cost.** Known issue 886, and longer holds (703). A ledger whose cut takes a whole slot still lands nothing (885).

**Tests.** The stories in `rounds/overlaps.rs`, `bundles_land_on_a_ledger_whose_every_write_takes_450_ms`, `a_ledger_with_slow_disks_delays_no_bundle_that_does_not_touch_it`,
`a_ledger_that_stalls_before_its_vote_delays_no_bundle_that_does_not_touch_it`, `one_very_far_ledger_takes_bundles_with_no_stated_delay`, and the seeds of `sim --slow-ledger`.
