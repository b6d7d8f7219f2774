# Small corrections of the clocks kept a ledger 50 years ahead

Found by: simulator seed 980900021, in [the fifth independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-fifth-check).

**How it showed.** `superbuilder sim --seed 980900021 --wrong-clocks --changes replace-machine,add-replicas,override,replace-in-outage --liar nobody`, on `81a320e`.
Two clocks of `payments-0` had booted 50 years ahead, and were corrected at 5.2 s. Its time went back only at 38.6 s, and until then its bundles took three slots.

**The cause.** A replica steps to its wall clock once that has not been set for 20 s. Any setting of over 100 ms began that wait again, however far off the replica was.
In the seed those two clocks jumped again by 0.2 to 2.3 s, for the last time at 18.5 s. A time service that trims a clock by 150 ms every few seconds would have kept the 50 years for ever.
The failovers had no part in it. The other groups were back sooner because changes of their members left most of their clocks right.

**The fix.** Settings do not begin the wait again while together they are under a tenth of the step, and under 10 s (`Clock::adjust`).
So a replica only ever steps sooner than it did, and only to a clock that has stayed within those bounds for 20 s. Clocks that keep jumping are still never stepped to.

**The tests.** `service_is_normal_30_s_after_a_correction_though_small_ones_keep_following` fails without the fix. `clocks_that_keep_jumping_by_seconds_are_not_stepped_to_however_far_off_they_are` guards the bound.

**The cost.** A replica that leaves a large error can step into a glitch of up to 10 s. It then leaves that as it leaves any other error.

**The check was wrong too.** The promise counts its 30 s from when the clocks are right. In the seed all three were 2.3 s behind until 18.5 s, and the simulator counted from 5.2 s.
With an error of 14 s in place of 50 years, such a jump still begins the wait again, as it should. So bundles of a group that an episode has misled are now timed from 30 s after
most of those same clocks last jumped. Jumps of other clocks excuse nothing, and singles are timed as before (`an_episode_is_prolonged_only_by_jumps_of_most_clocks_of_a_group_that_it_misled`).

**An independent check** took the fix out, and the first test failed. It trimmed the clocks by 400 ms while they were on their way to a correction of an hour.
The step came, and was foreseen, so nothing stayed pending (`a_correction_of_all_clocks_leaves_nothing_pending_though_small_ones_follow`).
