# Cross-checks flooded a leader's line

**Found by** an independent test of the core, with shaped lines between replicas. [The fix for faulty memory](06-one-replicas-word.md) brought it.

**How it showed.** 24 clients with no key made `eth_call`s of 130 KB. At 100 Mbit/s, 32 MB of questions became 439 MB between the replicas. Nine in ten of a bystander's reads failed, leaders changed, and singles took up to 32 s.

**Cause.** A leader sent each question to every follower, and again after 25, 50, 100 ms and so on. Once the line's queue was 25 ms long, the repeats lengthened it.

**Fix.** Only a window of questions is under way to each follower (`lanes.rs`). The rest wait their turn, and a repeat is sent only if nothing waits. Questions of up to 1 KiB, of up to 16 KiB and longer ones have windows apart. One of the last two kinds is given up if it finds no room for 250 ms.

The first version had two sizes, a whole window for each follower, and no such limit. A second independent test broke it with replicas 50 ms apart: the queue grew to 2 s, so every question expired, and outcomes waited behind statuses. Singles took up to 13.6 s.
With five replicas at 100 Mbit/s, the four windows together still deposed leaders. Four of that test's settings then passed on a debug build, with no election, and no single over 1.52 s.

**Cost.** A group of three checks 128 to 256 KiB of long questions in a round trip, and the rest are `unavailable`. With replicas 30 ms apart, that answered 238 such calls in 10 s, where 1,587 were answered with no window.

**Test.** `long_questions_do_not_pile_up_on_a_slow_line_nor_hold_up_shorter_ones`.
