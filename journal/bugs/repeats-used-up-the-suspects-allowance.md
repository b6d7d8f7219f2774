# Repeats for a group that waits got a single refused

**Found by** seed 554 with `--keep-bytes 1000`, after the fix of [832](832-a-down-ledger-and-a-pause.md).

**How it showed.** All archives were down, and a healthy ledger was closed. Its gateway refused a single for that ledger as overloaded, twice, at 45 tx/s.

**Cause.** A builder group that waits now answers 2002 in place of 1013, and the simulator's clients repeat that after 40 ms in place of 250. They were suspects, since the closed ledger refused most of what they sent.
Each repeat was taken from the suspects' allowance of 4,000 a second, although no leader checked it.

**Fix.** The gateway gives the allowance back when a leader says that it waits.

**Test.** `repeats_for_a_group_that_waits_do_not_use_up_the_allowance_of_suspects`.
