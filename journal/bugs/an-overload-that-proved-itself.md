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

## A window that shrank with every answer

That fix left a second way for an overload to keep itself going. In `nation` at 125,000 tx/s, the busiest ledger's host lost half of its time for two seconds. Gateways then refused 13,000 to 36,000 singles a second for ten seconds.
The lead moved meanwhile, which was first blamed, but the refusals had begun two seconds earlier. The new leader refused next to nothing, its thread was 40% busy, and it later carried the whole load on a host that was robbed just as much.

In an overload, the window held what the leader answers in its *best* round trip and 75 ms. Most answers take far longer than the best, whatever the load, since they wait for a round's write. If they take over 75 ms longer, each window is smaller than the last.
The queue before it then never empties, so no lull is seen either.

**The fix.** A gateway keeps the mean time of answers while nothing queues, and an overload's window goes by that (`usual.rs`). It is never larger than outside an overload.

On the test bench, a leader can save 13,000 a second and gets 8,000. Its best answer took 60 ms, the others take 150, and it stalls once for 1.2 s.

| refused in each second from the stall on | 1 | 2 | 3 | 4 | 5 | 6 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 6,647 | 2,562 | 2,634 | 4,127 | 4,893 | 5,452 | 6,780 |
| after | 6,647 | 2,336 | 0 | 0 | 0 | 0 | 0 |

**Three benches first failed to show it.** They had stalls of a third of the time, answers that all left at once, or a leader with far more room. Each answers in bursts, which the window takes for a high rate.

**Set aside, by reasoning:** the spread of the *recent* answers, as CoDel has it. While the window itself rises or falls, that is taken for spread too, and it would swing.

## Refused just as the leader came back

`hot-ledger` once refused 381 singles with no thread half busy. In `cloud`, one gateway refused 4,655 in the second after the loss of a zone, when it had got another's clients. Neither run says which queue it was, so the cause is from the bench.

A queue that had stood for 400 ms was judged by the leader's rate of the last second. If a stall had made the queue, that rate was only what the leader had been *offered* before, and the stall had lowered it further.
**Now the 400 ms count from the leader's first answer with that queue before it.** A forecast of over 4 s is a flood's, and counts as it did. What has really waited for 700 ms is refused as before, since a single must keep time for its cut.

| refused, by a leader with room | before | by the best rate of the last second | **from the first answer** | both |
| --- | --- | --- | --- | --- |
| 12,000 a second, and one stall of 600 ms | 5,338 | 0 | 0 | 0 |
| the same with 700 ms | 6,327 | 405 | 0 | 0 |
| the load triples in a stall of 450 ms, and a third of the time is then taken in bursts of 50 ms: mean of six | 668 | 668 | 0 | 0 |
| the same with bursts of 100 ms | 2,473 | 2,065 | 0 | 0 |

So [the best rate](an-overload-that-proved-itself.patch), a patch on `4842ab4f`, was dropped. The driver was left as it is: it goes on to the next gateway in its list, as the SDK does, and the gateways that got twice the load were 40% busy.

## What is left

- Answers that become over 75 ms slower than usual *during* an overload still shrink the window, until only 128 are under way and the round trip is measured anew. [That floor is now 256](../refusing-unread.md).
- A stall of over 700 ms still gets singles refused, though most could have made their cut.
- With the last two fixes `hot-ledger` refused nothing, in one run. They came after the run of `nation` above. On three cores, [a storm of retries](../admit-by-the-achieved-rate.md#a-storm-of-retries) can come with or without them.
