# Objects that a retention had pruned were missed for good

An independent test of old history found it. The operator removed pruned objects, as the manual said, and `status` and an alarm were false from then on. Since [bug 102](102-backups-pruned-the-last-copy.md) was fixed, every backup would have failed too.

Pruning never touches the catalog, and probes, gauges and backups all went by the whole catalog. Now `first_unpruned` finds where a record log's unpruned bytes begin, for a live store and for a checkpoint alike. It reads one page of the index, so nothing stored has changed. If that page has itself moved, it errs towards keeping.

`a_store_and_its_checkpoint_need_exactly_the_objects_that_hold_unpruned_records` and `objects_that_a_retention_has_pruned_are_missed_neither_by_status_nor_by_backups` show it.

An independent test of this fix removed the objects while the archives' checkpoints, and so the newest backup, still needed them. `backup` now says how many it needs, and the manual goes by that.
