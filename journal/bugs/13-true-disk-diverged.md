# The true disks of a group with two histories were marked as diverged

Found by: an independent check of the promises, on real processes.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** A group had gone on from old disks, and stopped as *two histories*. The operator started a replica on its true disk, as
the message said. Within 40 ms that replica gave up its state as diverged, and `override` refused it: "no state to go on from".

**Cause.** The two histories use the same positions for other entries. Replicas compared their digests by position, and the second history had the majority.

**A first attempt** ignored digests once either side knew of the fork. A true disk that was started before any witness had been heard was
still outvoted, and the group went on serving the second history.

**Fix.** A replica is a witness of its own group. Pings and pongs carry the mark of the sender's committed log, with the random number of
the lead that wrote it. Of two committed logs one must begin with the other, so a mark that the longer one does not account for proves a
fork. The group then stops, before either replica follows the other or compares digests with it. Nothing is fetched from a replica that knows of a fork,
so a true disk that is also damaged waits for another true one. The message now says to stop the replicas first.

**Tests.** `cargo test -p sb-replica --test group a_true_disk`: beside a fork that is known, beside one that nobody has noticed, and with damage.
The last two fail on the first attempt. They were not repeated on real processes.

`a_store_of_another_history_is_not_mixed_with_a_peers` used to expect that such a group goes on. It now reaches the same check of a fetch,
with the same assertions, by an override between the two histories.

**Cost.** Pings and pongs are about 15 and 30 bytes longer. After a whole network has been put back on purpose, starting a replica on a later
disk stops its group until an override, where it used to stop that replica alone. The group cannot know that the loss was meant.

**An independent attempt to break it** mixed the two histories in a true disk that was damaged. Only the longer log can tell that there are two, and a replica
that has restarted does not take its word. So a shorter second history knew of no fork, and served its frames, which pass their checksums. Now nothing is fetched from a peer
whose mark the replica's own log rules out. `a_true_disk_that_is_damaged_takes_no_frames_from_a_shorter_history_that_has_restarted` fails without that.
Random damage, old disks, overrides and changes of members never made a group with one history stop for two, in about 1,000 seeds. The changed test
above still fails when the check of a fetch is taken out.

**Left, by reading.** True disks that have each met a shorter second history know of the fork, so they no longer mend each other.
A disk that is more than 128 leads behind the other history, or from before an override of it, is still given up as diverged.
