# A gateway that cannot keep a tail fails singles

An independent test of [the fix of bug 109](109-lost-single.md) found three cases. Each needs two archives down, breaks the fifth promise at one gateway, and passes with 0.2.0. That fix stays, since the bug that it mends lost data.

**A returning gateway drowned in copies.** After 90 s away at 3,000 singles a second, behind 100 Mbit/s, it received 774 MB in a minute, kept 50, and never caught up. It repeated each question after 30 to 150 ms, and each repeat brought up to 1 MiB.
A gateway that is far behind now gives each stretch a second. In one run of the same case it caught up in 5 s, during which its singles still failed. `a_gateway_that_is_far_behind_gives_each_long_stretch_time_to_come` shows it.

These are open, and no fix has been tried:

- **No replica has the tail's start.** A replica that is filled anew begins its log at a peer's checkpoint. Once all have been, a gateway that was away cannot serve that ledger. The log could be filled from the last archived entry.
- **A nearly full gateway refuses all singles after one restart,** with a tail of 4 KB, since each start opens a segment. Tails could use the reserve.
- In all three, `/readyz` passes, so a load balancer does not turn to another gateway.
