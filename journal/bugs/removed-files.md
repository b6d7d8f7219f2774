# Replicas acknowledged on files that were gone

Found by: an independent test, which removed the data directories of a running network host by host.

**How it showed.** Each replica went on acknowledging, and `status` said that all was well after each host. Half a minute after the last, every group had stopped, and a payment's receipt was gone.

**Cause.** A file that has lost its name can still be written and synced by whoever has it open. A file that had been closed meanwhile was made again, with a hole for what it had held.

**Fix.** The real disk, which all roles share, keeps an inventory of the files that it has used: device, inode, birth and least length. The first loss fails every later call, with an error that no role takes for damage, and stops the node. `host` starts it again on what is there, which is the empty or old disk that the protocol already handles.

| when | what is looked at | finds |
| --- | --- | --- |
| after each sync | the file and the directory, by their whole paths | removed, renamed, replaced, unmounted, mounted over; a changed link or parent |
| the same | the directory's time of change, and every file if another program has changed it | the loss of any other file, such as the checkpoint on which the log rests |
| before each write | the open file's length | `cp` of an older copy over it, which keeps the inode |
| about once a second | every file | the rest, and any loss on an idle node |

| option | why not |
| --- | --- |
| The open file's count of links. | It misses all but removal, and a restore's files are hard links. |
| Only a thread that looks once a second. | A second's acknowledgements would rest on nothing. |
| inotify. | It misses mounts and parents, and a user gets 128 instances, which is fewer than a host may have nodes. |

**Cost.** A log's batch (write, sync, write) against the same on a plain file, alternately, as medians of 3,000 in three runs, in the dev profile on a busy machine:

| | plain | checked |
| --- | --- | --- |
| tmpfs | 1.0 to 1.5 µs | 3.8 to 5.9 µs |
| a virtual disk with very fast syncs | 82 to 88 µs | 88 to 93 µs |

That is at most 6 µs, and includes the bookkeeping that was there before. Files' times of change are not asked for, since recent Linux then writes the inode at the next write.

The indexer acknowledges nothing, so `superbuilder indexer` only looks once a second, and stops.

**What is left.** Bytes that another program overwrites without shortening the file are damage, which checksums find when they are read. A file other than the synced one is noticed about a second late if it is cut short, or goes at the very moment at which the node changes a name.

**Tests.** `nothing_is_saved_once_files_are_removed_renamed_or_replaced`, `nothing_is_saved_once_files_are_unmounted_or_mounted_over` and `every_role_whose_files_are_removed_while_it_runs_stops_and_is_filled_again`.
