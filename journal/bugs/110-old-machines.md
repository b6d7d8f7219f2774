# Machines on old disks split a bundle, or denied one

Found by: an independent check of clients' records, on real processes. It was known issue 2.

**How it showed.** Three hosts of six were put back by a few seconds. They had the ticketing ledger, the builder group, the archives and the gateways. The payments ledger ran on.
It stopped the builder group, but the ticketing ledger went on from its old disks. A bundle that had a receipt was then included on one ledger, and `absent` on the other.
In the simulator, with the ledger that knew better down, the builder group also voided a link that it had committed.

**Cause.** Two archives vouched for a group whatever had happened to themselves, and a witness that stayed silent for half a second counted as having nothing to say.

**Fix.** Rule 17, from format 10. Each group logs the incarnations of the archives that it trusts. An archive that still has such an incarnation has run ever since, so it has forgotten nothing, however old that log is.
A new incarnation is logged once a trusted majority has seen it start, so archives that restart in turn cost nothing. Otherwise the leader asks every witness group, with no time limit. Until all have answered:

- A builder group counts nothing as archived. By rule 13 it then tells no decision, failure, cancellation or status, and does not time out the link that it found.
- A ledger goes on with its singles, but answers `unavailable` in place of `unknown`, `never` and `absent`. A builder group answers it only once its own doubt is over, so each ledger hears of all the others.

A ledger that restarts goes on by the word of restarted archives once most replicas of a builder group have *seconded* them for half a second, or none has objected for 1.5 s. A replica objects if it has been shown a mark beyond its own log and every archive's.
A witness's oath must likewise be repeated at the end of the hearing.

The hearing of 500 ms ended just as the fifth round of answers came, so chance decided which replicas went on with that round. A first election then failed now and then, which cost 200 ms.
Two stories showed that once the new entries had redrawn them. It now ends 10 ms later. Ending it 10 ms sooner also worked, but began every network a round earlier, and five stories then had other leaders than they need.

| option (reasoned) | why not |
| --- | --- |
| An archive says whether it has heard a leader since it started. | A leader on old disks, or on a snapshot, ships to it at once. After that the archive would vouch. |
| A builder group takes no floor until it has heard every ledger. | A snapshot of memory restarts nothing, and so already has its floor. |
| Restarted archives never vouch for a ledger. | After a power cut, one dead host with a replica of the builder group would stop every ledger's singles. |
| Only have gateways keep their newest marks on disk. | Their disks are put back with the same machines, and would lack the last moments. |

**Tried, and changed.** A builder group's override at first waited for every ledger too, so it hung if a ledger also needed one. It now ends, and the group then waits as any other does.
The last report of a dead archive at first kept a trusted majority alive for ever, so that a second archive's restart was never accepted.
A ledger in doubt at first refused nothing as expired. Four seeds then failed, since an expired single had no final answer within 2 s.

**Cost.** After two archives restart together, or their clocks leap, one absent ledger holds up all bundles and all denials. That lasts until it returns, or the operator runs `admin vouch` for the builder group. `status` says so.
A log gains an entry for each restart of an archive.

**Tests.** The stories in `restarted_archives.rs`, and in `struck_archives.rs` `nor_is_it_decided_again_on_snapshots_or_by_later_leaders`.
Both expected failures pass unchanged: `a_link_is_not_decided_again_though_nothing_that_can_be_heard_knows_its_decision` and `a_ledger_on_snapshots_calls_no_payment_unknown_though_all_archives_are_put_back_too`.
The stories of what follows a second decision now bring it about by an operator's false `vouch`, or they would no longer have one.

## Marks on the gateways' disks

A ledger was put back with all archives, and only the gateways had heard of its last single. Restarting those was enough to lose it unnoticed, although their disks were intact.
From format 10 a gateway writes its marks to the file `marks` once a second, and shows them after a restart. It does not vouch by them. That costs two fsyncs a second, for which no answer waits.
`a_payment_is_not_called_unknown_though_every_copy_of_it_is_gone` now passes.

Many stories restart the gateways so that they forget. So `Story::kill` takes that file away, and each keeps its scene. The seeds leave the file.

## The seeds that failed

The new entries redrew every seed. These failed in one draw or another, and kept the fix out at first.

| seed | cause | what was done |
| --- | --- | --- |
| 100 | Each new leader had spare cuts of its own. | [Fixed](40-blocks-and-clock-steps.md#too-fast-while-the-lead-keeps-moving). |
| 3 of `restores_split_no_bundle_…` | The fix's own cost. All archives restarted, one from an empty disk, while a ledger had no leader for 7 s. A bundle on two others took over 3 s. | The check was right, and is now kinder: the fix pays with this wait. Its 3 s begin again while most archives have restarted or are new, and the builder's leader names a ledger that it awaits, and that ledger is not healthy by the monitor's own count (`awaits_an_ill_ledger`). |
| 25 of the same | Two archives stopped just as an override had taken their log. Until they have the new generation, the ledger hands out no tail, and so tells no single. That came with [the tails](109-lost-single.md). | The monitor excused it at first. [It is fixed](99-a-generation-that-no-archive-has.md), and the excuse is gone. |
| `failing_leaders_leave_slack_…` | 8 singles took over 1,500 ms, as in known issue 38. | Nothing. It passed in the next draw, which shows no fix. |

## What an independent test of the fix found

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a power cut, no single landed while the builder group was down. 0.2.0 served them. | Most of a builder group had to second the archives, and an objection was just silence. | An objection is now a message, which stands until its sender takes it back. With none, the ledger goes on in doubt after 1.5 s. So does one that really was put back, if the builder group is later than that. | `after_a_power_cut_singles_go_on_without_the_builder_group` |
| `admin restart` of the archives stopped all bundles while a ledger was down. | It took the next archive before the groups had logged the last one's new incarnation, to which both others must attest. | It waits for each leader's gauge `archives_untrusted_ms`. So does the replacement of an archive. | `restart_takes_no_second_archive_until_the_leaders_trust_the_first` |
| A ledger in doubt gave null for a forgotten reference, and *not found* for a forgotten receipt. | Only statuses and parts were withheld. | They read as in doubt, and as unavailable. | `a_ledger_that_is_put_back_denies_no_reference_and_no_receipt` |

## What is left

- **Every trace is gone.** In one run a single was told, and then each disk that knew of it was put back. In the other it was never sent, and the power was cut when those copies were made. Every node has the same bytes in both, and `unknown` is right only in the second.
  Expected failure: `a_payment_is_not_called_unknown_though_every_trace_of_it_is_gone`. The same happens to what a gateway told in the last second before it died. That is not impossible to mend, but each answer would have to wait for the gateway's disk.
- **Every group is put back.** Nothing that runs knows better. A replica that is down might, but waiting for it would stop all ledgers for one dead host.
- **All that knows better is down.** [A second fix](110-running-nodes-that-knew-better.md) mended the cases in which something that runs knows better, and has the arguments for the rest.
- **The archives go on from snapshots of their memory, with clocks that are not set.** They keep their incarnations, and no process can tell that anything has happened.
- **A ledger on such a snapshot hears no archive, no builder group and no gateway that remembers.** It has seen no restart, so it still says `unknown`.
- A network that is still in format 9 behaves as before.
