# Free endless loops failed and delayed others' transactions

**Found by** [an independent check of EVM ledgers](../runs/independent-check-of-evm-ledgers.md) (known issue 40), and by readings of the code.

| cause | fix | test |
| --- | --- | --- |
| A block was filled by weight, as if each single were a payment. Loops burn four times as much, so a cut could need 204,000,000 fuel, or 2.2 s. | Before it acknowledges a single that may loop, the leader reserves four times its weight. A cut of loops then burns 60,000,000. | `a_cut_is_given_no_more_endless_loops_than_it_has_time_for` |
| Six looping singles took all the shared fuel, and so did looping parts in three contracts. Heavy transactions then failed as `too_busy`. | From format 10, singles and parts have one rule. Once failures have burnt a third, each further contract can burn only a sixteenth of the rest. | `endless_loops_in_many_contracts_leave_fuel_for_a_heavy_single_and_a_heavy_part` |
| The step that failed was blamed, whichever had burnt the fuel. | The costliest step is blamed. | `a_contract_is_not_blamed_for_the_fuel_that_an_earlier_step_burnt` |
| A part got no shared fuel if a step on another ledger named a looping contract's address. | From format 10, only the contracts that it calls count. | the second test above |
| An access list cost no fuel. | From format 10, each entry costs a look-up. | `an_access_list_costs_fuel` |

**Cost.** A block holds 6,000 ordinary calls of contracts other than the ledger's money, where it held 24,000. Payments in ether and in that money keep their room.

**Rejected.** Reserving every single's whole fuel would have cut payments to a quarter too. Trying each single before it is saved proves nothing, since a contract can loop only at the cut.

**Measured.** `scenarios/evm-flood.toml`, with a tenth of its accounts, and the whole network and the driver on three cores. Each cell is one run of a release build. None had a violation.

| share of its rates | | 0.2.0 | with the fixes |
| --- | --- | --- | --- |
| 0.1 | longest checkout; bounds missed | 1.2 s; none | 1.2 s; none |
| 0.4 | the same | 1.4 s; none | 1.5 s; none |
| 1 | longest checkout and transfer | 62 s and 63 s | 22 s and 26 s |
| 1 | checkouts and transfers refused | 52% and 69% | 31% and 52% |
| 1 | checkouts that failed; elections | 543; 14 | 0; 1 |

The full rates were not run without the flood, so three cores' own share in that is unknown. In the independent check's `flood:heavy`, `loops_delay_no_single` had 32 breaches on 0.2.0, and none with the fixes.

**What remains.** Loops in dozens of contracts, each deployed with a grant, still leave little shared fuel (`endless_loops_in_a_hundred_contracts_leave_fuel_for_a_heavy_part`). A single that meets an open part is run several times, each with its own fuel, and that is not reserved.
The ledger's money is trusted not to loop. Looping parts still take the time of checks, so checkouts can wait.

**A lead that was not a bug any more.** 24,000 raw sends that revert with 60 kB each had taken a gateway to 973 MB. Their answers now count against its memory for fetched and unread answers, and the same script reaches 264 MB.
