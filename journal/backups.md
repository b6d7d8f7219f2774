# Backups that never split a bundle

## The problem

Each group's running disks were copied a few seconds apart, and all were put back. That left 89 payments with 63 tickets,
and `status` said that all was well. Each copy was sound by itself, but the later ones rested on entries that the earlier
ones lacked. Copies of separate machines are never of one moment, so the restore has to find a moment that they share.

## What is copied, and where it is cut

| option | verdict |
| --- | --- |
| Stop all groups at a barrier, and copy their disks | Not built. A backup would depend on every ledger being up, and it could not help one surviving archive. |
| Cut every log at one time | Not built. Clocks that differ by a millisecond could part a vote from its decision. |
| Take every archived log to its end | Tried, by ignoring what each log has heard: 5 of the 7 stories of restores fail. The restored groups see each other's later marks, and stop. |
| The greatest consistent cut, by indexes | Tried. It fails when a lone archive holds a long branch that a recovery has given up: that branch reaches the index that was heard, with other entries. |
| The same, by marks | Chosen. A mark names its lead, so one that a log lacks is never satisfied. |

The first version believed every logged mark. One garbled mark would then have held the cut back for good, since checkpoints
keep it. A mark that a log lacks now counts only if its group signed it.

A backup copies the checkpoints first, and then reads the logs in two rounds. All that the first round's logs have heard was
archived by then, so the second brings it. The cut is so no older than the first round, however long the frames took.

## An archive that lies

Entries are checked against the hash that their group has signed. A frame has only a CRC-32, which a liar can make up,
so a second archive must give the same hash of it. That costs a second read, but only 32 bytes on the wire.
Comparing checkpoints' manifests in the same way did not work, since archives take different checkpoints. So groups sign
them. The signature names the hash of the live state, so that a backup can check the manifest without reading all of that.

## The store

Objects are named by their contents, and a manifest is written last. Three things took thought.

- **The number of objects.** One object for each stream's new frames would add 1,440 a day to every stream, for good.
  Pieces are aligned to 8 MiB, 512 KiB and 32 KiB, and a full large one replaces the small ones. A stream then has at most 32
  pieces beside its large ones. The price is that a frame of a slow stream is written up to three times, and its last 28 KiB each time.
- **Two backups at once.** A lock needs a lease, or a killed command blocks the next. Conditional writes are not in every
  S3-compatible store. Instead each object's name carries the number of the backup that wrote it. Pruning spares the newest two
  numbers' manifests, and all objects of the newest number and later. A command that was overtaken meanwhile starts again.
- **A network that was put back, with the timer still running.** Within three minutes it would push out the only backup that
  has the lost data. So a backup that holds less than the last is refused, and one that does not extend the last begins a
  new series, and the last of the old series is kept.

Old history leaves the destination with the old backups. Keeping it would make the destination grow for ever, and no
command could read it. A new destination for each retention keeps it in a form that `restore` can read.

Without keys, the store's library asks a cloud's metadata address, and waits. So that is tried only with `--instance-credentials`.

## The restored network

It has a new authority. The key that seals network files followed from the old authority, and the logs hold its seals, so it is
kept in a file of its own. Every node gets a new number. With the old numbers, a surviving machine whose data is on a separate
volume would have started the new certificate on the old data.

The archives are laid out too, which doubles what is written. Left empty, they would have to be seeded before any bundle
could land, and could vouch for nobody.

Frames are checked as they are written to a draft folder, so a store is read only once. The draft is moved into place at the end.

## Figures

`bench/restore.sh`, on `scenarios/tidewell.toml`: 13 groups of three, 50 million accounts, 44 nodes on one machine of 32 cores.
The build was the lightly optimised one that tests use, the backup was in a folder, and other work kept the machine very busy.

| | load average about 70 | about 150 |
| --- | --- | --- |
| traffic during the backups | 2,000 tx/s | almost none |
| first backup, 0.6 GB | 1.4 s | 6.8 s |
| each of the next two, 30 s apart | 0.7 and 0.3 s, under 30 MB | 0.3 and 1.9 s |
| `restore`, which writes 9 GB | 4.2 s | 7.7 s |
| from starting the hosts until all is well | 16.5 s | 56.6 s |

Of the 56.6 s, 51 passed before the last node was started, while the hosts made a test network's opening state again from
its recipe. A real network has no recipe. The backup is smaller than a real one would be: an archive holds 1.6 GB, but ledgers
of one kind begin with the same frames, and those are stored once. No time for copying folders to other machines is included.
