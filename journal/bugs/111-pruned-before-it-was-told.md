# An outcome was pruned before anybody could be told it

An independent check of clients' records found it. With two archives down for longer than the retention, a saved bundle went from *unavailable* straight to *pruned*.

A builder group without its archives goes on with its log, and tells nobody. Its running time went on too, and the retention counts running time. So the group decided the bundle and pruned its status in silence.

From format 10 a leader logs `Untold` with each housekeeping if the state of the one before could still not be told. That time does not count towards the retention. Stopping the running time itself would have been simpler, but the group would then doubt its clock for a day. The cost is that history stays longer, by the length of the outage.

`an_outcome_is_kept_for_the_retention_from_when_the_archives_let_it_be_told` shows it.
