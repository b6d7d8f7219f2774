# A simulation saw half a bundle

**Found by** an independent check of clients' records.

**How it showed.** Bundles swapped Ann's 10 between two ledgers, there and back. In 23 of 1,487 calls, `sb_simulate` said that she could pay 10 on both.

**Cause.** The gateway asked each ledger once. One answered just before it held a swap, and the other after it had settled that swap.

**Fix.** A success on several ledgers counts only if all of them repeat it, when asked after the last first answer. Whatever one ledger showed in its first answer, the others had voted on by then, so their second answers show it or wait for it.
A failure was true at its moment, and is told at once. The two answers need not be equal, since a simulation of a busy event would then never succeed. This works for EVM ledgers too, and needs no format.

**Cost.** A simulation that succeeds on several ledgers takes twice the time and the reads.

**Tests.** `a_simulation_does_not_succeed_on_half_a_bundle` and `a_simulation_does_not_spend_money_twice_that_moves_between_its_ledgers`.

## A change that is undone

A part could succeed in both answers and fail between them. More looks make that rarer, and never rule it out. No answer has a version to compare, and one of a whole ledger or of a busy key would always differ.

**Fix, from format 12.** After a first look that succeeds, each built-in ledger's leader watches the part's keys. Once all watch, the EVM ledgers are asked again. Then the watches end, and give the widest range that each key has had.
The part must succeed on those, as it would beside open parts. So the bundle succeeds at the moment of the EVM ledger's answer, or at any while all watched. Otherwise the simulation begins again, and is in doubt after three tries.

- A leader looks at the watched keys once in each turn, so execution pays nothing for it. It watches [a bounded number](932-a-crowd-of-simulations-was-in-doubt.md), for about a second at most.
- The watch begins only after a success, since one that nobody ends would take room until it expired.

**Cost.** A success on several built-in ledgers takes three round trips in place of two, and four with an EVM ledger. A flood of successful simulations can use up a leader's room, and its excess is then told that the ledger is unavailable.

**Tests.** `a_simulation_does_not_spend_money_twice_that_moves_there_and_back`, `a_simulation_succeeds_while_its_balances_keep_changing_above_its_need`.

## Several EVM ledgers

Two EVM ledgers were still only asked twice. The plan was to keep the claims of the part's run, and fit them again after each cut. Running the part again is simpler, and needs nothing new of the engine.

**Fix, from format 12.** All EVM ledgers but one watch the part's answer. The leader runs it again after each entry that runs singles or holds parts. An answer holds whichever way the open parts go, so a settling cannot change it.
The watch fails if the answer changes, or is ever in doubt. The remaining ledger is asked meanwhile, and can wait for its open parts. So the ledgers take turns in that role over the three tries.

**Cost.** A success on several EVM ledgers takes four round trips in place of two. Those runs come out of the budget of queries, and may overdraw it by 20 ms.
If open parts keep getting in the part's way on two of its EVM ledgers, the simulation is in doubt, where it used to wait for a gap on each. That was reasoned, and not measured.

**Tests.** `a_simulation_does_not_spend_money_twice_that_moves_between_two_evm_ledgers_and_back`, which was an expected failure, and `a_simulation_on_two_evm_ledgers_succeeds_while_every_round_pays_its_shop`.

## What is left

Until the switch to format 12 a ledger may run the last release, which cannot watch. So all are only asked twice.
`before_the_switch_a_simulation_does_not_spend_money_twice_that_moves_there_and_back` is expected to fail.
