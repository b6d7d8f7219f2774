# A backup deleted history from a former store

**Found by** reading, in an independent test of old history, and then shown on real processes.

**How it showed.** A place was a network's history store or mirror, and stayed the destination of its backups. Once a retention had pruned an object, a backup removed it there. A second network, restored from an older backup, could still need it.

**Cause.** A backup spared only the places that its own network named at that moment.

**Fix.** Every replica writes the probe's object to each place that it is given, and a backup removes no history from a place that has it. So it also spares a store that only another network uses.

**Test.** `a_backup_removes_no_history_from_a_former_store`.
