# Machines on old disks split a bundle, although a running node knew better

Found by: an independent test of [the first fix](110-old-machines.md), on real processes. It was most of what was left of known issue 2.

**How it showed.** In each case a ledger, the builder group, the archives and the gateways were put back, and the ledger with the bundle's other part ran on.

| case | what happened | cause |
| --- | --- | --- |
| The copies were from before `add-ledger`. | The bundle read as `unknown`, and then as `absent` on one ledger and `included` on the other. | A group asks only the witnesses of its network file, and turned the new ledger's calls away. |
| They were from before the switch to format 10. | The same. | A state that names no archives started on their word at once. |
| The builder group was over 1.5 s late. | The ledger went on without its part, and a forgotten order landed again. | Ledgers hear of each other only through a builder group. |

**The missing principle.** Evidence travelled only if the group that was put back asked for it, and whom it asks is put back too. A mark proves itself, so its holder can offer it, and anyone can take it.

**Fix**, from format 10.

- A witness *reminds* a silent group of its last mark every 200 ms. Its leader does that, or each replica if it has none, and so do gateways. A ledger also reminds a silent builder group's archives.
- A certificate names the revision for which it was issued. A node listens for half a second to a caller of a later revision than its own, takes its reminders, and only then turns it away.
  A revoked node's certificate is of an earlier revision. That matters, since a stolen host has its group's key, and could sign a mark that stops the group.
- A builder group makes marks only of what is archived. So archives that lack one have been put back, and they *warn* every ledger. They also show the mark to that group, and refuse its override.
- While most of a set warn, a ledger neither starts nor answers its gateways, if it has been in doubt since it started or slept. If the witness is newer than their file, a doubt that has ended since they started counts too.
  At first that held for any witness, and in seed 402 a warning stopped a ledger that was in no doubt. In seed 2227 one outlasted the builder group's return by 3 s, so archives now take it back.
  The ledger that knows better therefore keeps its singles, and so does every ledger after a power cut, whatever is down. A lying ledger cannot cause a warning, since it cannot sign a builder group's mark.
- A ledger whose archives have restarted also asks the other sets, which may keep the log of a builder group that is down.
- A state that names no archives waits to be seconded, as one whose archives have restarted does.
- A starting replica took only one mark from each report. The archive's own end hid a further mark that another group had heard.

| option | why not |
| --- | --- |
| A ledger waits for the builder group after each power cut. | That group shares the ledgers' hosts, so other ledgers' dead machines would stop its singles. |
| A starting ledger asks all other ledgers (reasoned). | It would not ask a newer one, and 100 ledgers would open 90,000 connections. |
| Any caller of an unknown group keeps the doubt open (reasoned). | A withdrawn ledger that still runs would hold up all bundles. |
| Archives keep a reminder for good (tried). | A stray disk's mark outlasted the override that gave its history up, and no ledger served again. A witness's next reminder now replaces its last. |

**Cost.** Five small messages a second to each replica and archive of a silent group. A builder group that starts beside restarted archives tells nothing for 1.5 s, so that newer ledgers can speak.
A ledger that merely restarted while the archives were put back waits too, until `admin vouch`. A machine that is left running now keeps a network that was put back from serving.

**Tests.** The stories in `old_machines.rs`, and `a_ledger_that_is_put_back_waits_for_a_builder_group_that_is_20_s_late`, which was an expected failure.
On real processes, `a_ledger_that_is_newer_than_the_copies_of_all_other_machines_stops_their_builder_group` and `a_node_of_a_later_network_file_is_overheard_and_a_revoked_one_is_not`.

## Two smaller ones

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Archives that were restarted by hand, each as soon as the last served, stopped bundles while a ledger was down. | Both others had to report a new incarnation, and one had already ended. | An archive says with which incarnations it has caught up. A group trusts it if it trusts those, by the same rule if need be. | `bundles_wait_for_no_ledger_though_each_archive_is_restarted_…` |
| While a builder group awaited a ledger, commands and `status` blamed the archives. | It counts nothing as archived then. | Its leader names that ledger in a gauge, and so do they. | `a_change_names_the_ledger_that_the_builder_group_awaits_after_a_power_cut` |

An archive that restarts twice before a group's leader has asked it still breaks that chain, and the group then hears every ledger.

## What is left

In each of these, every node that knows better is down or cut off. When one returns, the builder group stops, and the ledgers that went on serve nobody if they are warned.

- **A ledger goes on without its part, and a forgotten order lands again.** In run A, machines are copied, a bundle and an order land, and all but ledger X are put back while X is down. In run B, the power fails at the moment of that copy, nothing has landed, and X stays down.
  Every node that runs has the same bytes and gets the same messages in both. In B the order is new, and promise 5 demands that it land within 2 s. In A it must not. Balances read as they were for the same reason.
  Expected failures: `a_ledger_that_is_put_back_waits_though_all_that_know_better_are_down` and `a_forgotten_order_does_not_land_again_though_all_that_know_better_are_down`.
- **The copies are from before X was added.** In run B there has never been an X, and the whole network is back, so it must end every saved bundle. In run A that denies one, or decides it again.
  Expected failure: `copies_from_before_a_ledger_was_added_deny_nothing_while_it_is_down`.
- **The copies are from before the switch to format 10.** This case is gone, since [a node no longer runs in format 9](../read-three-formats-run-one.md). [An earlier fix](110-doubt-in-format-9.patch) was never applied.
- **A forgotten single that is sent again is refused as expired.** [A second attempt](110-forgotten-single-as-expired.patch) answered *outcome unknown* only if the leader had been in doubt since it started.
  That is so after ordinary restarts too, and in several seeds a healthy ledger's single then had no final answer within 2 s. Its bound on the expiry let some through that it should not have. [A final answer of *in doubt* has since mended it](warnings-that-end-too-soon.md#a-forgotten-single-was-refused-as-expired).

By reading: archives keep reminders only in memory, and a warning lapses after 3 s, [unless the ledger lacks the witness too](warnings-that-end-too-soon.md). So a ledger that has gone on in doubt serves again if most archives stop, or restart while X is down again.
A node whose certificate was issued by 0.2.0 is not heard by one that does not know it.

## A redrawn seed

In seed 47 of `a_group_that_loses_most_of_its_disks_…`, the only replica with a state was elected, and part of that state was damaged. The others waited for it for ever, and named no remedy since they had a leader. They now name it until that leader has committed something.
