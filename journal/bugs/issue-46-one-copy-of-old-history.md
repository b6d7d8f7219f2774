# Old history had one copy

This was known issue 46, from [the design of old history](../old-history.md). Moving turned six copies into one, and nothing read that one whole again.

Two second places were weighed. A backup elsewhere could be one, but groups would then wait for a command that may never run, and no node could mend from it, since a backup holds every key. So `[history]` has a `mirror`. A move writes both and reads both back, a read takes either, and a scrubber mends each from the other. The log's entries are unchanged.

`init`, `finish` and `switch-format` refuse a store with no mirror, unless all hosts are on loopback, where nothing fails apart. The cost is twice the storage, two whole objects read each minute by each group, and no moves while either place is down. A round of the scrubber takes a minute for each object: by arithmetic, about a month for a year of a group's history.

The mirror needs credentials of its own, and the same rule gives the store its own. That also lets a backup go to a second provider.

`a_store_and_its_mirror_fill_each_other_and_either_can_be_lost` and `a_deployment_on_several_machines_needs_a_retention_or_two_places_for_old_history` show it.

An independent test of this fix found two bugs in it. A restart forgot a sweep, so a half-filled mirror looked full: now each new leader's process sweeps, and is degraded until it has finished. No test of the project's own shows that. And S3 calls a missing object forbidden if the caller may not list, so nothing was mended: now any copy that cannot be read is written again (`a_copy_that_gives_an_error_is_mended_like_one_that_is_missing`).

Still open: a leader whose host is stolen can log an object that it never stored. Each node would have to keep a segment until its own read-back. That has not been tried.
