# Clocks that were ahead for 26 s left block time a year ahead

**Found by** an independent test of EVM ledgers. Calls with an hour to spare reverted, long after the clocks were mended.

**Cause.** A group follows a step of its clocks after 20 s, and can take it back. Block time followed too, and cannot fall. That broke rule 8.

**Fix.** From format 10, block time may leap by 10 s, and by a minute more for each second of running time that the step has lasted. A step that witnesses bear out,
or that the group believes, is followed at once. Until then, each block comes one slot after the last.

**Rejected.** Letting block time fall breaks contracts that subtract times, and does not close the time locks that were opened. Going by the believed time alone
leaves block time behind for a day after each restart of the whole network, which looks just like a step.

**Cost.** After the whole network was down for a day, block time is a day behind for 24 minutes, and [nothing that reads it can land](calls-beat-their-deadlines.md).

**A step that witnesses deny** was followed all the same. It now does not begin to last while most gateways and most builder groups deny it
(`block_time_does_not_follow_a_step_for_as_long_as_its_witnesses_deny_it`). If both are behind after an outage, block time is held back until they are corrected.

**What remains.** Without such witnesses, clocks that are an hour ahead for over a minute, or a year ahead for over a day, are followed. Block time then stands still until the true time arrives.

**Why no rule is always right.** In one run all machines are suspended for an hour, and wake with right clocks. In another all their clocks step an hour ahead. The nodes see the same in both.
In the first, block time must catch up after some time, or nothing that reads it ever lands. Let the second run's clocks be mended just after that time: block time is then ahead, and cannot fall.
A slower leap only trades one run's wait for the other's. It is the same with witnesses that disagree, since those may be the ones that are behind.

The leader raises an alarm while block time is 30 s or more ahead of its slot (`block_time_that_stands_still_raises_an_alarm_until_the_clocks_catch_up`).

**The same elsewhere.** A genesis could have a `timestamp` in the future, which stopped block time from the first block. A new ledger now refuses that by name
(`a_timestamp_in_the_future_is_refused_by_name_but_an_existing_ledger_still_opens`).

**Tests.** `clocks_that_were_a_year_ahead_leave_block_time_right_but_a_log_of_format_9_replays_as_it_was`, and the two after it.
