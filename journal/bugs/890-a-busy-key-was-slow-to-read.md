# A key that every round changed was slow to read, or in doubt

**Found by** an independent test of overlapping rounds, and by the fix of [920](920-a-read-was-dated-before-a-slow-ledgers-hold.md). Release 0.4.0 did not have it.

**How it showed.** A busy seller's balance or an event's seats took up to 700 ms to read. Beside a slow ledger a fifth of the reads were in doubt (921), and with fsyncs of 40 ms everywhere 8%. Any reader made its ledger pause its rounds, which took the bundles' p99 from 250 to 350 ms.

**Cause.** A read waited until its keys had no open part, and overlapping rounds leave no such moment. A ledger alone cannot tell whether an open part is committed.

**Fix, from format 12.** The ledger asks its builder group for [a tally](../reading-busy-keys.md#the-tally), and answers once exactly what that counts has landed. That page has the figures, the cost and [what is left](../reading-busy-keys.md#what-is-left).

**Tests.**

- `a_key_that_every_round_of_a_slow_ledger_credits_can_be_read` was an expected failure. `a_key_that_every_round_credits_can_be_read` has its fsyncs of 100 ms back.
- `a_busy_key_is_read_without_a_pause_of_the_rounds` and `a_word_that_every_round_changes_can_be_read` fail without tallies.
- `a_read_of_a_busy_key_has_its_place_in_real_time_among_bundles_and_singles` fails if singles are ignored. At first it did not, since tallies came too quickly.
- `it_keeps_that_place_while_messages_are_lost_and_leaders_change` fails if a read is answered as soon as its tally comes.
- The model check `busy_reads`.
