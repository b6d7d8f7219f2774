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

## Frames that are older than the hashes

A restore from one surviving archive could not check history from before the archives were added. Nor could a node whose every other copy of such a frame was lost. A large genesis is such frames in every network.

There are two runs that no node can tell apart. In both, one archive has the last copy of a frame that no hash covers. In one that copy is true, and in the other the group's history was different and the archive has made the frame up.
Every other disk is the same in both, as far as that frame goes. So a node must take both copies or neither.

Taking neither [was tried](bugs/07-no-last-copies.patch). The lie is then refused. But `archives_mend_each_other_from_the_last_copies_of_frames_that_are_older_than_the_hashes` fails: three honest archives with ordinary damage
stay damaged for good, and the only true copy of released data is never copied again. The next bad disk then loses it. That trades a harm which takes a liar and five lost copies for one which takes only the lost copies, so the patch was not kept.

From format 11 the group avoids the two runs: it logs hashes of its old frames while several copies remain.

| option | why not |
| --- | --- |
| Each archive hashes the old frames that it has. | It helps no new archive, no replica and no restore. |
| Each replica hashes them as it applies an entry. | A replica may lack a frame, and applying must not wait for a repair. |
| The leader logs them on its own word. | One leader with a faulty disk would make the true frames look false, and every later backup would be refused. |
| **The leader logs them once a majority has the same.** | Chosen. It shares the mover's way of asking. |

They go into one more stream of history, whose note lists the frames that it covers. The tree covers that stream like any other, so fetching, backups and restores needed no change, and replicas' different times of pruning do not matter. A range that is damaged or unconfirmed is passed over, and tried again in the next round.
By arithmetic it logs 0.5% of the old frames, once, and reads at most 40 MiB a second.

`no_archive_takes_a_false_last_copy_of_a_frame_that_is_older_than_the_hashes` and `old_frames_get_hashes_only_on_a_majoritys_word` show it.

## What is left

A last copy is still taken unchecked if its frame never got a hash: before the switch to format 11 and for the minutes after it, or if most replicas had already lost that frame. The two runs above cannot be told apart there.
