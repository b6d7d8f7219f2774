# One wrong clock of two stopped a ledger's bundles

Some of what is left open here [was fixed later](expiry-where-clocks-disagree.md), and these refusals no longer say *expired*.

Found by: a review of the replicas and their storage, which tried an earlier fix again.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** A ledger has two voters while a replica is being replaced. If one's clock was set by 0.7 or 1.5 s, the group followed it in 8 of 40 cases, and every bundle expired.
The same happened when both restarted and one was a minute slow.

**Cause.** Of two clocks the group took the one nearer to the time that it had. A clock that is set leans at 5%, and that time went along with it, so it stayed the nearer.
After a restart the group went by the distance from its log's time, which favours a slow clock.

**Fix.** If the two are over 300 ms apart, and most gateways and most witness groups [agree on the time](21-wrong-clocks-and-expiry.md), the group takes the one nearer to that.
Otherwise it prefers one that is not leaning, and after a restart one that is not before its log. Witnesses only choose between the group's own clocks.

Those two preferences alone were tried first. They miss a clock that drifts away slowly, and an outage that is longer than the error.

**Tests.** `cargo test -p sb-sim --test stories two_voters`: the two cases that first showed it, those two others, and one wrong clock beside wrong gateways.

**Cost.** One more field in a replica's pong.

**A third clock went unused.** A ledger that restarted and heard the builders' time, but no gateway's, still went by its log, and so took a clock that was 20 s slow. After a restart the group now takes
the clock that is nearer to its witness groups' time, even if no gateway bears that out. Those are the groups that its bundles must keep slots with. The gateways' time alone is not used in this way, since
a gateway can share a machine with the wrong clock. `one_wrong_clock_of_two_does_not_stop_a_ledger_that_hears_the_builders_time_and_no_gateways` fails without it.
The cost: if the witness groups are wrong in the same way as one of the two clocks, and no gateway agrees with them, the group now restarts on that clock.

**What is left.** A group that restarts and hears no witness group has two clocks and no third, and may keep to one that booted slow. One that keeps running may follow a clock that drifts, while its witnesses
disagree or some have never been heard.
Its singles go on, and its bundles wait until the witnesses are back or the clock is mended.
It sees the same as after a shorter outage with the other clock fast, so no rule is right in both. Expected failure: `one_slow_clock_of_two_does_not_stop_a_ledger_that_hears_no_witness`.
For the drift it is `one_clock_of_two_that_drifts_away_does_not_stop_a_ledger_whose_witnesses_disagree`, in which the gateways are 5 s off. With right gateways the same story passes.

**An independent attempt to break it** read what lying, stale and overflowing readings can do. They only choose between two clocks that are over 300 ms apart, so they cannot move a group whose clocks are right.

That was later run, in twelve stories: all witnesses told a ledger of two voters times such as 0 and 2^64 − 1, with one of its clocks up to an hour off. Its singles landed, and its bundles did afterwards.

**An independent attempt on the third clock** found that half of the witness groups were enough. The fix went by the time that most of them had *not passed*, which of two is the later. So one builder group of two,
ahead or lying, made a ledger restart on its fast clock, which it had not done before. It now goes by the time that most have reached: `one_fast_clock_of_two_is_not_chosen_on_the_word_of_one_builder_group_of_two`.
The cost named above is real, and had no test. Where the only builder group is as fast as that clock, the ledger refuses good singles that it took before the fix. It sees the same when the other clock and the gateways are slow,
which one machine can cause. Expected failure: `one_fast_clock_of_two_does_not_stop_a_ledger_whose_only_builder_group_is_as_fast`.
What held: every group had two voters, and one machine booted a minute ahead after a power cut. In 24 orders of booting, no good bundle was refused.

A later attempt restarted two voters with one clock 20 s off, beside two or three builder groups of which one was down or as wrong. Of 16 cases 14 held. With one of two groups down, the ledger keeps to a slow clock,
so half of the witnesses are enough for the known issue. Expected failure: `one_slow_clock_of_two_does_not_stop_a_ledger_that_hears_one_builder_group_of_two`.
