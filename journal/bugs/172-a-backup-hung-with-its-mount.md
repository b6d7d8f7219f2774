# A backup hung with its mount

**Found by** an independent test of the known issues, on a FUSE mount whose server never answered.

**How it showed.** `backup` printed nothing and never ended, so its timer's alarm never fired.

**Cause.** Only requests to a bucket had a deadline. On a mount that hangs, even making the folder never returns.

**Fix.** The backup runs on a thread of its own. Every 2 s the command looks up a new name in the folder, which no cache can answer, and fails if that takes 20 s. A deadline for each call would have had to guess how slow a working mount may be, and would have missed the next call that somebody adds.

**Cost.** A backup fails if its mount stalls for 20 s and then recovers.

**Test.** `work_that_hangs_is_given_up_once_a_look_hangs_too`.
