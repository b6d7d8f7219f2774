# An operator's mistakes

Stopping for lost data, the way back from wrong clocks, digests, fetching, the cap and `withdraw-ledger` were each built and tested alone. Here they were
tried together, as a careless operator would: on three loopback hosts with real processes, one run each, most under a light load of about ten transactions a second.

## What went wrong (measured)

| the mistake | what happened | now |
| --- | --- | --- |
| One host is stopped. The other two are emptied later, and started with `--found`. | A balance fell from 1001 to 1, and `status` said that all was well. A founder's empty log did not count as forgotten, and the witnesses had gone back too. | An entry exists only if a majority has voted. So if half of the voters are founders that have never taken part, they were founded again, and the group stops. |
| A ledger is restored, overridden and grown. Then the chosen replica's true disk turns up, and is put back. | `status` said "3 of 3" and that all was well, though the replica could not lead. When it was further behind, a restart of the hosts left the two sound replicas waiting for an entry of the history that had been given up. | The members record where the override began. A log that is committed up to there in an earlier epoch is refused, and its peers do not listen to it. |
| The whole network is restored, and later one replica gets a newer backup. (In simulated time.) | It fetched a peer's checkpoint, kept its own frames of the other history, took the peer's digest for them, and called itself good. | A checkpoint is fetched on top of another only if its lineage continues that one's. Otherwise the replica has diverged, and `rebuild` mends it. |
| `init` is run again under the same name, and the hosts still have the rehearsal's data. `--found` is refused, so it is left out. | The new network served the rehearsal's balances, and its issuer was not the issuer. With one such host, its peers saw it diverge. | A data directory names its group's key. |
| `add-builder-group` while one host's clock is a year ahead. | The share was confirmed for a year later, which no command can change. | It is refused while any node's time is over a minute from the operator's. |
| A ledger runs, is withdrawn, and is added again. | Witnesses kept the first one's mark, which the second took for a forgery and so could never replace. It had no witness for good, and was restored from backups unnoticed. | A witness keeps no mark of a ledger that it has not been told of. |
| `retentionS = 0`, meant as *no limit*. | All history was gone within 4 s. | Refused. |
| The same file of history is deleted on every replica. | Old blocks could not be read, and `status` said that all was well. | A replica that waits to be mended is degraded. |

The first three have one cause. Positions in a log, and frames in a store, were taken to name the same thing on every disk of a group, and that holds only within one history.

The first rule for the first counted any replica whose log ended at the founding. The model showed needless stops: a wiped replica may fetch the founding checkpoint of one that has lagged
since then. So each replica now says itself whether it has ever had a floor. The model founds nothing twice, so only `strange_disks.rs` tests the stop.

For the second, refusing every disk from before an override would have been simpler. But one that holds only what the override kept is an ordinary old disk, and the simulator
starts replicas on those. The first version believed any pong about it, and the test that garbles messages stopped a sound replica: it must answer our own ping, and come from a member.

## What held (measured)

- 22 rounds, drawn from: restarting one host, two, or all twice in a row; emptying one, and killing it or all while it is filled; putting one back to a backup. With a retention of 20 s. No false stop or divergence, in two runs.
- Emptying all three hosts in turn. Deleting one host's log, its manifests, or its marker with part of its store. Copying one replica's data to another, which is refused.
- Restoring a ledger, and a builder group, from backups, with a retention of 15 s, and giving the override that `status` names; then growing and restarting it. For the builder the backup was
  from before the slot offset rose. For the ledger every clock was then a day behind for 5 s.
- Adding a ledger and a builder group after the slot offset had risen by 8 days, and then emptying a host.
- Making a builder replica lead that had missed a new ledger. It refuses that ledger's bundles as unknown until `finish`.
- An override with the other hosts down, which then start on their old network files.
- A cap of 1 byte: all growth fails, `status` says why, and `set-cap` ends it.

## What is left

- Copies of all running hosts, taken 2 s apart and all put back, go on from the newest in silence. No witness is left to know better.
- One replica that is founded again, one that is empty and one that is stale look like a group in which the first has been cut off since its founding (reasoned). They go on unless a witness knows better.
- A disk of another history, with no override between them, is known by its lineage only when it fetches. If its log is the newest, its peers may wait for it (reasoned). The same holds for one that is shorter than what an override kept.
- A new network that is started without `--found` reads as one that has lost every disk. The two cannot be told apart.
- A retention that is short but not 0 prunes at once.
