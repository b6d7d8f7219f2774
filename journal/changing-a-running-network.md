# Changing a running network

## One file says how it should be

A change takes minutes and includes a person copying a folder, so it will be interrupted. A script of steps would need a way to resume from
each. Instead a command edits the operator's network file, and one loop (`admin finish`) compares that with what the nodes report and takes
the next step. The same file is the list of who is let in, so removing a node revokes its certificate, with no second list to forget.

## Founding

A marker in the host's folder would be copied to a wiped host again. So the first founding is a flag on the command line. A group that is
added later starts under a `host` that is already running, where there is no command line: the network file names it under `founding` until
all its replicas are ready, and the next revision drops it.

## A new builder group

An id's group must never change, so the new group takes only bundles that expire beyond the longest lifetime plus a notice. That leaves a node that
misses the revision: as leader of an old group it would save the new group's bundles. Carrying the routing table in every group's log was set aside
as a second mechanism for a rare event. At first the command began only if every node answered, and suspended any that then failed.

That did not cover the command being killed while it publishes. On real processes, with the command killed before the builder's hosts had heard and `finish`
run after the notice, bundles that the old group had applied got a new home, where they were unknown (`bugs-found.md`). No order of steps helps while
an expiry is fixed before all have heard of it. So there are now two revisions. The first only announces: builder replicas run on a network that has the
group, and so refuse its share; all others run without it. Nothing has then been done on the strength of the expiry, so it can be put off. The second
confirms, and may come at any time and to any nodes in any order. That needed no change to any role, and made suspending needless, so it is gone.

Nor did it cover a network file restored from a backup. So each second's housekeeping entry now carries the number of builder groups that the leader
knows of, and a replica that knows of fewer stops when it is elected. Logging the revision instead would also stop a replica that has only missed a
change of members, which is harmless and happens during every publication. Handing the lead on instead of stopping would go round for ever if all were stale.

## Restarting in turn

Measured on `tidewell.toml` (50 million accounts, 8,000 tx/s), restarting all 41 nodes during the run. One run each, on a machine at a load average of 60 to 80.

| hand-over | restart took | bundles p99 | bundles max | singles max |
| --- | --- | --- | --- | --- |
| at any moment, nodes in order of number | 39 s | 1,676 ms | 2,194 ms | 1,073 ms |
| in mid-slot, and the leader last | 50 s | 1,083 ms | 1,185 ms | 1,151 ms |

Neither had a gap between blocks of much over a slot, or a violation. The first guess, that a hand-over is too quick to matter, was wrong: some bundles lost a slot.
Both changes were made at once, so their shares are not known.

## A careless operator

A mistyped `add-ledger --kind` was published at once, ledgers are only ever appended, and `restart` and `replace-host` needed every group to be well.
So one typo took two commands from the whole network for good. Ten tests of such mistakes were then written, and all ten failed.

Asking the builders and gateways for their kinds catches the typo. It does not catch a kind that exists and is not the one meant. Options for that (reasoned):

| option | |
| --- | --- |
| let the kind be changed while the ledger is being founded | A builder may by then hold bundles that were checked under the other rules. |
| remove the ledger again | Ids name a ledger by its place, and builders and gateways assume that it stays. |
| tell nobody else of a ledger until it is founded | **Chosen**, as for a builder group. Nothing can rest on it, so it can be withdrawn. The price is one new ledger at a time. |

`replace-host` had refused whenever any group lacked a majority. That refusal also stops an operator who names a live host instead of the dead one, so it stays for
groups that serve. A group that does not serve cannot change its members, and revoking a replica might throw its last good copy away. Its replica moves under its old number.

The other mistakes found, each on real processes unless marked:

- Two commands at once each saved its own idea of the file. They now take turns, and read the folder afresh for each.
- An edit by hand with no new revision was answered with "Done". One that nodes refuse was still written into the hosts' folders (by reading).
- An old copy of the operator's folder could give a second meaning to a revision that the nodes already had.
- A name that no certificate can hold, such as `shop-`, was saved before its certificate failed, and so would have failed every later command (by reading).
- `lead` kept handing over to a dead replica, and `reload` stopped at the first node that was down (by reading).
- A host that was replaced while it ran was never told, since only members were sent the new file. Its revoked nodes ran on.
- When `add-builder-group` ran out of patience, the old groups went on to refuse the new group's share. It is now put off for as long as nobody waits for it.

Requiring each ledger to be named after its kind would have been the simplest rule for names. It would forbid a second currency that is *not* in the family `payments`.

Moving a replica under its old number later forked a ledger, and the count of builder groups in the log became the whole file: see
[configuration in the log](configuration-in-the-log.md).
