# Slow disks silenced every single, and a full one crashed a gateway in a loop

**Found by** an independent test of the system's limits, and one of the known issues.

**How it showed.** With fsyncs of 300 ms on the archives and the gateways, all of 2,388 singles took over 2 s, although the archives had each entry within 0.6 s.
With two archives down, a gateway whose disk was full stopped at its first write, and again at every start. So it served no reads either.

**Cause.** An unprotected answer waited for its note even after the archives had its entry, and was given up after a second. That note took four fsyncs, since each sweep dropped the segment that was being written.
Any failed write of the journal stopped the gateway, and every start makes one.

**Fix.**

- An answer waits for its note or for the archives, whichever comes first. A note of what is archived was dropped at the next sweep anyway.
- The open segment stays while it is in use, so a write is one append and one fsync.
- A write that finds no room is taken back, and repeated every 500 ms with the same bytes in the same place, which also makes good a failed fsync. Until then the gateway tells only what is archived, and refuses the singles of an unprotected ledger. Any other failure still stops it.
- Archived segments are removed even if the summary finds no room, since only that may make any.

**Cost.** If the gateway restarts between that removal and its next write, it takes the segments for lost, and a recovery calls its notes incomplete.
A gateway without room still cannot tell singles while two archives are down (known issue 96). A write that begins a segment, once in each MiB, still takes four fsyncs.

**Tests.** `an_answer_that_waits_for_its_note_is_told_once_the_archives_have_it`, `notes_go_on_in_one_segment_while_the_archives_follow_closely`, `a_gateway_starts_on_a_full_disk_and_tells_what_is_archived` and `a_gateway_whose_disk_fills_at_any_step_refuses_singles_until_it_has_room_and_loses_no_note`.
The test that no outcome overtakes a held answer now gives the outcome an archived mark that does not cover that answer.
