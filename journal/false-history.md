# History that an archive cannot forge

## The problem

A group signed each checkpoint's live state, and not its history, which is too long to read. A frame has only a CRC-32, which anyone can make up.
So one archive could give false blocks and statuses to a replica or an archive that was filled from it, or to a restore. Reading the code showed a second way in:
a running replica mended damaged *live* frames from archives too, unchecked, and would have loaded false balances at its next start.

## Options

All but the last were only reasoned.

| option | why not |
| --- | --- |
| Take a frame once two sources agree. | Archives fetch checkpoints at different times. With one archive destroyed, the newest history is on one other alone, and would be unreadable until a replacement. A restore from one archive has no second source. |
| The group signs each frame as it serves it. | About 55 µs a frame, three times over, and the simulator's frames are 128 bytes. A frame of a history that a restore gave up keeps its signature. |
| A hash for each MiB in the signed manifest. | 16 MB a checkpoint for each TB. A piece whose frames survive on different disks must be put together before it can be checked. |
| A hash for each segment. | Frames must be hidden from readers until 64 MiB have come, and a replica that was filled by its peers has no signed list. |
| **A hash tree in streams of the store.** | Chosen. |

## What is built

Each frame's hash, of 20 bytes, goes into a second stream. That stream's frames are hashed into a third, and the third's into the manifest, which the group signs.
They are ordinary streams, so fetching, pruning, scrubbing and backups needed no change. Any single frame can be judged with two small reads.

- **The store's writer makes them**, as it writes the frames. The replica's own thread does no more than before.
- **Only an archive's answers are judged.** A replica's are believed as ever, so a lost frame of hashes costs no history that a peer still has.
- **Hashes are fetched before the frames that they judge.** That is two more round trips for an archive's checkpoint.
- **A checkpoint's signature no longer needs its head.** An archive keeps the frames of a fetch that fails, so a liar could have offered a false manifest, given frames to fit, and gone silent. The manifest is now checked first.
- **Hashing begins at the entry that names the archives**, since replicas of format 8 have their checkpoints at different places. Older frames need a second archive's word,
  which they can get, since every archive has had them since it was seeded. A replica takes a lone copy only when every other replica and archive has said that it has none.
  Hashing them later was dropped: replicas prune at different times, so their streams of hashes would differ.

By arithmetic it adds 0.5% to the store, and 120 KB to a manifest for each TB ever written. Its CPU was not measured apart.

## What is left

A restore from one surviving archive cannot check history from before the archives were added. Nor can a replica whose every other copy of such a frame is lost.
`no_archive_takes_a_false_last_copy_of_a_frame_that_is_older_than_the_hashes` shows it for an archive, and is expected to fail.

There are two runs that no node can tell apart. In both, one archive has the last copy of a frame that no hash covers. In one that copy is true, and in the other the group's history was different and the archive has made the frame up.
Every other disk is the same in both, as far as that frame goes. So a node must take both copies or neither.

Taking neither [was tried](bugs/07-no-last-copies.patch). The lie is then refused. But `archives_mend_each_other_from_the_last_copies_of_frames_that_are_older_than_the_hashes` fails: three honest archives with ordinary damage
stay damaged for good, and the only true copy of released data is never copied again. The next bad disk then loses it. That trades a harm which takes a liar and five lost copies for one which takes only the lost copies, so the patch was not kept.

Two designs were not tried. A group could log hashes of its old frames while several copies remain, which would avoid the two runs. Or an operator's new command could accept a last copy.
