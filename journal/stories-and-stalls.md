# Stories in place of seeds, and stalls within a turn

## Seeds that had stopped telling their stories

Of 16 newly kept seeds, eight passed with their fix reverted: 2139, 2159, 5263, 70002319, 70003837, 70012007, 70012799 and 80001431. One more roll of the dice anywhere changes
all the timing after it. The seeds still run, but each bug is now kept by a test that sets its story up. Seeds 90001848 and 100005569 belong with the checks that they loosened, and are not listed here.

Measured: each fix was taken out of the present code by hand, and its test run. All pass with the fix.

| bug, by seed | fix | test | what it printed without the fix |
| --- | --- | --- | --- |
| 2031, 2621 | 3aa14c0 | `slot_numbers_that_a_liar_made_skip_are_…`, [since removed](no-shared-numbers.md) | `only the numbers skip` |
| 2159, 5263 | 3aa14c0 | `a_liar_that_relents_repeats_what_its_instalment_…` | `left: [[Void, Void]]`, `right: [[Void, Void], [Committed, Void]]` |
| 2139 | 7e0a486 | `a_hold_that_began_after_the_time_went_…` | `left: [HonestFailure]`, `right: []` |
| 70002319 | 7d4eb32 | `a_hold_that_outlasted_a_step_back_long_…` | the same |
| 80001431 | 53217a8 | `a_bundle_may_lack_a_liars_part_and_…` | `BROKEN never half: … of its 3 ledgers only ["payments-0"] have it` |
| 90001438 | c87dd61 | `a_liar_that_flips_one_bit_cannot_mend_…` | `flipping bit 56 mends it` |
| 70012007, 70012799 | 564d903 | `retries_for_a_lost_group_cost_a_client_…` | `left: 17`, `right: 50` singles acknowledged |
| 70013487 | 7d4eb32 | `a_step_of_the_clocks_before_the_first_…` | `its expiry lies between those two, and is still to come: Refused(Expired)` |
| 70000191, 70003837, 70007347 | d9a3812 | `a_replica_whose_admission_was_lost_unnoticed_asks_…`, which came with the fix | without the new status, `its log to reach entry 376`; without the end to fetching, `left: 12`, `right: 2` checkpoints |
| a panic on real machines | 44dba1f | `a_replicas_status_can_be_read_after_a_…` | `attempt to subtract with overflow` |

The stories were written from the fixes and from what had been recorded. The seeds were not replayed at their old commits.
The fixes for 70002319 and 70012007 had come with tests too, which also fail without them. The one for 70013487 calls the new function itself, and so would not notice if nothing else did.

## Stalls

The simulator's clocks stood still during a call into a process, so it could not find the panic of 44dba1f. Now time may pass before any call on the host that reads a clock, sends or spawns.
The process takes no input until the turn is over. What it sent or spawned after the stall takes effect then, and never if it is killed first.

| choice | why (reasoned) |
| --- | --- |
| Short stalls, of 1 to 4 ms, excuse nothing | They stand for a process's own work. No check was changed for them. |
| A long stall lasts until its fault ends | It is then a pause that begins within a turn, and the checks already know what a pause excuses. |
| Stalls have dice of their own | Every seed keeps its network, its liar and its other kinds of fault. |

With 44dba1f reverted, seeds 5 and 7 of the first 60 panic. The simulator reads each status only every 100 ms; the story reads it after every millisecond.

## What stalls found (measured)

| bug | how it showed | fix | test, and what it printed without the fix |
| --- | --- | --- | --- |
| **A leader's time could fall between two turns.** Its floor was taken once a turn. A later reading in that turn could be above it, and a peer's clock sample could then take the time back down. | A counter in `time_ms` saw 5,114 falls of 1 to 4 ms in 60 seeds with no faults and a stall in 20 calls. | Every reading raises the floor. | `a_leaders_time_never_falls_while_all_clocks_…`: `went from 1800000016908 to 1800000016907` |
| **A stall at a replica's start put its clock behind** by the stall's length, if it fell between reading the wall clock and the uptime. The clock then took 20 s to be believed wrong. | In seed 200000025 three of five replicas did so. Their group's time was 3 s behind, and it refused a good bundle as living too long. | Read twice, and take the higher offset. | `a_replica_that_stalls_as_it_starts_has_…`: `is -1457 ms ahead of its wall clock` |
| **A deposed leader said that it led its successor's term**, from reading the successor's message until its next poll. Real nodes answer for their status just there. Only the status was wrong. | Two leaders of one term, in 6 of the first 200 seeds. | The status asks whether the lead still holds. | `a_deposed_leader_never_says_that_it_leads_…`: `it says that it leads term 3` |

A fall of the time costs a slot offset if a cut is committed within it: the ledger finds that it has used a slot which has not begun. No seed showed that, since their disks are too slow.
With disks that take no time, no delay, slots of 100 ms and four ledgers, a ledger took an offset in 4 of 6 runs of 20 simulated minutes with right clocks, and in none of 6 after the fix.
A run on real machines once had every ledger take an offset with no fault. That this was its cause is reasoned, not shown.

After the three fixes, 1,000 fresh seeds from 210,000,000 passed: 8.4 simulated hours, and 102,439 singles held to 2 s, the longest 1,402 ms.
