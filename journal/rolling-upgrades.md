# Upgrading one node at a time

## The problem

`admin restart` could already replace the program node by node, but only if no format changed. A connection named one exact version, and a program raised a data
directory's version as soon as it opened it. So a new format meant stopping every host, with no way back from the first start.

A later release can add whatever it needs for its own half. What had to be settled now is what the *older* program does, since that cannot be changed afterwards.
It must never see the later format unwarned: it takes a log record that does not decode for damage, and it panics on a command that does not.

## The design

- A program has a range of formats, and a connection needs one in common. Whatever its range, a node sends and stores only the network's format.
- `admin switch-format` checks that every node has the new one, signs its number, and puts that in the network file. Each group commits the file as it does any revision,
  so its replicas change at one entry.
- **The signed switch comes before anything in the new format.** A node sends it ahead of its next message on every connection, and syncs it to its data directory before it
  acts on what follows. A program that lacks the format stops there, and will not open that directory again.

## Options

None but the chosen one was built, so these are reasons and not measurements.

| option | result |
| --- | --- |
| Each group switches by itself once its members and archives have the format | The way back would end unasked, with the last restart. Messages between groups would need a second mechanism. |
| The log entry alone | A follower stores entries before it applies them, an archive never applies any, and a checkpoint skips the entry. Each could hold the new format with nothing to keep the old program off. |
| Two revisions: first mark every disk, then use the format | Safe only if every node is up for both. One that was down would be cut off until the operator came. |
| An unsigned format number on every message | One stolen node could stop every node that has not been upgraded yet. |
| The handshake names the format in use | Every connection would close at the switch, and followers take a closed connection for a dead leader. |
| **A signed notice in the stream** | Chosen. It costs two comparisons of a prefix for each message, and two fsyncs on each node at the switch. The switch caused no election. |

A format may also *pack* whole messages, commands and heads. No built-in format does. It is the seam by which a test gets a second program without compiling the nodes twice.
Plain bytes are valid in every format, and the few commands that carry no time, such as a revision, are always plain.

## In every run of the tests

This section and the packing describe 0.2.0 and 0.3.0. The check now [starts from a real release](real-releases-in-tests.md).

`checks/upgrade` links the command twice. The second program adds a format 10 that compresses everything, so the first can read none of it.
One test upgrades a host, goes back, upgrades all, switches, refills an emptied replica from a checkpoint in format 10, and restores backups from both sides of the switch.
The audit judges its traffic. It takes about a minute beside the other tests, half of that waiting for a checkpoint. Another test has a host miss the switch, and return with each program in turn.

Two wrong guesses that they found:

- `superbuilder host` outlives upgrades, so it was made to read only the list of nodes from a later network file. Then an old one also *started* on such a file, and restarted failing nodes for ever. It now refuses at its start.
- An old indexer was expected to go on after the switch, since it uses the public API. But it also reads the network file, and refuses a later one.

## Between two release builds

The second was compiled from this one with the version 0.3.0 and [a patch](rolling-upgrades-format-10.patch) of 40 lines, as a real release would be. Its format 10 has a new ping,
a new command in place of the one that each group logs every second, and a new count in each checkpoint, which the replicas compare. Neither had link-time optimisation.
Both were built just before 54ccd5d9. Later commits have added variants of their own, so the patch is for reading.

One run: 17 nodes as three hosts on one machine, three ledgers of which one was an EVM ledger, and 500 bundles and 500 singles a second for 130 s.
**The audit checked 129,640 transactions, and found no violation. None was refused, failed or lost.**

| seconds | step | took | worst second's p99, ms: singles | bundles |
| --- | --- | --- | --- | --- |
| 0 to 5 | all old | | 1,212 | 1,369 |
| 5 to 10 | one host upgraded, and given a leader; the switch is refused | 3.9 s | **2,106** | 1,241 |
| 10 to 31 | mixed | | 1,101 | 1,230 |
| 31 to 48 | that host put back, then all three upgraded | 3.1 to 4.7 s each | 1,083 | 1,163 |
| 48 to 54 | the switch: all nodes within 20 ms, and no term changed | 0.3 s | 1,018 | 1,049 |
| 54 to 83 | format 10 | | 1,159 | 1,563 |
| 83 to 90 | one host killed; the old program refuses it, and the new one starts it | 4 s | 1,262 | 1,521 |
| 90 to 130 | nothing | | 1,368 | **3,754** |

The longest single took 2,157 ms, which is over the promised 2 s. The machine's 32 cores had a load average of about 80 from other work, and the worst bundles came
when nothing was being done, so these waits say little. Neither peak was traced.

## What is left

- The waits have not been measured on a quiet machine, and the simulator runs only one program.
- The switch cannot see indexers (known issue 49).
- A restored network keeps its sealing key. If it is restored from before a switch, a stolen node that has kept the signed switch can replay it, and stop the old programs.
