# Acknowledged singles took over 2 s under overload

Found by: runs of `overload.toml`. A review of the documents traced it, and an independent check of the promises met it too, on real processes.

**This is better, and not cured.** `scenarios/overload.toml` now has `"singles.max_ms" = 2000`, and misses it.

**How it showed.** In that scenario the longest single took 2.3 to 3.3 s. Late ones had waited up to 2 s for their signature check.

**Causes, and fixes.**

- Admission was only a forecast, and the leader saved whatever came back from its checks. Now a gateway tells it, for each single, how soon its cut must come, less what it has waited
  since the door. The leader refuses what would miss that, before the check and again after it. No clocks are compared. The test is `a_single_whose_check_is_starved_is_refused_or_final_within_2_s`.
- Heavy checking ran in spare time (`SCHED_IDLE`), where a job that has begun can be kept from running for seconds. It now runs at low priority, like the rest.
- By reading, a leader that was busy across the start of a slot could cut ahead of singles that it had already taken, which cost them a slot. It now logs them first.

That last change is tested by `a_single_that_was_taken_just_before_a_cut_is_in_that_cut`, and the wait at the door by `a_single_has_as_much_less_time_as_it_has_waited_for_the_gateways_thread`.
Each fails without its change. The second is handed the wait, so the one line that measures it in real time has no test.

**An independent attempt to break it** looked for a refusal of what is logged all the same, and found none (`a_single_whose_check_outlasts_its_cut_is_refused_unless_it_is_saved_already`).
As in any overload, a repeat of a saved single can be refused before its check. That speaks of the one attempt, and a gateway that has itself repeated the call says *outcome unknown*.

**Rerun**, with `superbuilder run scenarios/overload.toml` on a quiet 32-core EPYC. Only the second row and the last were run in turn.

| | longest single, ms | its p99.9 | singles applied, millions | longest bundle, s |
| --- | --- | --- | --- | --- |
| before | 3,280; 2,687; 2,770; 2,835 | 2,425; 2,153; 2,280; 2,426 | 1.23; 1.46; 1.45; 1.52 | 5.6; 3.9; 3.0; 3.2 |
| **now** | 2,325; 2,396; 2,106 | 1,829; 1,889; 1,862 | 1.59; 1.55; 1.56 | 3.6; 2.8; 3.6 |
| tried: only bundles are checked in spare time | 9,948; 2,295 | 9,775; 1,795 | 1.35; 1.89 | 11.9; 3.6 |
| tried: that, with 300 ms less allowed | 2,667 | 2,023 | 1.50 | 3.6 |
| tried: both queues in spare time | 3,980; 2,098; 2,732 | 3,333; 1,850; 1,899 | 1.22; 1.65; 1.69 | 7.7; 3.2; 3.6 |

So that refusing everything cannot pass, the scenario also demands 1.31 million applied singles, nine tenths of the first row's median. The three runs of the second row were above that;
the scenario has not been run since the bound was added. A smaller machine will miss it.

In the run of 9.9 s the driver was itself 5 s late, and printed a line for each late single, which may have fed that.

**Cost.** A call to save carries one more number for each single, which changed the wire. A single may be refused after its signature was checked. In the overload, bundles are acknowledged later
(p99 2.0 to 2.5 s, against 1.3 to 1.8), and the driver retries about twice as often. Spare time was brought in for [the slot under load](../the-slot-under-load.md), so `on-sale.toml` may be slower; that was not timed here.

**Left.** The scenario counts from when a single was due, and no node sees the driver's own lateness (105 to 129 ms in these runs), the wait in sockets, or an earlier attempt at another gateway.
The last has an expected failure: `a_single_that_is_sent_to_a_second_gateway_is_refused_or_final_within_2_s`. Closing it needs a client that says how long it has been trying.

**Which singles are late.** Six more runs, of `81a320e` and of the same with [one fix for bundles](36-refused-after-an-outage.md#a-new-leaders-first-second), logged the attempts of each single that took over 2 s. The longest took 2.5 to 3.9 s.
In four runs nearly all of them had been sent again, to another gateway, after half a second without an answer: the case of the expected failure. In a fifth, one ledger's block was also 0.6 s late. In the sixth the driver itself was up to 0.7 s late,
and only 1,137,223 singles were applied. The other five were above the bound of 1,310,000.
