# A doubt stops only what it bears on

**The problem.** The defences against old disks took ordinary restarts for rollbacks, and each stopped far more than it doubted. On real processes, 40 of 40 transactions were refused in each of three cases:
[a host that misses a power cut](bugs/831-one-host-misses-a-power-cut.md), [a restart beside a dead host](bugs/833-a-restart-beside-a-dead-host.md), and [a pause while a ledger is down](bugs/832-a-down-ledger-and-a-pause.md).

**The bound.** A defence may be narrowed only where beating it takes a group and its archives on old disks at once, with every witness that knows better out of reach. Otherwise the wait stays, and gets one command.

The options below were reasoned about, and only the chosen ones were built.

## A ledger beside starting archives

| option | verdict |
| --- | --- |
| Two builder replicas that have no floor vouch for it. | No. Both may be behind, so old disks of the ledger alone could lose a single. |
| Two starting archives serve. | No. They would take appends although one may have forgotten a fence. |
| Two starting archives show their disks. | Chosen. The model check finds no new loss without an old archive that runs. With one archive, or with an empty one counted, it does. |

## A crash

| option | verdict |
| --- | --- |
| The host notes the sizes and times of the files when it sees the process end. | No. The files can be swapped before it looks. |
| The node writes to the host through a pipe. | No. A host that is paused would fill the pipe and stall its nodes. |
| The node writes to a file in memory that the host holds. | Chosen. It is the node's standard input, so no option is needed that the last release would refuse. |

A memento lasts until a process has not taken it over. That one may be of an older release, and may have written more.

## Why a reboot needs the operator

Take hosts A, B and C. In one run C dies, and B reboots. In the other, B's disk is copied and A is cut off. B and C then commit more, C dies, and B returns on the copy.
A and B have the same bytes in both runs, and only in the first may they go on. That takes one old disk, which is less than the bound. The model check shows the loss as `Weakness::AnyDiskIsCurrent`.

A rebooted archive beside a dead one is the same, even under a leader that has never stopped. That leader can ship the missing entries. But the old disk may have forgotten a fence that only it and the dead archive had granted, and two generations would then be archived.
So five replicas do not spare the command either.

One design would tell the runs apart: after C has been silent for a while, B promises A that it will commit nothing with C alone. It was not built, since B and C could then not go on if C were only cut off and A died.

## A builder group without a ledger

The silent ledger may know three things that the group has forgotten: how a link with it has ended, that a pending bundle has landed, and that an unknown bundle has.

| option | verdict |
| --- | --- |
| Log the new archives as trusted, as a `vouch` does. | No. The doubt would end for good, and the ledgers would deny again. |
| Log a command after which no bundle of that ledger expires. | No. A snapshot's leader expires bundles before it has noticed anything. |
| Go on only if no bundle of that ledger has failed since the doubt began. | No. Under load some always have. |
| Let the log run, and withhold such failures when they would be told. | Chosen. A status does not name its ledgers, so the leader remembers the ids that it may tell. |
| Tell the followers how far the untrusted archives have come. | No. Any follower answers a gateway's poll, and would tell the failures. |
| Open a link beside one that is held for the silent ledger. | Not tried. It changes rule 4, and the other ledgers would hold that link's keys for good. So the wait stays there. |

**[Links that overlap](rounds-that-do-not-wait.md) do not end that wait.** This was reasoned from the code, and not tried. The group may neither close nor end the link that it holds for the silent ledger, since that ledger may have been told another end.
Links end in order and only three may be unended, so the other bundles would get two more slots, with no receipts, and then wait as before. To go further, links must end out of order. The model shows what that breaks (`end_out_of_order`):
the record log is written and pruned by rising numbers, and receipts and retention go by the oldest unended link. The healthy ledgers' blocks of that slot would also stay unfinalized, and their keys held, until the ledger is back.
So a cure needs a link that is set aside before its end, and a model check of that together with the doubt.

Operators' commands still go by the trusted archives. Otherwise `leave --even-if-down` would end the doubt without anyone's word that no disk is old.

The model check leaves out each part of the rule in turn, and finds a link that is decided again or a false failure each time. With the whole rule it finds only what was meant to be given up: a bundle that no ledger remembers can end otherwise than it was told.
