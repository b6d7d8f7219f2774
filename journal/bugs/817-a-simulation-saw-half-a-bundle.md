# A simulation saw half a bundle

**Found by** an independent check of clients' records.

**How it showed.** Bundles swapped Ann's 10 between two ledgers, there and back. In 23 of 1,487 calls, `sb_simulate` said that she could pay 10 on both.

**Cause.** The gateway asked each ledger once. One answered just before it held a swap, and the other after it had settled that swap.

**Fix.** A success on several ledgers counts only if all of them repeat it, when asked after the last first answer. Whatever one ledger showed in its first answer, the others had voted on by then, so their second answers show it or wait for it.
A failure was true at its moment, and is told at once. The two answers need not be equal, since a simulation of a busy event would then never succeed. This works for EVM ledgers too, and needs no format.

**Cost.** A simulation that succeeds on several ledgers takes twice the time and the reads.

**Tests.** `a_simulation_does_not_succeed_on_half_a_bundle` and `a_simulation_does_not_spend_money_twice_that_moves_between_its_ledgers`.

## What is left

A part can succeed in both answers and fail between them, if the change is undone before the second. That takes two opposite changes within one call, each between two ledgers' answers.
`a_simulation_does_not_spend_money_twice_that_moves_there_and_back` shows it, and is expected to fail. More looks make it rarer, and never rule it out.

No answer has a version to compare, and one of a whole ledger or of a busy key would always differ. The way to try is for a leader to watch the part's keys between the two requests, and give the widest range that each has had.
That needs new requests, a bound on what leaders watch, and a counterpart for EVM ledgers. It was not built.
