# A gateway that cannot keep a tail fails singles

An independent test of [the fix of bug 109](109-lost-single.md) found three cases. Each needs two archives down, breaks the fifth promise at one gateway, and passes with 0.2.0. That fix stays, since the bug that it mends lost data.

**A returning gateway drowned in copies.** After 90 s away at 3,000 singles a second, behind 100 Mbit/s, it received 774 MB in a minute, kept 50, and never caught up. It repeated each question after 30 to 150 ms, and each repeat brought up to 1 MiB.
A gateway that is far behind now gives each stretch a second. In one run of the same case it caught up in 5 s, during which its singles still failed. `a_gateway_that_is_far_behind_gives_each_long_stretch_time_to_come` shows it.

The rest was known issue 96. A gateway took singles whether or not it could tell their outcomes, and the tail had too few sources and too little room.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Singles got 2001 after a second, and `/readyz` passed. | Nothing measured how far a tail lagged. | A ledger whose tail lags by 700 ms, or has not been reached since the start, counts as out of reach. So does an unprotected one while the disk hangs. Its calls get 2002 at once, and `/readyz`, `sb_ping` and `status` fail. | `a_gateway_that_cannot_keep_up_…`, `a_gateway_that_returns_…`, `a_gateway_that_cannot_keep_the_unarchived_log_is_not_ready` |
| No replica had the tail's start. | A refilled replica began its log at a peer's checkpoint. | It fetches the entries back to the last archived one, and is not ready until then. | `a_gateway_gets_the_whole_tail_though_every_replica_…` |
| The same beyond 1 GiB, by reading. | Replicas keep their log in memory. | A gateway that no replica helps for 2 s copies the tail from another. | `a_gateway_copies_from_another_…` |
| A nearly full gateway refused with a tail of 4 KB, by 1013, on which clients wait. | It counted segments, and each start opens one. | It counts bytes, and uses most of the reserve. It refuses by 2002, while it still has room for the outcomes that it owes. | `a_tail_uses_the_reserve_…`, `a_gateway_stops_taking_singles_…` |
| It stopped at 16 GiB. | A recovery read no more pages, in case they were made up. | A recovery reads up to 16 TiB, and only the disk limits a tail. | none at that size |
| One torn write made it fetch every tail anew, by reading. | A start forgot all that it had kept. | It goes on from before the damage. | `a_damaged_tail_goes_on_…` |
| Clients hung while it read a long tail, by reading. | Its port opened first. | The port opens last. | none |

In one run, a gateway was ready 3.3 s after its start with 2 GB on its disk, made by repeating a real segment. It reads them all, so that time grows with the tail.

**Cost.** One ledger can make every gateway unready, so `haproxy.cfg` then uses them all. A gateway takes another's copy on trust: a recovery checks its hashes, but only then would a false one show.
In `nothing_is_told_until_the_tail_has_come_…` the gateway now refuses until it has caught up, so the story sends after that, within the same 2 s.

**What is left.** Singles are refused if every gateway's disk is full, or if no gateway that runs has the part of a tail which the replicas have dropped. A single that was acknowledged just before its gateway began to lag is final in time, but only another gateway can say so.
To tell singles all the same would bring bug 109 back. Giving a gateway a checkpoint in place of a tail's start would not, and was not tried.
`a_single_is_final_within_2_s_though_no_gateway_that_runs_can_get_the_start_of_the_tail` is expected to fail.
