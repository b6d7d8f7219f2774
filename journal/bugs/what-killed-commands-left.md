# Killed commands left ports and keys to the wrong owner

Found by: an attack that kills the operator's commands at random, on real processes (`killed_commands.py`); one case by reading.

## The attack

    checks/independent/.venv/bin/python checks/independent/killed_commands.py target/release/superbuilder NEW_FOLDER SEED ROUNDS

It runs six hosts on loopback under light load. `strace` kills each command at a random `fsync`, `rename`, `unlink` or `connect`. Two commands run at once, the retention is edited meanwhile, and some or all hosts restart.
A command that exits with 0 must have done its work, and `finish` must complete every other. No number may go to two machines, no edit may be lost, and no disk deleted. Each bundle must be on both ledgers or on neither.

Five runs had 230 rounds, with 677 commands of which 289 were killed, and 8,738 bundles. All of that held. A sixth run ended early by the script's own fault: it stopped a machine on which `replace-host` had left a replica.

## What it found

| how it showed | cause | fix | test in `operations` |
| --- | --- | --- | --- |
| A group that was added under the name of a withdrawn one got that one's key, 11 times in two runs. Whoever had the old key could sign for it | `withdraw-ledger` or `withdraw-builder-group` was killed between its save and its removal of the key | A new group's key is always drawn anew | `a_group_does_not_get_the_key_of_a_withdrawn_one_…` |
| The draft of a private key stayed in `hosts/` after its node was revoked. A draft of a group's key would go to the next machine of that name | The command was killed before it had renamed the draft | Drafts are removed with the keys | `a_draft_of_a_groups_key_…` |
| A group stopped after a restart, with every disk intact. This one was found by reading, and then run | A new node was given the ports of a voter that was being replaced, and had not been removed yet. If the new one started first, the voter could not listen | A replica keeps its ports until it is revoked. Only `replace-host` at the old address gives them out at once, since the old machine goes | `a_new_node_does_not_take_the_ports_…` |

Each test fails without its fix. With the fixes, two more runs of 40 rounds passed, with no old key and no draft left.

**Cost.** `replace-replica` onto the same host gives the new replica the next free ports, where it sometimes got the old one's.

**An independent check** of these fixes ran the attack again, with seed 77031 and 25 rounds. It found nothing, and all 1,199 bundles were on both ledgers. By reading, no key of a group in service can be drawn anew: its name is refused first.
