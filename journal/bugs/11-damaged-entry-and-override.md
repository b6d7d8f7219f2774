# One damaged entry made an override drop every entry since the checkpoint

Found by: a review of the replicas and their storage.

**How it showed.** One byte flipped in the survivor's last entry, and the other replicas were gone. The override dropped 30 acknowledged
commands that were intact in its log. On a real node that is up to 30 s of blocks and votes.

**Cause.** The log is rebuilt backwards from its end, each entry naming the one before. At a damaged entry the chain broke, and nothing was joined.

**Fix.** The entries before the damage are joined too. The one that comes before a missing entry is the last that was written with a
lower index, since writing an entry replaces all from its index on. They are joined as not yet committed: a peer's commit or an override decides that.

**A first attempt** joined only entries of the missing one's term, so a damaged first entry of a term still dropped everything.
It also took them for committed up to the commit on the disk, and a reader feared that two damages and two restarts could commit a lost branch that way.
That was never reproduced, and cannot happen now that nothing before a gap is taken for committed.

**Tests.** In `crates/infra/replica/tests/group/intact_copies.rs`: `an_override_keeps_the_sound_commands_before_a_damaged_one`, and
`an_override_keeps_the_commands_before_a_damaged_first_entry_of_a_term_…`, which fails on the first attempt.
`entries_before_a_damaged_one_are_not_taken_for_committed` damages a log twice, so that a replaced entry seems to come before the gap.

**Cost.** None.

**What an override now keeps that it did not.** If several entries in a row are damaged, just where a new leader replaced this replica's
tail, the log ends in some of the replaced entries. Nobody was told that those were saved, and an override applies them, as it does the last
entries of a deposed leader. Nothing on the disk tells them from acknowledged ones.

**Left.** Sound entries after the damage are lost in an override. They cannot be applied without the missing one.

**An independent attempt to break it** ran about 440 seeds that damage any number of logs and stores, change members and override. No two replicas applied
different commands. By reading, one damaged entry is enough for an override to keep a replaced tail, if that tail came in a batch that a crash tore and a later leader then went on from the log before it.
