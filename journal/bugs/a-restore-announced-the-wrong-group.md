# A restore left a lost builder group's announcement behind

**Found by** reading, in an independent test of old history.

**How it showed.** A builder group was founded and not yet confirmed, and a restore from an archive that had missed it lost it. The network file still said that its last builder group was only announced. That was now one which was in service.

**Cause.** Withdrawing a group ended the announcement, and a restore's removal of it did not.

**Fix.** `remove_group` does, for both.

**Test.** `a_restore_that_loses_an_announced_builder_group_leaves_the_others_in_service`.
