# An overload that proved itself

**How it showed.** In [ten minutes of `cloud`](../runs/cloud.md), a host that had lost over a third of its processors overloaded the busiest ledgers for ten seconds. The zone with that host was then lost, and the load was well within what the others could do.
Yet two gateways went on refusing 300 to 1,500 singles a second for another 15 s, all by the rule of delay.

**The cause.** In an overload a single may queue for 100 ms, behind a window of 75 ms. An EVM ledger's cut takes 140 ms at that rate, and twice as long on a robbed host. So what came during each cut was refused, and the refusals counted as proof of an overload.
That it was this ledger is inferred, since the gateways count refusals by rule and not by ledger.

On the gateway's test bench, a leader can save 8,000 a second and pauses for 300 ms in each. It gets 20,000 for 3 s, and then 2,000.

| refused in second | 3 | 4 | 5 | 6 | 11 |
| --- | --- | --- | --- | --- | --- |
| before | 620 | 0 | 155 | 175 | 181 |

It never ended. Now none is refused from second 6 on, also with pauses of 400 and 500 ms.

**The fix.** A leader that is overloaded always has a queue before it. So once nothing has waited for a ledger during a third of a second in one, and the ledger has refused nothing itself, the overload is over (`lull.rs`).

**What failed.** The same rule for builder groups broke two tests of leaders that fall silent in an overload: 7,450 and 13,450 bundles waited too long. After a pause a builder's whole queue can fit into its window, so an empty queue shows nothing there.

## What is left

- An overload still serves [only 73 to 81% of the capacity](../admit-by-the-achieved-rate.md) in the worse runs. That was not measured again.
- One suspect, from reading only: the window holds what the leader answers in its *best* round trip and 75 ms. On a host whose answers are usually over 75 ms slower than their best, each window is then smaller than the last, while the leader has time to spare.
  A round trip that follows the recent answers would grow with the window's own queue, unless the window is drained now and then, as BBR does.
