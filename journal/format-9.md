# Format 9, and opening format 8

## The problem

Archives need four new facts in each group's log and checkpoints: a running hash, the generation, whether other groups
may hear only what is archived, and how far the group has heard from each other group. Directories of format 8 must
still open whole. Everything is stored with `postcard`, which is positional: a new field in a stored struct makes every
old copy of that struct unreadable.

## Options

| option | result |
| --- | --- |
| New fields in `Membership` and `Lineage`, as the prototype had | `Membership` is inside entries and checkpoints, so no old log or checkpoint decodes. Worse, the log's reader takes a record that does not decode for damage. Undone. |
| A converter that rewrites each directory | Not built. It is one more step for the operator, and must itself survive a kill at any point. |
| New kinds of entry, and new bytes after a checkpoint's old metadata | Chosen. An old log needs no conversion, and `migrate.rs` is 40 lines. |

The new kinds of entry are `Archives`, `Seeded`, `Generation` and `Heard`. A checkpoint's metadata is the old bytes, then
`Archival`, then a signature if the checkpoint was given to an archive. Bytes of format 8 end where `Archival` would
begin, so they can never be mistaken for format 9.

## Details that were not obvious

- **The hash cannot begin at the first entry.** The replicas of an upgraded group have checkpoints at different indexes,
  and none has the entries before its own. So the hash is zero until the `Archives` entry, which all of them apply. Each
  replica makes a checkpoint right after it, since an archive's log must begin at a checkpoint that has a hash.
- **A new group is bound at once, an old one only when it is seeded.** Seeding copies all history, which can take hours.
  Holding an upgraded network's bundles for that long would be worse than the risk that it has run all along. A new
  group has next to nothing to copy, and gets no such window.
- **The marker is raised after the check, and before the first batch.** A replica writes a batch at every start, before
  its machine is loaded. A refusal by the machine would therefore come after a segment of format 9 had been written,
  and the old program, which alone can finish an unfinished override, would refuse the directory too. So
  `Machine::check_format_8` gets the head and the later commands in the job that reads the disk.
- **`Membership::epoch` stays.** It is in every signed mark, and a network that was once overridden has epoch 1 for good.

## How it is checked

`crates/verify/fuzz/tests/format-8.bin` was written by the old program. One test opens it, compares every status and the
first blocks with what that network said, and does so again after the directories have been written to. `format-9.bin`
does the same for the new format, with an archive's directory in it.
