# Cross-checks flooded a leader's line

**Found by** an independent test of the core, with shaped lines between replicas. [The fix for faulty memory](06-one-replicas-word.md) brought it.

**How it showed.** 24 clients with no key made `eth_call`s of 130 KB. At 100 Mbit/s, 32 MB of questions became 439 MB between the replicas. Nine in ten of a bystander's reads failed, leaders changed, and singles took up to 32 s.

**Cause.** A leader sent each question to every follower, and again after 25, 50, 100 ms and so on. Once the line's queue was 25 ms long, the repeats lengthened it.

**Fix.** Only a window of questions is under way to each follower (`lanes.rs`). The rest wait their turn, and a repeat is sent only if nothing waits. Gateways' long questions have a window apart from short ones and from builders'.

**Cost.** A group checks about 256 KiB of long questions in a round trip. Those that wait for 2 s are `unavailable`.

**Test.** `long_questions_do_not_pile_up_on_a_slow_line_nor_hold_up_a_short_one`.
