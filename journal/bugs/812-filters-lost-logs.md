# Filters lost and repeated logs

**Found by** an independent test of Ethereum's methods.

**How it showed.**

- With no fault, a viem watcher on two contracts heard 1 of 18,001 transfers. Its poll's answer had over 10 MiB, so viem dropped it and asked again, and the cursor had moved.
- Of two ethers listeners on busy contracts, one heard 2,000 logs of 80,000. Its poll lost the race for the 4 MiB of their batch, had more to fetch next time, and lost again.
- A viem watcher that had been quiet for longer than the retention never heard anything after a restart of all hosts. The cursor was lost, and viem went back to its last log, which was pruned.
- Polls that overlapped at two gateways told every log twice.

**Cause.** The cursor had no owner. It was in the memory of the leader and of each gateway, and moved by a whole search, however long that was.

**Fix.**

- A response that tells of logs has at most 9 MiB. The polls of a batch share that: each gets an equal part, and what idle ones leave. A cursor can stand inside a block, so one long block takes several polls.
- From format 12 a poll moves its cursor through the ledger's log, and only from where it found it. Its token lets the gateway repeat the question.
  Each move counts as 100 µs of the leader's budget for queries, which bounds them to 2,500 a second. The ledger keeps at most 65,536 cursors, in its checkpoint's head.
- A restore takes the cursors back with the log, so it marks each as replaced, and its filter fails for good. An independent test of the operator's tools had found that a filter
  from before the backup went on, and its client kept payments that were lost.
- A gateway lets one poll of a filter ask at a time. With its own cursor moved first, a poll that the ledger refused would skip logs. With it moved afterwards, a later poll could overtake.

| other ways, only reasoned | why not |
| --- | --- |
| Keep all of viem off filters. | Its request for several contracts is the very one that the manual tells other programs to send. For no contract, it is ethers' own. |
| Keep cursors on each gateway's disk. | Behind a proxy, a restart would repeat the other gateway's last poll, which viem does not repeat today. Overlapping polls would stay wrong. |
| Give each poll of a batch a fixed share. | One busy listener beside a hundred idle ones would get 90 KB in 4 s. |

**Cost.** A poll that finds a new block costs one small log entry, and waits for its commit. The first fix [had rejected that](ethers-hears-events-twice.md#the-first-attempt), since strangers could have it written. So can they their transactions.
A stock library polls every 4 s, so it falls behind above about 3,500 transfers a second, and loses none.

**An independent test of this fix** found three more cases.

- A filter that was installed after the backup, with an earlier `fromBlock`, outlived the restore. A ledger that has gone back now takes every filter that it does not know for replaced. Format 11 has no place to keep that.
- A gateway of 0.4.0 took a cursor inside a block for a replaced one. A poll is now cut between blocks, unless its first block alone is too long. So until every gateway is upgraded, such a block can still end a filter with a false word of a restore.
- A poll that two others had overtaken repeated its logs. The ledger kept only the last move, and could not tell that poll from a repeated question whose move came first.
  It now also keeps the tokens of the last 32,768 to 65,536 moves of all filters, which is 13 s at the highest rate, in 512 KiB (`a_poll_that_two_others_have_overtaken_tells_nothing`). A few moves for each filter would only have taken more overtakers.

No test has a poll that is refused for the gateway's room any more.

**What is left.** An answer that is lost on its way still loses its logs (known issue 144a), since a poll does not say how far its client has got.

**Tests.** `stories/filters.rs`, the tests of `rpc/polls.rs`, and `e2e/eth/listeners.mjs`. Two tests there asserted the old faults, and now assert the opposite: that a restart of everything repeats nothing, and that no poll of an overfull batch fails.
