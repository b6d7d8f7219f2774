# `crash_mid_slot` killed a second replica

Seen twice on a starved machine. The fault was the lab's, and no node's.

The lab cannot know which replica will lead, so it sets a trap on each, and hangs up on the others when one springs. A node struck itself as soon as it had reported. Its followers elect at once when its connections close,
and the new leader offers the open link again, which takes it to the same point within milliseconds. A lab that had no CPU for that long had not yet taken the second trap away.

Now a node that has walked into a trap stands still until the lab says to strike, and goes on if the lab hangs up. The lab says so to one node only.

`traps_on_a_whole_group_strike_only_one_replica_however_slow_the_lab_is` lets two leaders in a row walk into their traps before it answers either.
