# Ledgers of other parties

## The problem

The protocol never needed ledgers to trust each other with keys, but the tools did. One folder made every key, one authority certified every node, and the operator could override any group.
A company that joined had to hand its ledger over.

## The design

The operator still writes the one network file, so there is still one order of revisions. For an owned ledger, that file holds the owner's newest signed **charter**, and is valid only if it agrees with it.
The check needs nothing but the file and the one before it, so it is the same on every replica and in every replay.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does the file hold? | The newest charter of each owner. It repeats all keys so far, and has a number. | A chain of charters: it grows, and proves nothing that the newest does not. |
| Who carries a change out? | The operator's `finish`, as for its own groups. The owner's replicas let it add or remove just the members that the charter names. | A second driver in the owner's command: the two would have to agree on every step, and only the operator can revise the file. |
| How does the owner hear back? | From its own replicas, whose logs carry the file. By hand only while none runs. | A port on which owners talk to the operator: a new service, for a few files a year. |
| How are certificates kept apart? | The handshake takes any party's authority. Then the certificate is checked again, against the party of the name in it. | Name constraints in the authorities: the operator's has none today, and each party would write its own. |
| Who overrides? | The owner prepares the recovery and accepts any loss. The operator confirms it, as the last step. | The owner alone: only the operator knows that the replica has the newest file, and so has fenced every archive and gateway. |
| Who restores? | The operator's restore leaves the ledger without members, and writes its log and state to a folder. The owner checks that against its keys, and lays out new replicas. | The operator lays them out, and the owner signs: the disks would then be the operator's word. |
| What keeps old replicas out of a restored network? | A restore draws a new authority, and the file names the operator's first one, which may never change. Each charter names it too, so one from before a restore is no consent. | A count of restores: two restores of one backup would have the same. |
| Whose money is accepted? | A family of names belongs to one party, and an owner's policy lists its `partners`. | Sellers name ledgers only: existing events accept families. |

An owner's word must not stop the operator's tools. So its replicas' revisions and clocks are not evidence that the operator's folder is stale, and a command waits for an owned ledger only if it concerns that ledger, or a key.
An owned ledger uses no history store, since the store's credentials are the operator's secret.

## How it was checked

`operations/owners.rs` follows the manual on real processes, with a directory for each party. An owner joins under load, replaces a replica, changes its key, loses every disk, consents to a restore, and leaves.
Its commands are killed once they have signed. At the end, each directory is searched for every private key in the other.
A second test makes each forbidden request, and offers altered, stale and foreign charters, both to the command and sealed into files for a node of each party. `tls.rs` tries each party's authority on the other's names.

## What is open

- The simulator has no certificates or folders, so no seed draws an owner. The steps that a charter starts are those that seeds draw for the operator's groups.
- An owner cannot change its root key or authority, and has no archives or history store of its own.
- A lying builder group can still split a bundle. That needs ledgers to compare certificates, or a builder group that several parties run.
- An operator can ignore a charter, and so keep a stolen replica or key in service. The owner can then only stop its replicas.
