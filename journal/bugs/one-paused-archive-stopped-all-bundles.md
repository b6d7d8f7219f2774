# One paused archive stopped all bundles

Found by: an independent test of three sites under load, on real processes.

**How it showed.** One site was silent, and one ledger was down. An archive in another site was then paused for 2.5 s, as cloud machines sometimes are. No bundle landed again until the ledger or the site came back.

**Cause.** An archive cannot tell a pause from a snapshot of its memory, so it begins a new incarnation (rule 17). A group trusts a new one once two trusted archives have seen it, and only one was left.
The builder group then had to hear every ledger, to learn that it had not been rolled back together with the archive.

## Options

| option (reasoned) | why not |
| --- | --- |
| Raise the 2 s. | Every snapshot that loses less would pass unnoticed, and a longer pause would still stop everything. |
| The archive keeps its incarnation if a peer that did not pause still answers on the same TLS connection. | This was the first idea, and it is unsound. A connection survives a rollback if nothing crossed it meanwhile. Cut the two apart, let the first archive and the third take a decision, destroy the third, and roll the first back with the group. The peer has run all along, its connection is whole, and it knows nothing. Today that is noticed. |
| The archive keeps its incarnation if a peer has the same log. | The same run defeats it. |
| The leader compares only the wall clocks in the reports that it already gets. | It needs no new message, and would cover restarts too. But machines that go on from snapshots with clocks that are not set, and whose archives are then restarted, are noticed today and would not be. |
| **The leader shows that it was not rolled back itself.** | Chosen. |

The mistake in the second and third is to ask whether the *archive* has gone back. The ledgers are asked something else: whether the *group* has. If it has not, it still has its whole log, and sends the archive whatever that lacks.

## Fix

From format 11. The archive does all that it did: it begins a new incarnation, compares its logs with the others', and grants no fence until it has heard both.
When asked, it also names the earlier incarnations of its process across which its uptime and its wall clock have moved alike. The leader trusts the new one if all of these hold since it last heard a trusted one:

| what the leader checks | the rollback that this rules out |
| --- | --- |
| Neither of its own clocks has leapt. | It is on a snapshot, and its clocks were set. |
| The archive's clock has gained at most 250 ms and two round trips on its own uptime. | It is on a snapshot, and its clocks were not set. It has then lost at least 2 s, which the archive's clock shows. |
| It has led all along, and has never gone a second without hearing a majority. | Its followers have elected another leader, and were then rolled back. |

Otherwise it asks every ledger, as before. The code is `replica/src/consensus/archiving/pauses.rs` and `archive/src/pauses.rs`.

A first draft took the archive's clock from its last report. But a snapshot that is taken in the middle of a turn makes one more report, with the old incarnation and the new time, and that would hide the gain.
So a report counts only once the same incarnation has answered a later question.

## Tests

The stories are in `paused_archives.rs`. `a_link_is_not_decided_again_though_only_one_archive_can_tell_that_it_is_on_a_snapshot` tells the run that defeats the TLS connection, with 18 mixes of clocks and pauses.
It splits a purchase if the comparison of the clocks is taken out, and it fails too without the check of the leader's own lead.
No story fails if only the limit of a second's silence is lifted, since such a leader steps down anyway. The limit stays, so that this rule does not rest on that timer.

On real processes, at 400 transactions a second, with a site silent and a ledger down, one archive was paused for 2.5 s:

| | bundles from 2.5 s after the pause, and those before it |
| --- | --- |
| before, one run | 514 of 629 were refused, and none landed until the site came back 18 s later |
| now, two runs | all 629 landed, the slowest in 1.13 s |

## What is left

- **A pause of a whole machine, while another is down.** If the paused machine also runs the builder's leader, or the follower that its majority needs, bundles still wait for every ledger.
  The machine that ran on sees just what it would if the other two had elected a leader, decided a link, and then one had died and the other been rolled back. `bundles_wait_for_every_ledger_if_the_leader_or_its_majority_was_paused_too` asserts the wait.
- **A change of the builder's leader** during the pause, or just before it. A follower could keep the same evidence, but that was not tried.
- **A clock that leaps with no pause** looks like a snapshot whose clock was set, as before.
- **Machines on snapshots whose clocks are not set** go unnoticed, as before. A later pause of an archive used to bring the doubt about by chance, and no longer does: it is the very same as the pause that is now excused.
