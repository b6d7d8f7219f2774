# A failover set off a storm of marks, which caused more failovers

**How it showed.** `scenarios/federation.toml` kills the leader of one builder group, among 40 ledgers. In about a third of the runs the gateways then refused healthy bundles, from a dozen to thousands.
Timing each message showed the only follower busy for 100 to 700 ms with marks. Its new leader heard no majority and stepped down, the two changed places, and that went on for up to 5 s.

**Cause.** [The fix of bug 9](bug-09-marks-not-relayed.md). Each witness shows a new leader the mark that it holds, and is sent one in its place. A follower passed such a mark on as if it were its own.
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
