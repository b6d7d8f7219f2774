# Three more changes that left a set of archives without a majority

**Found by** an independent test of the operator's changes. They are of the kind of [bug 309](309-changes-that-stop-bundles.md).

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| With one archive cut off from its peers, moving another stopped all bundles. | It still told the operator that it served. | One that is cut off does not count. | `an_archive_is_not_replaced_while_another_answers_only_the_operator` |
| `restart` beside `replace-replica` did the same, with no fault. | `restart` went by the file that it had read at its start. | It takes the folder's lock for each exit, and stops if the group has changed. | `a_restart_that_began_before_an_archive_was_replaced_stops_no_other` |
| In an upgrade, a ledger that was added while an archive was cut off could never be finished. | Only the one upgraded archive took the welcome, and the others could not copy its log. | None is welcomed while one that answers has an older program. | None in the project, since it needs the program of 0.2.0. The finder's script was run again. |
