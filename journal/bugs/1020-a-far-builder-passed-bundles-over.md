# 1020. A far builder group passed its oldest bundles over

**Found by** an independent test of the limits. With the builder group 150 ms away, half of 300 bundles a second landed, and the oldest waited until the fault ended. 0.4.0 kept up.

**Cause.** At that distance only a round that begins with its slot reaches the ledgers before they seal. No round began while the last link's end was on its way through the log, which it was for the slot's first 230 ms.
One began just after that, took the whole backlog, and was too late. It was still open when the next slot began, whose round so had only new bundles, and whose end was in the way of the slot after it.

**Fix.** A round does not wait for that end. Its entry is logged only once its reads are answered, and the end is through by then.
It still waits where blocks stay open beyond their slots: without that, `a_bundle_lands_in_slots_of_100_ms_on_slow_disks` failed.

**Test.** `a_builder_group_that_is_far_away_passes_no_bundle_over`. Before, 120 of its 200 bundles were passed over at 150 ms, and none at 140 or 160.
