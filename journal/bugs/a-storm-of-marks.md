# A failover set off a storm of marks, which caused more failovers

Found by: runs of `scenarios/federation.toml` on real processes, which [timed the fixes](../runs/what-the-fixes-cost.md).
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** `scenarios/federation.toml` kills the leader of one builder group, among 40 ledgers. In about a third of the runs the gateways then refused healthy bundles, from a dozen to thousands.
Timing each message showed the only follower busy for 100 to 700 ms with marks. Its new leader heard no majority and stepped down, the two changed places, and that went on for up to 5 s.

**Cause.** [The fix of bug 9](09-marks-not-relayed.md). Each witness shows a new leader the mark that it holds, and is sent one in its place. A follower passed such a mark on as if it were its own.
So the leader answered the follower, which passed the answer on to *every* witness. The messages grew with the square of the number of ledgers: 1,173 from one replica with 10, and 12,468 with 40.

**Fix.** The follower passes the mark on with its route, and the answer goes back to that witness alone. The same counts are now 367 and 1,578, of which most are the usual marks of those two seconds.

**Test.** `cargo test -p sb-sim --test stories the_marks_of_a_failover`. It fails without the fix.

**Rerun.** `superbuilder run scenarios/federation.toml`, alternately on a quiet 32-core EPYC. The second build also has a few other fixes. All six runs met their bounds, so the waits are what tells them apart.

| | before, at `3a80c9f` | after |
| --- | --- | --- |
| longest healthy bundle, ms | 1,600 / 2,212 / 2,351 | 1,560 / 1,564 / 1,566 |
| healthy bundles' median (bound 750) | 740 / 731 / 733 | 716 / 723 / 722 |
| healthy bundles refused | 0 | 0 |

Before that, `3a80c9f` had refused 35, 0 and 0 in three runs, against none at `bc5612f`, whose medians were 671, 658 and 662. With the refusals logged, it refused 12, 1,865 and 143 in the three of seven runs whose host was busiest.

**Cost.** None. The median is still about 60 ms above that of `bc5612f`, and on a busy host it can pass its bound.

**An independent attempt to break it** found a mark that no longer reached the leader. A node drops a route that names a node it does not know. So a leader that was restored with an old network file
did not hear a newer gateway's proof of a loss through its followers, and went on from old disks. Before the fix it stopped. A follower now passes a mark on as its own if the route is not in its group's committed file,
and its own log does not account for the mark. That is too rare for a storm. Test: `a_leader_hears_of_a_loss_from_a_witness_that_only_its_followers_know`.

Its first form also did so in a follower that had yet to load its state. That one accounts for no mark, and so would have passed on every one as its own. An extra look at the uptime in that build redrew the simulator's stalls, and two of 600 seeds then failed for another reason:
a single near the state's cap [waited for an open link](20-false-held.md) while its builder group was down. Both passed once an undecided trial counted as `held`.

What held: a leader that is cut off from all outsiders still stops on a gateway's mark, while another gateway shows forgeries, also in the first one's name (`a_leader_that_is_cut_off_hears_of_a_loss_…`).
With the leaders of both groups cut off, a new lead's marks were still taken within 1.5 s.

A later attempt asked whether the proofs that a follower passes on in its own name bring the storm back. It added gateways while a follower's disk took 3 s, and moved the lead twice.
The ledger sent 797 marks with 10 gateways and 2,605 with 40, against 647 and 2,386 with no slow disk.
