# The second check of signatures overloaded an on-sale

**Found by** timing `28c42830` against 0.2.0. [The fix for faulty memory](06-one-replicas-word.md) brought it.

**How it showed.** In six runs of `on-sale`, bundles' p99 was 1.7 to 6.1 s, where 0.2.0 had 1.1 to 1.2 s. Five runs refused singles, up to 145,000. In two, a single took over 2 s: 2,173 and 2,442 ms.

**Cause.** Each payment ledger got far more singles than the budget of 2,000 a second, and still spent that whole budget, on its own thread. That took two or three cores from a machine that had none to spare.
With only the budget set to zero, three runs had a p99 of 1,070 to 1,081 ms, and met every bound. So the other fixes together cost nothing that shows there.

**Fix.** Signatures count against the budget whether or not they are checked again. So a ledger that stays beyond it checks none twice, and begins again a quarter of a second after it is back within it.

With the fix, the quietest run had a p99 of 1,082 ms, and met every bound. [Two on a contended host](../../bench/reports/final/0.3.0.txt) missed, as 0.2.0 did, and again had singles of over 2 s, which is known issue 13.

**Cost.** Such a ledger used to catch some of one replica's errors, and now catches none. Known issue 6 has that case.
Within the budget the check costs what it did: the nodes of `builder-outage`, at 8,000 tx/s, took 5.8 to 6.4 cores, against 4.0 to 4.7 in 0.2.0.

**Test.** `a_ledger_that_stays_beyond_the_budget_checks_nothing_again_until_it_is_back_within_it`.
