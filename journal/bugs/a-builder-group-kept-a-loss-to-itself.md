# Lost singles read as unknown, although a builder group knew better

**Found by** an independent test of recoveries, on real processes. It was part of known issue 1.

**How it showed.** A ledger told singles while its archives were out of reach. It and the gateways then restarted on older copies. The archives vouched for it, and those singles read as `unknown`.

**Cause.** An unprotected ledger sends its marks to the builder groups twice a second. Those showed them only to an override, and not to a replica that starts.

**Fix.** From format 10 they show such a mark to a starting replica too, if it is beyond their archived mark and of the same generation. The ledger stops, and after its override the singles read as `in_doubt`.
A ledger on old disks therefore no longer forks while its gateways are merely down, and its override gets the singles back from their tails.

**Cost.** Such a ledger needs an override even if the entries that it lost held no single.

**Test.** `a_single_that_old_copies_have_lost_is_in_doubt_if_a_builder_group_has_heard_its_mark`.
Three scenes of the stories and one of the independent check need that fork. They now restart the builder groups first, and assert what they did before.

## After a restart of the builder group

**How it showed.** A builder group kept these marks only in memory. If it had restarted too, as in a power cut, the lost singles read as `unknown` again.

**Fix.** From format 11 its leader logs each ledger's last unprotected mark, among the marks that it logs once a second. It drops one when an archived mark of the same lead covers it.
A replica shows the logged mark just as it does the one in its memory, to a starting replica and to an override.

| option (reasoned) | why not |
| --- | --- |
| Log each mark as it comes. | It narrows the window from 1.5 s to 0.5 s, for 200 entries a second with 100 ledgers, just when the builder group's own archives are likely to be down. |
| Log it as the archived marks are, before each command. | A restore keeps whatever those entries have heard, and could then never give up an unprotected tail. |
| Keep the furthest mark for good. | One that a thief had signed would hide all true ones. The log takes the furthest that the present leader's process has heard. |

**Cost.** While a ledger is unprotected, the builder group logs its marks every second even if nothing else has changed.

**Tests.** `a_single_that_old_copies_have_lost_is_in_doubt_though_the_builder_group_has_restarted` failed before the fix, in all three of its cases. `a_logged_mark_stops_no_ledger_that_restarts_on_its_own_disks` guards against a needless stop.
The four scenes that need a fork could no longer get it by a restart. They now keep the marks from the builder groups, and assert what they did before.

## A ledger may choose to wait

The rest is the price of promise 5, and [making all singles wait](109-lost-single.md) was rejected for that. But the owner of a ledger may fear a lost single more than an outage.
With `waits_for_archives` in its policy, a ledger never runs out of patience. Like a builder group, it refuses new transactions once the archives are a second behind.

| where the choice could be (reasoned) | verdict |
| --- | --- |
| In the network file. | All replicas would agree. But it is the operator's file and not the ledger owner's, and ending the wait in an outage would take a revision. |
| In the policy (chosen). | It needs no new format, and `admin reload` changes it. Every replica must have it. |

While the archives answer within 100 ms it costs nothing, since every ledger waits that long.
Tests: `a_ledger_that_waits_for_its_archives_tells_nothing_that_old_copies_can_lose`, and `…_goes_on_when_they_return_or_its_owner_stops_waiting`. On real processes, `…_acknowledges_no_single_without_them`.

## What is left

If the ledger does not wait, and no builder group got the mark, or it restarted before logging it, every node sees what it would if the ledger and the gateways had died when the copies were made. `unknown` is right in that run.
Expected failure: `a_single_that_old_copies_have_lost_is_not_unknown_though_nobody_else_has_heard_its_mark`.
