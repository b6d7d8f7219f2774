# A read showed a bundle that a slower ledger still denied

**Found by** an independent test of overlapping rounds, before they were released. One ledger had fsyncs of 100 ms. It showed in 22 and 24 of 30 tries, and never without the slow ledger.

A bundle pays x on a quick ledger and on the slow one. A read of x and y comes to the quick ledger while the part is open. A single then pays y, and is told. After that the slow ledger says that x has nothing.
The first read ends with x paid and y not. No order explains the three answers, so reads were not linearizable.

## Cause

So that a busy key could be read, a read waited only for the parts that were open when it came, and showed that moment with those that landed. That dates a part to its hold on this ledger. But the bundle takes effect only when its last ledger has voted.
The model check had passed it, since it asked only whether the answer is a state of that one ledger's chain.

The same idea on EVM ledgers left a fifth of the reads of a busy balance in doubt beside a slow ledger (921). Every round that landed moved the read's bound past the slow ledger's open rounds.

## Fix

A read is again answered only at a moment when no open part may change it, and [a pause of the rounds](../reading-busy-keys.md) brings that moment. The finder's script then showed it in 0 of 30 tries.

That did not fix 921. Its script still had 30 of 145 reads in doubt, where one round at a time had none. [A tally](890-a-busy-key-was-slow-to-read.md) has since done so.

## Tests

- `a_read_that_waits_for_a_bundle_is_dated_after_its_slowest_ledgers_hold`
- `a_read_that_shows_a_part_shows_every_single_that_was_told_before_that_part_was_settled`
- `a_key_that_every_round_credits_can_be_read` and `a_word_that_every_round_changes_can_be_read`
