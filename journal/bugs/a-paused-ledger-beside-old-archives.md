# A ledger that was only paused waits beside old archives (open)

**Found by** `sim --seed 3000000607` at `ea0e213f`: 21 singles on a healthy ledger took over 2 s. It is part of known issue 10.

**Cause.** Three faults met. All five replicas of the ledger were paused for 3.7 s, so each took it that it might have gone on from a snapshot.
All three archives came back on old disks, and [warned](110-running-nodes-that-knew-better.md) of that. One of the two builder groups had no leader, so it could neither end the ledger's doubt nor refill the archives.
The ledger then turned its gateways away, as it is meant to.

**Why it stays.** Two stories in `old_machines.rs` give a ledger the same memory, clocks and neighbours. In one it was paused. In the other it goes on from a snapshot, and lacks its part of a later bundle.

| option | why not |
| --- | --- |
| Ignore a warning that only the ledger's own mark has caused. | Tried, by dropping the warnings in the second story. The ledger told a balance of 99, after it had told 98. |
| Take one builder group's word for all (reasoned). | That group may have been cut off, or put back too, while the other decided a bundle. |

The wait ends when that builder group returns, or with `admin vouch`. The monitor has no excuse for it, so a fresh seed can fail in this way again.

**Tests.** `a_ledger_that_was_only_paused_takes_singles_beside_old_archives_while_the_builder_group_is_down` is expected to fail.
`a_ledger_on_a_snapshot_serves_nobody_though_only_its_own_mark_shows_that_the_archives_are_old` must go on passing.
