# Tests that failed on a starved machine

Six tests of real networks once failed together with *not saved*, at a load average of about 250 on 32 cores. We guessed that signature checks, which run at
`nice` 10, had starved. `slow-ledger` and `builder-outage` had also failed on a busy machine, and were only run again on a quiet one.

## The six tests (measured)

*Not saved* comes from the traffic of the operations tests (`app/cli/tests/operations/load.rs`). One thread signs and sends 200 transactions a second, and each lives for 10 s.
So a transaction that is held up for 10 s fails the test; the client's patience of 30 s need not run out.

We ran `a_ledger_is_added` (a development build) beside busy loops that were confined to one, two or four cores with `taskset`. The loops were in the test's own session, because with
autogroup scheduling a `nice` value counts only within a session. Waits for a processor are from `/proc/*/task/*/schedstat`.
Other work kept the machine's remaining cores busy to a varying degree, and each entry is one run, so the thresholds are rough.

| what shares the cores with the loops | loops a core | checks at `nice` 10 | checks at normal priority | normal priority once starved |
| --- | --- | --- | --- | --- |
| the test and the nodes | 8 | passed | | |
| | 24 | **failed**, passed, **failed** with 8 checking threads, passed without hedged checks | **failed**, **failed** | passed |
| only the test's thread | 12 | passed | | |
| | 24 | passed | | |
| | 40 | **failed** | **failed** | |
| only the nodes | 24 | passed | passed | passed |
| | 48, with 8 checking threads | **failed** | passed | **failed** |

Every failure was *not saved*.

- **The test's own thread is enough to cause it.** It needs 5 to 10% of a core. With a fortieth of one it was always waiting to run, and its transactions expired although the nodes had other cores and no leader changed.
- **Low priority makes it worse, and is not needed for it.** At 24 loops a core a checking thread waited 160 to 340 ms for each turn on a processor, against 10 to 40 ms at normal priority.
  At 48 it waited about a second. But with the test and the nodes together, as they were, both runs at normal priority failed too.

## The choice

We changed nothing. The last column is a trial in which light checking moved to normal priority for 64 s after a job had starved. It cut the wait for a processor to about a tenth,
but it failed where plain normal priority passed, and it adds a third pool. Normal priority for all checks would cost the slot its lead over intake ([the slot under load](../the-slot-under-load.md)).
`scripts/test` already runs these tests apart from the simulator.

**Still open:** which of the two causes struck on the day. A load of 250 on 32 cores is 8 threads a core, and here it took 24. The host may have been taking processor time away as well, and many networks ran at once.

## The two scenarios (read from their [reports](reports/hostile), and not reproduced)

| means, ms | `slow-ledger`, failed | quiet | `builder-outage`, failed | quiet |
| --- | --- | --- | --- | --- |
| a ledger's fsync | 10.6 | 0.8 | 10.6 | 0.8 |
| from the slot's start to the cut | 36 | 10 | 34 | 10 |
| to the builder's open link | 138 | 15 | 167 | 15 |

`slow-ledger` missed one bound: healthy bundles' p99 was 1,504 ms against 1,300. Every step of its slots was slow, on threads of normal priority, with a disk 13 times slower. That accounts for it without starved checks.

`builder-outage` had gaps of up to 1,546 ms between blocks, and **refused 7,253 singles of healthy ledgers**. The refusals that the outage of bundles does not account for fall in the five seconds after the builder came back.
Reasoned: the bundles that had piled up are then staged all at once, and a ledger checks staged bundles in the same queue as singles, whose delay makes it shed singles. A quiet machine gets through that queue in time.
[That has since been fixed](../bugs/36-refused-after-an-outage.md).
