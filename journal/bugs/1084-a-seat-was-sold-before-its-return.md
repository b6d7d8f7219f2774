# 1084. The feed sold a seat again before its return

**Found by** an independent test of [an attempt at bug 145](history-order-on-evm-ledgers.md), before any release had it. Beside a ledger with fsyncs of 300 ms, an event's feed listed the second sale of 72 seats in 93 before the return that had freed them.

**Cause.** The attempt let anything pass a late bundle that named none of its accounts. But bundles also build on each other through a seat, an event or a listing.

**Fix.** The attempt is taken back, since 145 misorders only a single against a bundle that was still undecided.

**Test.** `a_bundle_that_an_evm_ledger_ran_late_keeps_its_place_on_its_other_ledger`. The attempt's own test asserted the opposite order of that scene. The scripts that showed this and 1080 pass on real processes.
