# An independent check of archives, recoveries and restores

The question was whether a user or an operator can lose data, see half a bundle or get a wrong answer, while following only the documents and `status`.
The check was written by someone who wrote none of the product. It added rows D1 to D5 and U1 to [the promises](../../checks/independent/PROMISES.md), and six trials on real processes.
The machine was shared, at a load average of 13 to 168 on 32 cores.

## What failed first

No run left half a bundle in a network with which `status` was content. Nothing was lost while two archives were intact, but for unprotected singles.

| what was done | what happened | afterwards |
| --- | --- | --- |
| One host of three is cut off for 4 s, and the other two come back empty. | Their archives filled from the third, and `status` advised overrides. The builder group's needed no consent. 244 saved bundles read as *unknown* or *never saved*, and all was called well. | `status` advises a restore, and the story passes. |
| A ledger's old majority and a gateway serve on behind a partition after the override. | 63 singles that had been told as applied read as *unknown* or *never saved*. The doubted time had ended at the override. | None reads so. |
| Unprotected singles are lost, and a gateway restarts on an old disk. | The list was called complete, and lacked that gateway's singles: 26 applied ones in one run. | The list is called incomplete, and the story passes. |
| All data directories are put back from copies made 3 s apart, the archives' first. | The builder group stopped and `status` advised a restore, but both ledgers served 49 payments beside 64 tickets. | Both ledgers refuse reads. |
| The survivor of an earlier override loses its new peers, and is overridden at once. | The command said *Done* and did nothing, so the group stayed down. | `overrides` passes. |
| `replace-host`, while the old machine runs. | Its revoked archive called itself ready. | `hosts` passes. |
| An unprotected ledger is put back, and runs before the gateways start. It then stops, and is overridden. | One of 97 listed singles read as `expired` and not as `lost`: the ledger had decided it again. One could presumably have landed so. | **Open.** `each_loss_is_listed` fails when it happens. Owners are told to sign again only after a failure. |
| An archive misses a change. | `status` named no command. | Not tried again. |
| A group of an `up` folder is emptied. | `status` advised an override, which such a folder refuses. | Not tried again. |

Once, copies of all three hosts went on unnoticed, and forgot 5 s with no split. That is P2 of [protocol.md](../../docs/internals/protocol.md), so the check lets those ids read as unknown.

After a restore, `hosts/` still holds the restored data, and each later change says to copy it over the live nodes. Three tries lost nothing by that, but none ran for over two minutes.

## The runs

| trials | build | result |
| --- | --- | --- |
| `storm`, `mixes`, `pileups`, `aftershocks`, `backups`, `commands`, `strangers`, `retention`, and `wipeouts` with three and with five replicas | before the last fixes | Passed. |
| `archives` | the same | Safe. 11 of 29,759 singles took up to 2.46 s, in one second in which the checker itself woke 2.08 s late, at a load of 167. |
| `unprotected`, `restores`, `overrides`, `hosts` | the same | Failed as above. In one run of `unprotected`, 16 bundles took up to 2.59 s at a load of 127 to 151. |
| `upgrade`, `replacements` | the same | Failed only by the check's own mistakes, below. |
| `overrides` at half its rate, `upgrade`, `hosts`, `losses`, `replacements` | with the fixes | Passed. |
| 6 of the 15 stories of `restores`, 5 of 13 of `archives`, and 3 of 11 of `wipeouts`, with no mutations | the same | Passed. |
| 4 of the 14 stories of `unprotected` | the same | Failed by the open case alone. |

## The check's own mistakes

- **One loss hid the next.** The story of two empty hosts first seemed to pass, because an earlier restore had put every id of the next ten minutes in doubt. So did the story of the old majority.
  `restores` and `unprotected` now run with a lifetime of 12 s.
- It demanded that no id be in doubt which had expired over 10 s before the cut. The product doubted up to 58 s more, since a group is unsure of the time that passed in its outages.
  No document promises otherwise, so the check now allows the length of the group's earlier faults.
- It refused the reason `overridden` from the previous release, counted voters of archives, and knew no home for an id of a ledger that does not exist.
- Three runs of `restores` were lost, because two nodes were given the same proxy.

## What changed in the older trials

`overrides`, `mixes` and `pileups` used to strike out the answers that only lost replicas had. `losses` and `aftershocks` were judged only by their final chains.
All five now keep their faults, override without `--accept-data-loss`, and excuse nothing. Seven checks of restored parts had no meaning left.
An override of a replica that is behind had to be refused, and now has to lose nothing. `strangers` tries data of two formats back, since the last one must open.
A bundle's wait is not judged while most archives are harmed. A single's is.

## Not checked

Backups to S3, `--forged`, a large state, archives that are over 1 GiB behind, and signed lies.
For lack of time on the machine, these were not run on a network with archives, and may need adapting: `limits`, `disks`, `clocks`, `wallets`, `changes`, `homes`, `fsyncs`, `outages`,
`answers`, `divergence`, `rush`, `liars`, `panics`, `framing`, `full_size.py` and `killed_commands.py`.
