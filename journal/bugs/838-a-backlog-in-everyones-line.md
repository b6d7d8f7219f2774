# A returning ledger's backlog got other ledgers' bundles refused

**Found by** an independent test at the limits. A shop sent 2,000 bundles a second for two ticketing ledgers. One was down for 30 s, and its policy takes 1,500 parts in a block.
For 13 s after its return, thousands of bundles for the healthy ledgers were refused as overloaded, with processors idle.

## Causes and fixes

A backlog was counted where it happened to be, and not by whom it waited for.

| cause | fix | test |
| --- | --- | --- |
| A bundle was left out of the builder's whole line only while it was parked. Each slot released the backlog into the next draft, just as admission looked whether the line stood. | A bundle that a ledger has kept waiting counts in that ledger's line alone, until it ends or waits for other bundles instead (`overload/delayed.rs`). | `a_backlog_that_its_ledger_puts_off_gets_no_bundle_for_other_ledgers_refused` |
| After a long outage the backlog is sent to its healthy ledgers again. While it queued for the payments ledger, that counted as behind, although new bundles have lanes of their own. | Only what was new when it was queued counts against the ledger that it queues for. | `a_backlog_on_its_way_to_a_healthy_ledger_gets_no_new_bundle_for_that_refused` |

With overlapping rounds, four more tests in `backlogs.rs` send a slow ledger 4,000 bundles a second. Its votes or reads are slow, or never in time, or it is far. No other ledger's bundle is refused, and its own do not pile up.

## Measured

The first script on six cores of a busy machine, once each.

| | healthy ledgers' bundles refused | when, after the return |
| --- | --- | --- |
| before | 3,368 | 2 to 15 s |
| the first fix alone | 1,015 | 2 to 3 s |
| both | 0 | |

**A wrong turn.** The first version kept the count on the ledger whatever the bundle waited for later. Then bundles that hold each other up closed their ledger to the rest, which two older tests caught.

**Not done.** The shop still counts as a busy sender while its backlog is pending. That matters only when the builder is really overloaded.
The returning ledger's own new bundles are refused while its backlog would take over two slots, as before.
