# The shipped alarms and the dashboard misled

**Found by** independent tests of a ticket shop's work, and of what the product reports.

| how it showed | cause | fix |
| --- | --- | --- |
| A ledger vetoed 60 checkouts a second for five minutes. `BundlesWaitForALedger` ended after two, while 14,400 expired. | The rule needed a backlog that grows, and expiry levels it off. | It also fires for a backlog that stays above 100 while over one transaction a second expires. |
| `GatewaysHearNoLeader` paged when Prometheus first started. | Its `absent` half was evaluated twice before the first scrape. | That half is the alarm `NoGatewayRuns`, which waits for 30 s. |
| A dead node was in no panel. | The panel asked for a metric of the node itself. | It also asks for `up`. |

To drop the test of growth would page on a busy, healthy network, whose backlog is never small.

**Cost.** The loss of all gateways pages 25 s later. Expiries are not counted by ledger, so while one ledger is in trouble, the alarm can also name a busy one.

**Tests.** Two cases in `deploy/alerts.test.yml`, which `promtool` runs. The panel has no test.

## Waits for a silent home went uncounted

While the builder group was frozen for 5 s, 40 checkouts took 2.1 to 4.2 s. `slow_total` did not move, and `bundle_wait_ms` had a mean of 61 ms. It is the same with frozen archives, and for singles on a frozen ledger.
A gateway fails a send about 0.4 s after its home fell silent, and forgot it, so it timed only the attempt that succeeded.

It now keeps the first arrival of up to 65,536 such ids, for 30 to 60 s after their last attempt. A wait still begins anew at a gateway that the client had not tried, and a refusal for overload does not begin one.

**Tests.** `a_wait_counts_from_the_first_send_that_found_its_home_silent`, and "a checkout's wait for its builder group is counted" in `e2e/edge/slowness.test.mjs`.
