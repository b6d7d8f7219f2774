# A medley of faults and changes

Many fixes had been checked only by reading. `crates/verify/sim/tests/medley.rs` runs them against each other.

    MEDLEY_SEEDS=0..500 cargo test -p sb-sim --test medley

Each story has seven episodes: a new delay, retention or lifetime; a power cut; an empty or old disk; a replacement; an override; wrong clocks; a new builder group. Meanwhile messages
are lost, nodes are killed, and replicas are told to ignore each other. Clients send, send again, cancel and ask, and keep a quarter of their transactions back, which they may send much later.

Each transaction pays an account of its own on each of its ledgers. So the balances at the end say what has landed, whatever is pruned. No bundle may be half applied, no lasting status may change,
nothing acknowledged may be unknown, and nothing may land whose sends were all refused.

**What it found.** [One bug](bugs/receipt-denied-after-an-override.md), in about 1,000 stories, of which 440 had no new builder group and no override that lost anything. Two more failed by the story's own fault: one had replicas
ignore a peer that they could not do without, and one saved a bundle while the new builder group was withdrawn. The real commands do neither. With *never* said of any retired id, and 2002 of any unanswered send, 16 stories of 16 fail by the former.

**What it does not check.** Times, the reasons of failures, and that nothing is pruned too soon. After an override that loses entries, it forgets what was told of bundles before.

## On real processes

2,177 runs of `superbuilder send` went through proxies that cut connections and delivered calls up to 6 s late, while groups and gateways were frozen for up to 12 s. All 2,056 that exited with 0 had paid,
and none of the 79 that exited with 1 or 2. Of 42 that exited with 3, two had paid, and `status ID` later misjudged none. That script was not kept.
