# Fetching a large state and a long history

## The problems

Both were seen on real processes, and then in `crates/infra/replica/tests/group/fetching.rs`.

- A manifest travelled as one message, and holds the machine's head, which holds every pending bundle. At 206 MB its senders aborted, 120 times in 67 s.
- Repair read the whole store to see what it lacked. By then its peers had deleted the journal that it needed, so it took a newer manifest, and read the
  whole store again. In the test, with 100 bytes read each millisecond, no seed of four ended within 60 s of simulated time.

## The head

| option | why, or why not (reasoned) |
| --- | --- |
| Put the head in a stream, and fetch it as frames | Heads are written at checkpoints, which differ between replicas, and streams must not. |
| Keep pending bundles in a table | It would write every bundle once more, to save work that is done twice a minute. |
| **Send it in pieces, from the peer that offered it** | Chosen. The first piece comes with the manifest, so a usual head costs no further round trip. |

The peer keeps a head for as long as it is asked for, or a transfer that took longer than the gap between two checkpoints would never end. That costs at most one
head for each peer that is fetching. All else between replicas was bounded already: a range is at most 1 MiB, and entries go by the megabyte, or alone.

A head was also encoded on the replica's own thread. That thread now only copies the maps, which share their bundles, and a job encodes them. Its time
follows the number of pending bundles instead of their bytes. It was not measured.

## History

A shelf's records and index are not read when it is opened, so they are *history*, and all else is live state. A fetch gets live state alone, and on turning
to a newer manifest looks only at the frames that are new. The same test now ends in less than a quarter of the time that one reading of the store takes.

| choice | instead of | why (reasoned) |
| --- | --- | --- |
| A small file says where the unfetched history begins | Leaving it to the scrub | The scrub takes hours on a long history, and no restarted replica could count as a full copy until it had ended. |
| | Judging by the files' lengths | A segment that is being appended to has its full length, and a hole. |
| A replica without its history is in good standing, but not *ready* | Keeping it out until it has all | Its group would have no spare for hours. If it could vote but not lead, it could hold the longest log and block every election. |
| A range that no peer has leaves the window, and is tried again later | Asking until it comes | 64 such ranges stopped all others. |

Nothing was needed to keep it from saying *not found*: a lookup reads the index, and a frame that has not come fails its checksum like a damaged one.
Installing a checkpoint although some of it was not to be had is gone, since that was only for the sake of old history.

## Known limits

- No fetch can end over a link that is slower than the group writes its live state.
- History that is damaged on every replica that answers, while another is dead, is waited for. The replica that is being filled is then not ready until the
  dead one is back or has been removed.
