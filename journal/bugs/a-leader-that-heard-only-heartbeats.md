# A leader that heard only heartbeats kept the lead, and committed nothing

Found by: two stories of `lossy_leader.rs`, once other changes had shifted their timers.

**How it showed.** The leader's machine was heard for 25 ms in every 50. At two phases of five, a single waited for the fault's whole 30 s.

**Cause.** Each heartbeat and its answer got through, so nobody timed out. The leader got no acknowledgement, and no report from a follower. [The check for lost acknowledgements](../complaints.md) goes by those reports, and so saw nothing.

**Fix.** A leader steps down once it has committed nothing, and has heard only answers to heartbeats from a majority, for 400 ms and two round trips (`hears_only_heartbeats`). Slow disks hold up no report, so they cause no election.

**Tests.** Those two stories, and `a_leader_whose_machine_is_heard_for_25_ms_in_every_50_holds_singles_up_for_long_at_no_phase`, which tries all 50 phases.
