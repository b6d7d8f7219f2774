# An independent test of sheets, the shorter records and the upgrade

**No lost data, wrong answer, diverged replica or panic was found.** One changed check was weaker than it had been, and is mended.

## What ran

Real processes on three loopback hosts, with data in memory: built-in and EVM ledgers, one builder group, archives, and a history store that took all but 1 MB.
`superbuilder drive` sent 800 to 3,000 transactions a second, and `superbuilder check` judged its record. The first run had a34ef0d1, and the others aef946f1. "Old" is 0.3.0.
A *storm* kills leaders, whole groups and archives, pauses nodes, moves leads and empties replicas.

| run | transactions | violations |
| --- | --- | --- |
| Old, then new host by host, back to old, and new again, in storms and with builder leaders killed. The old release restored the new one's backup. The load ended about when the format was switched. | 473,331 | 0 |
| Old to new, the switch, and rounds turned on, all under load and in storms. A ledger and the builder group then lost every disk. | 356,502 | 0 |
| The old builder leader, with `min_close_ms = 400`, was killed 13 times beside new followers. Twelve times it had just logged a later batch. After the last, the format was switched without its host, and rounds were turned on. | 166,791 | 0 |
| The new release wrote over 14 log files and 3 journals in format 10. All nodes were killed and started on the old release, and two groups then lost every disk. | 557,139 | 0 |
| Format 11 in storms, with heavy bundles, many signers, replays and an indexer. Three groups lost every disk, and all nodes were killed three times. | 428,772 | 0 |
| Format 11. Six nodes were killed within seconds of beginning to write over a file, and then all. Two groups then lost every disk. | 819,054 | 0 |

Each lost group was overridden from the archives. The second and the last three runs ended with a backup and a restore, and their records passed again on the restored chains.

At these rates 0.3.0 makes no later batch unless `min_close_ms` is set, so `checks/upgrade` does not meet one. Nor do short storms meet a journal that is written over: an archive reuses no file from before its own start.

## The changed checks

- **An acknowledgement does not cross-check its own entry's outcomes. That is sound.** It waits until a majority has had the same digest, which covers those statuses, just as a notice does. Before early singles, an entry of saves had no outcomes, so nothing was checked then that is not now.
  No test showed this. `a_leader_with_another_rule_never_acknowledges_a_single_that_it_alone_has_run` does, and fails if acknowledgements do not wait.
- **`three_different_states_...` was weakened by more than was meant.** Its excuse for a wrong checkpoint went with that checkpoint, so in every test a sound replica could have taken a wrong state unnoticed.
  Now only a replica that has run a wrong build is excused, and none may be wrong once its group has recovered. The tests pass so. No bug was planted to see the new assertions fail.
- The test of a damaged checkpoint is as strict as before: it still needs seeds with and without a copy. The other changes were not judged one by one.

## Seen, and not traced

- With three or four networks on seven busy cores, the ledger with the singles was at times unprotected, changed its leader often, and held up bundles for tens of seconds. It always recovered.
- Once, a replica that was joining after an override logged for 100 ms that "its group has stopped". The group had not.

## Not run

True power cuts and torn writes, since a killed process loses nothing that it has written. Several builder groups, five replicas, a retention, and an S3 store.
The packed encodings, the short statuses, the dry runs and the rounds' naming of parts were read, and had no test beyond these runs.
