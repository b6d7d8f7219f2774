# A failed fsync left data that a restarted replica took for durable

Found by: a review of the replicas and their storage, on real processes and a real ext4 volume.

**How it showed.** Three replicas shared a thin ext4 volume whose pool was full for a moment. Each stopped and was started again, and all
2,428 singles became final. After a clean reboot the group stopped: "no replica has a sound copy of entry 321". That was 2 runs of 3.

**Cause.** Linux marks the pages of a failed fsync clean. They can still be read, and the next fsync succeeds without them. A starting
replica synced its log, read it, and counted all of it as durable. The store did the same with frames that it had fetched: it found
them intact, did not fetch them again, and counted as a full copy. `MemoryDisk` kept what a failed sync covered, so no test could see either.

**Fix.**

- The log's entries after its last receipt go into the new process's first batch again. No vote or acknowledgement leaves before that batch.
- Each fetched range is noted in the name of an empty file, `store-unsynced-…`, until its fsync has returned. A starting replica writes
  the noted ranges again. That covers live state, history and the mending of damage, which all go through `fetch::accept`.
- `MemoryDisk` now loses what a failed sync covered, as Linux does. Every kill in the middle of a job and every full disk of the seeds goes through that.

The marker, the manifests and the gap were sound: each is a draft that is renamed only after its fsync. A running store's own frames are
cut back to the checkpoint at each start.

**Tests.** `cargo test -p sb-replica --test group what_a_failed_fsync` has one for the log and one for fetches. Each fails without its fix.
So does `sb-store`'s `a_replica_that_fetched_through_crashes_…`, since the disk became harsher. The random storms do not find the log's
bug by themselves: it also takes a power loss and a second lost disk before the next checkpoint. On the real volume, 4 runs of 4 lost nothing.

**Cost.** One batch is written twice after a kill. A fetch creates and removes an empty file for each range of up to 1 MiB, which was not timed.
That is a new kind of file in a data directory; no existing file changed.

**Not taken.** Dropping the page cache at each start is only advice to the kernel, and makes every restart read its whole state from the disk.
Writing every unchecked frame again could tear the last good copy in a power loss.

**Left.** If both manifests are destroyed too, frames of the store's own whose fsync failed are kept by the next fetch. That harms one
copy, and the check of the whole store at the next start mends it. By reading only.

**An independent attempt to break it** read the paths of a second failed fsync and of a lost receipt, and ran about 5,400 seeds of random faults on one group,
with disks that fail at any step. It found nothing.
