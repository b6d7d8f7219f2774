# Operations, in full

This is the fine print of [deploying](../../docs/operating/deploy.md) and [changing](../../docs/operating/change.md) a network, as it stood when the manual was shortened. Where the two differ, the manual is right.

## Placing archives

`init` places one set of three, one to a host and in as many sites as there are. With fewer than three hosts it places a single archive, as `up` does.
Each archive needs as much disk as one replica of all its groups together, and `status` says how many days its volume has left at the last day's rate.

- Give archives machines of their own if you can, with `runs = ["archive"]`. Otherwise give each its own volume, with `data` in its config.
- For more capacity, or for several regions, raise `archive_sets`. Put a set in a region with `[placement]`. Each group goes to the set with most archives in its sites, and of those to the one with fewest groups, unless `archived_by` names its set. It stays there for good.

## Addresses and names

A host's `address` is an IPv4 or IPv6 address, or a name. A host with a name listens on all interfaces of both families, unless it has `listen`.
Nodes try every address of a name, and keep the last good answer, so a slow or dead name server delays only a node's start.
`status` names a running node that another has failed to reach for 3 s, with the cause, and the metric `peers_out_of_reach` counts them.

Only the `issuer` can hand over to another, so `init` refuses the example's placeholder. Here and in every command and file, an address in mixed case must match its EIP-55 checksum.

A signature is good on every network of the name that it signs, so a staging network must not have the live one's name. If the description gives none, `init` draws one.
`local` is kept for `up`, `demo` and scenarios, whose funded keys are public.

## Founding

**Never put `--found` in a script that runs again.** Empty disks do not found a group by themselves: a host that has lost its
disk is filled by the others, and a group that has lost them all stays down rather than starting a second history.
`--found` is refused on a host that has data, once the network has been changed, and in a folder that has replicas and the file `founded`. `--found` writes that file, and so does
`superbuilder status` in the operator's `hosts/` once it has seen every group led: **run `status` after the first start.** From an older copy of a folder `--found` is still taken. A replica that is founded again
while another has its group's log counts as an empty one. If none has the log, the group stops when it is shown a mark, and waits while any group that could show one is silent.
So a new network begins only when every replica of every group runs. It begins anew only if its archives have been emptied too, and no gateway that kept running answers within half a second.

If a new network is started without `--found`, `status` says that its disks came back empty. Stop the hosts that lacked it, empty their data directories, and
start them with it. A data directory is refused by any other node, and by any other network, also one of the same name.

## Opening files

It may be saved from a spreadsheet: with commas, semicolons or tabs, any line endings, in UTF-8 or UTF-16. The command reads all of it first, and refuses it with a line and a cause
if an address is mistyped or comes twice, if the sum passes 2^53 - 1, or if a balance is not plain digits (`1E+06` may have been rounded, and `1.000` has two meanings).
Otherwise it prints the number of balances and their sum. **Compare those with your books**: nothing else shows that an export was cut short.

The network file gets the file's hash, and `balances/` in the operator's folder and on each replica's host gets a copy. A replica that is founded on any other file stops, and says so.
A backup has the ledger's state, and the file only while the ledger is being added. Each balance that is not zero counts 48 bytes towards the cap, which does not limit the import.

