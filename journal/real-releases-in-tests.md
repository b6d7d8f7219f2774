# Real releases in the tests

## The problem

Two promises rest on what an earlier program really did: its data opens whole, and it can work beside this one until the switch. Neither was tested against that program.
Only format 8 had saved networks. `checks/upgrade` linked today's code twice and gave one copy a made-up format, so a change that the last release cannot read was in both copies, and passed.

## Specimens

`scripts/make_specimens.py` ran the builds of 0.2.0 (d299c123) and 0.3.0 (c2455b92), and saved seven networks in 4.8 MB. Each has an EVM ledger with raw transactions and steps, archives, a history store and an index.

| specimen | formats | what it has |
| --- | --- | --- |
| `killed` | 9, 10 | a restart, checkpoints, moved history, a backup, and a link open on every ledger |
| `unarchived` | 9, 10 | singles that the archives lack: notes in 9, and tails in 10 |
| `overridden` | 9, 10 | two ledgers and the builder group in their second generation |
| `switched` | 10 | founded by 0.2.0, with logs that span the switch, and a backup on either side |

The tests ask again all that the release had answered, 200 to 1,000 calls each, and demand equal JSON. They open the disks, recover from the archives and tails alone, and restore with nothing but the backup.
The index is asked before any gateway runs, so one that was silently built again would fail.

Format 8's specimens are moved to fresh addresses with `sed`. A later network file is sealed and logged, so the tests leave it as it is. Each specimen keeps a subnet that no other test draws, and its tests
take turns by a lock file. The store's path must be whole, and is `/proc/self/cwd/store`.

## The upgrade

`scripts/build-last-release` builds the release from the git history, and the check runs it for real: beside this program under either one's leaders, filled from the other's checkpoints, on data that this one has written, and refused after the switch.
The audit judges about 46,000 transactions on built-in and EVM ledgers. The four tests took 129 s on four busy cores.

| how to get the old program | result |
| --- | --- |
| Commit its binary | Tens of MB for each release, and for one platform. |
| Build it in the checkout's `target` | Would share the dependencies. But Cargo tells a workspace's crates apart by name, version and relative path, and both programs are `debug/superbuilder`. Not tried. |
| **Build it apart, in the background, at the lowest priority** | Chosen. It starts with `scripts/test`, and is needed only after the lints, the simulator and the model checks. It took 48 minutes of CPU on a busy machine, or a minute and a half of 32 cores. Only the program is kept. |

A checkout without the commit is told so before any check begins, runs the rest, and is told again at the end. `LAST_RELEASE` names a program that is already built.

The made-up format was the only user of `Packing` and `Format::add_to_program`, which are gone, and with them a comparison of a prefix for every message and command.

To see that the check can fail, a build wrote format 11's checkpoint heads in format 10 too. Both tests under load failed: one where the old release takes the data back, and the other where it runs beside the new.

## What is left

The upgrade check has no faults but restarts and emptied replicas, and its traffic has no override. `checks/independent --next` adds those, but is run by hand.
