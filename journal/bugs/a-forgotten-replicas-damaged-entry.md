# A group waited for the damaged entry of a replica that it had forgotten

Found by: simulator seed 1010600238, in a sweep of fresh seeds.

**How it showed.** Seed 1010600238, in `failed-seeds.txt`: after a disaster, a ledger "neither goes on nor says why". Two voters waited for a peer that had entry 243, and none raised an alarm.

**The cause.** The group had just added a replica, and the disks that were left did not know that this was committed. The new replica's last entry was damaged, so it still claimed it, and the restarted voters took that claim for their floor.
A replica gives up such a claim once no peer has the entry, and no majority can have had it. But it does so while it mends its log, and [one that is no member mends nothing](../going-back.md). The voters saw no loss, so they waited for ever.
One emptied disk and one damaged entry are enough, if a second voter restarts too.

**The fix.** A replica that is no member still mends its log while it has a claim. The claim ends when the log reaches it or it is given up, so the replica does not chase its group's log.
The rule for giving an entry up is unchanged.

**The test** is `cargo test -p sb-replica has_forgotten_gives_up`. It fails without the fix.

**The cost.** None under ordinary faults. In that seed the group now goes on without its last entry, which no witness had seen. Four of its five disks were old, empty or damaged, so that is the known loss from old disks.
It would have done the same if it had remembered the new replica.