The genesis is [in geth's format](../../docs/guides/evm.md#bring-your-own-state). The command reads all of it first, and refuses a bad one with its line and cause. It puts the file's hash in the
network file, and a copy in `evm/` of the operator's folder and of each replica's host. A replica that is founded on any other file stops, and says so.

Allow each replica three times its cap in memory, since it also holds the trie. Five million accounts take 60% of the default cap, 1.9 GB, and about half a minute to found.

Failover, archives, overrides, backups and restores are as for any ledger. A backup has the ledger's state, and no genesis file unless the ledger is still being added.

## A node's files

A node's files are written only once. If its config is missing from `hosts/`, each change warns of that: copy the node's folder back from its host, without `data`.
If that is lost too, `superbuilder admin write-node NODE` writes it as it was at first, with **no policy**.
A replica that `replace-host` has left behind, or that is being replaced, gets a folder of its own in `left-behind/`. Run that at its old address, and then delete your copy, which holds keys.
Until then, copy that host's folder only in a way that deletes nothing.

## The public port

**Clients that wait never keep others out.** Once seven eighths of the connections are taken, some make way for the new ones: first those that have waited longest, and idle ones.
Their waits end at once with the status so far. Likewise, waits get three quarters of one connection's room for calls, and beyond that each ends the oldest.

| a waiting client, with TLS | costs the gateway |
| --- | --- |
| on HTTP/1.1 | 11 KB |
| on a WebSocket | 15 KB |
| on an HTTP/2 connection of its own | 46 KB |
| behind a proxy that speaks HTTP/2 to the gateway, without TLS | 4 KB |

`cargo nextest run --workspace --test waiting --no-capture` measures these, and has one gateway hold 200,000. The kernel's sockets are not counted.
For that many connections, allow the process as many open files, as [the service file](../../deploy/superbuilder.service) does. `net.core.somaxconn` bounds a burst of new ones.

Each client that is turned away, refused or lost is counted in `client_faults_total{cause}`, and each cause is logged at most once in 10 s, with a client's address.

| cause | |
| --- | --- |
| `full`, `address_full`, `cannot_accept` | There was no connection or file for it. Without TLS it is sent a 503. |
| `made_way` | It was closed to admit another. Look for a ledger that is down, or raise `connections`. |
| `no_memory`, `call_refused` | It holds [its share](attacks.md#the-public-port) of the memory or of a queue. |
| `handshake`, `bad_http`, `bad_frame`, `too_long`, `bad_proxy_header` | What it sent was wrong. |
| `stalled`, `silent`, `broken` | It stopped reading or sending, or its connection broke. |

## Changes

Each is one command, and is safe under load. One that adds nodes writes them into `hosts/` (a group's new replica only once that group has committed its number), says which folder to copy where,
and waits until they run and have caught up. If it is interrupted, or a node was down and missed it, do not repeat it: run
`superbuilder admin finish`, which makes the running nodes match the operator's network file. (An override is the exception: [repeat it](../../docs/operating/recover.md).)

A command that names something wrongly is refused before anything is saved, and so is one from an operator's folder that does not know a file
which some group has committed. Two commands may run at once. New nodes go to no host whose nodes are all silent, or that an override found dead, unless `--on` names it.

| to | `superbuilder admin …` | notes |
| --- | --- | --- |
| replace a dead machine | `replace-host HOST [--address NEW]` | Its nodes are removed from their groups and then revoked, and new ones with new numbers are filled from their peers. It is refused if a group that serves would have no ready majority without it. See below for a group that does not serve. |
| replace one replica or archive | `replace-replica NODE [--on HOST]` | The same, for that node alone. An archive is revoked first, and the new one gets its files only when the groups have committed that. The other two archives must serve, or else all their groups. |
| add a machine | `add-host HOST ADDRESS [--site SITE] [--only-archives]` | Later changes put nodes on it. |
| give a network its first archives | `add-archives [--sets N] [--on HOST,…]` | See [the changelog](../../CHANGELOG.md#upgrading-from-010). A group that is added later joins a set by itself. |
| go from 3 replicas to 5 | `grow GROUP --replicas 5 [--on HOST,HOST]` | The group must have a ready majority. Each votes only once it has caught up, and until then no restart waits for it. `grow gateway` adds gateways. |
| add a ledger | `add-ledger NAME --kind KIND [--genesis FILE] [--balances FILE]` | One at a time. It is refused if a builder or gateway that answers has no rules for the kind, or if the [name](../../docs/reference/actions.md#payments) would mislead sellers. Builders, gateways and clients learn of it only when all its replicas are ready, and the first builder group has committed it. It starts with the `creators` and the cap that `init` was given, whatever has been revoked or set since. |
| add a builder group | `add-builder-group NAME` | Every node must be up. See below. |
| take either back | `withdraw-ledger NAME`, `withdraw-builder-group NAME` | While it is still being added. Afterwards the name is free again. A group in service cannot be removed. |
| restart | `restart [GROUP…] [--on HOST,…]` | One node at a time, each when its whole group is ready. The leader comes last, and hands over in mid-slot. A group with a node that is not ready is passed over and named, and the exit status is 1, unless that group is still being added and none of its nodes runs. |
| even out the leaders | `spread-leaders` | After hosts were added or replaced. `lead NODE` picks one by hand. |
| change `retentionS`, `delayMs`, `maxLifetimeS` or `[history]` | `finish` | First edit `operator/network.toml`, and raise its `revision`. Any other edit is refused and reaches no host, and `network.saved.toml` is the file as it was. An edit that meets a command's own save goes to `operator/replaced/`, and the next command takes it from there, or stops and names it. On NFS the file is missing for a moment in each save, and after a command that was killed just then: `finish` puts it back. What a shorter retention prunes is gone for good; 0 is refused. |

**A change is done when every group has committed it.** Archives get each network file first, and gateways last. A group decides only by the file in its own log. A replica that was down during a
change learns of it from that log, addresses included, and may lead. If the leader is itself a replica that it has not heard of, it asks its peers for that one's address after a second. A gateway has no log: it refuses what it has not heard of, and is *degraded*, until
`finish` reaches it. A group that had no leader goes on by the old file, retention included, until a replica with the new one leads it. `status` names
all of these. A file that contradicts a group's log, as one from an old operator's folder may, is ignored, and its node is *degraded*.
On a host, only the file's addresses and ports may be edited, and not the address of a replica that is `starting`. Changes keep such an edit, and a node that they add comes with the operator's address and ports. Make the edit in `hosts/` too, or the next copy undoes it. A node refuses a file whose `seal` does not fit the rest: copy it from `hosts/` again.

**A replica is revoked only once its group has removed it.** Until then it stays in the network file and is let in, so a restart meanwhile stops nothing.
If its group stops first, that replica alone waits, and an override may still choose it. A gateway is revoked at once. A replica may be out of reach, or refuse to hand over, as when a thief has it.
After some seconds its peers are then told to ignore it, and any replica that does not answer the operator, so that they elect another leader and remove it. They hear it again 3 s after the command last told them, or when they restart.

**A replica's number is never given to a second machine**, and no group gets a new replica unless a majority of it is ready. So `replace-host` leaves the
replica of a group that does not serve on the old machine, needs `--address` for the rest, and exits with status 2, like any change that is refused or unfinished. That group waits for its disks, or is
[overridden](../../docs/operating/recover.md), or withdrawn if it is still being added. Once it serves, `replace-replica NODE` replaces what was left.
No command deletes a data directory. If such a replica has run on `hosts/HOST` itself, `replace-host` is refused until its folder is moved out of there.

A machine that has only lost its data needs no command: start it on its folder, without `--found`. If half of a group or more have lost
theirs, the group stops: see [recover.md](../../docs/operating/recover.md).

A replica that is filled from its peers fetches live state first, and from then on votes and may lead. History follows while it runs. Until it has that,
it answers a read of what it lacks as unavailable and fetches that part first, `status` calls it degraded, and it is not *ready*: `restart` and
`replace-host` do not count on it, and commands that wait for it need a `--patience-s` that suits the history. It goes on where it was after a restart.
It waits for history that only an absent member may have, and gives up only what every other member says that it lacks.
History that no replica has any more stops nothing. Reads of it are unavailable, and `status` calls each replica that has found it missing degraded.

Nodes refuse a peer with which they share no format, and a data directory in a format that they lack, and say so.

### Adding a builder group

A bundle's id fixes its group for good, so the new group takes a share only of the bundles that expire after the longest
lifetime plus a notice (`--notice-s`, 600 by default). No such bundle can be saved until the notice is over.
That moment is counted from the latest clock, so the command is refused while any node's time is over a minute from the operator's.
The share also begins after the latest expiry that any builder group has ever saved, which is later if clocks were ahead or the lifetime was longer. The command says when, and is refused while that would put it off by over a day.

A builder group that did not know of the new one could save one of its bundles a second time. So the group is first only *announced*:
the old groups leave its share alone, and nobody else acts on it. The command confirms it once its replicas are ready and every builder group has committed the
announcement with half the notice still to run, and until then keeps putting the share off. A node that misses the confirmation can only refuse bundles.

If the command gives up, it puts the share off until you run `finish`. If it is killed, nothing is lost, and `status` says that the group is still
being added. Run `finish` within half the notice: after that, bundles of the new share may be refused as `overloaded` until you do.
While any group is being added, a replica of it that starts on an empty disk founds it.

### When a group stops

A group stops rather than go back. It then has no leader, so it saves, signs and reads nothing. `superbuilder status`, `/healthz` and each
replica's log say why. Restarting does not end a stop; [recover.md](../../docs/operating/recover.md) has the steps that do.

| it says | because |
| --- | --- |
| *replicas … came back on empty or old disks* | Half of the voters or more have. They may have acknowledged writes that the rest never got. |
| *no replica has a sound copy of entry …* | Every copy is damaged, or an archive or another witness has seen more than any disk holds. |
| *it … now has two histories* | It went on from old disks, on the word of an operator or of a witness that had missed the rest. |

An old disk looks like a good one, so a group that has lost its majority to restarts waits for a witness. Two archives are enough. While they are down, so is a gateway that has kept running, or a witness group
(a builder group for a ledger, a ledger for a builder group). A new network begins only when every replica of every group runs. If no witness can be started, `status` says so. If no disk of the group is from a copy, run:

    superbuilder admin vouch payments-0 --no-disk-is-old

If every machine is put back to one moment, archives included, no witness is left, and the network goes on from there as after a power cut. A later network file may revoke replicas and archives that it counts on, or move its bundles to another builder group.
Changes are then refused until `operator/` and `hosts/` are put back to the same time. Discard the later disks: a node that starts on one stops its group.

### When replicas differ

Replicas compare a digest of all that they have written and decided: balances, holds, outcomes, votes, blocks and links. They can differ if one runs a program with
other rules, or has bad memory. So a release that changes what a rule does cannot be rolled out node by node.

**One that differs from a majority has *diverged*.** It drops its state, answers nothing, takes no part in its group and serves nothing to
its peers, also after a restart. The others go on, with one replica fewer. Find the cause, start it on the same program as its peers, and then:

    superbuilder admin rebuild payments-0/2    # erases its state, keeps its log, and fetches its peers' state

**If no majority agrees, the group stops**, and each replica says from whom it differs. With one against one, start the third: it applies the
log for itself, and so decides. If it is gone for good, override on the one that you know to be right. If all differ, start the wrong ones on
the right program, and `rebuild` any that still differs. The majority is taken to be right, so two replicas with the same fault outvote a sound one.

**No replica tells of a state until a majority has had it.** A leader holds back its answers, outcomes, votes, offers and certificates until
enough followers have applied the same entries and come to the same digest. So one that diverges stops without having told anyone, and the next leader
answers in its place. This also means that a group answers only while a majority has its state loaded: with one replica of three down, it waits for
another that is still loading or fetching.

**What only the leader works out is not compared.** Every replica checks each vote and certificate, signs each certificate, works out which links may be pruned, and runs each part that is to fail on a built-in kind of ledger. But a leader with other rules or bad memory can still
refuse a good transaction, or misread a value that nothing has written since, so that a read is wrong or a good bundle fails.
A fault just there is as bad as [a lie](../../docs/operating/security.md#whom-each-party-must-trust). A builder's followers do not run a team's own rules, so that no team can stop that group by changing one. Its leader asks the team's ledger
before it fails a bundle by them. If the two differ, it logs an error, and the bundle waits for another leader or its expiry. The pulse that a leader shows to gateways does not wait either.
Where the delay is over a fortieth of `slotMs`, or over 10 ms for a large link, bases do not wait, so no bundle fails on one. Over a tenth, bundles may not land.

## Notes on alarms

A leader whose callers' calls keep getting lost, as on a link that drops large packets, passes the lead on. It is *degraded* while they complain, and for 5 s after it has gone.

While a ledger or a builder group is down, a new retention leaves the last day of blocks. A ledger's leader is *degraded* from 80% of its cap.
The metrics `read_ms` to `held_ms` are of a link's first, large batch, and `closed_ms` is when its last batch began.
