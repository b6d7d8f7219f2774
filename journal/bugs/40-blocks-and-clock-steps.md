# Steps of the clocks made blocks come too fast, or twice in a slot

Found by: simulator seeds 15, 58, 63 and 81 (too fast), which a review of the simulator reproduced. Two blocks in a slot: a review of the documents against the code's history.

## Too fast

**How it showed.** Under a staircase of steps forward, a ledger made 242 blocks in 205 s.

**Cause.** Each step forward began a slot, and so a block, at once. That came on top of the 5% by which clocks lean.

**Fix.** A leader budgets its cuts by uptime, at 105% of real time with two to spare, and lets a slot that comes much too soon go by (`crates/roles/ledger/src/leader/slot.rs`).
Merely delaying the cut was tried first. A block that is cut late takes no bundles, so they starved for up to 138 s.

**Tests.** `cargo test -p sb-sim --test staircase`, which also lands bundles throughout, and `a_staircase_of_small_steps_…` in `admitted.rs`.

**Cost.** During a staircase only, an independent check saw singles take up to 1,560 ms, and bundles 1,854 ms.

**An independent attempt to break it** read the budget against clocks that lean at the full 5%, short slots, a paused leader and a new one. None of them loses a slot, and no other group's time enters into it.

## Too fast while the lead keeps moving

An independent attempt ran the staircase with a hand-over every 7 s, or every 20 s on average. Each new leader had two spare cuts again, and 13 stories of 16 broke the bound, with up to 245 blocks in 205 s.
The test, which was an expected failure, is `blocks_come_no_more_than_5_percent_fast_under_a_staircase_though_the_lead_keeps_moving`.

**Tried, and failed.** A new leader began with no spare cuts (`may_cut_ms` in `Slot::new` set to the start of the present slot, or one gap later if that is cut). Ten of the 16 still failed, with up to 235 blocks.
It still cuts at once a slot that its predecessor had let go by.

**Fix.** From format 10, a cut that uses any of the spare is followed in the log by `Command::Pace`, which says how soon the next may come. Each replica turns that into an uptime of its own as it applies it, and a new leader begins from there.

| option (reasoned) | why not |
| --- | --- |
| Keep the budget in the state, by the group's time. | A step of the time refills it. |
| Keep it by the running time. | That stands still in an outage. A new leader would let a slot go by after a failover, and a single would pass its 2 s. |
| Log nothing, and have each follower count the cuts that it applies. | A replica that has just restarted has seen none, and the lead soon goes back to it. |

**Cost.** One small entry more for each cut, for about 20 s after a late one.

**What is left.** A replica that applies the entry late, as after a restart, takes its age from the group's time. It misses a step since that cut. No checkpoint holds the pace, so the same goes for one that starts from a checkpoint and leads before the next cut.

## Twice in a slot: open

After a step back of 5 s, four slot numbers have two blocks each. The blocks are still half a slot to one and a half apart, and have heights of their own.
Expected failure: `no_ledger_has_two_blocks_for_one_slot`.

A slot is the time divided by its length, and ledgers take bundles only while they agree on it. A ledger whose time is 5 s, or three hours, ahead of where it must be has four choices.

| choice | what it breaks |
| --- | --- |
| Cut no slot twice | Tried: that test then passes, and the ledger makes no block for as long as the step was. A single was still pending when the ledger should have been normal (`a_ledger_that_boots_on_a_wrong_clock_is_back_…`). Promise 5. |
| Never step back, and lean at 5% | That was the first design. Three hours took [60 to make up](../way-back.md), with no bundles and good singles refused. |
| Add an offset to the numbers, shared by all ledgers | That was the second. It let [one ledger renumber all others](../no-shared-numbers.md). |
| Let the numbers come again | Kept. Nothing is stored or signed under a slot's number alone. |

No design avoids all four, for a large step. A ledger that was an hour ahead has used the numbers of the next hour. When the others get there, it either cuts under those numbers again,
or cuts nothing under them. In the second case it has no block in common with the others, or no block at all, for as long as it was ahead. Numbers of its own that never repeat already exist: the heights.
A step of a few seconds could be absorbed by longer slots. That was not tried, since it would leave the issue as it is for any larger one.
