# `status` was content with an empty mirror

**Found by** an independent test of upgrades and storage.

**How it showed.** Straight after `admin finish` had named a mirror, `status` exited with 0 in 5 runs of 15, with no object there. A script could then remove the other place.

**Cause.** A leader counted objects as unchecked only once its sweep had begun, up to 250 ms later.

**Fix.** They count from when the sweep is due.

**Tests.** `a_leader_with_a_mirror_has_checked_nothing_until_…`. `a_store_and_its_mirror_fill_each_other_…` now goes by `status`.
