# 923. A bundle that changed a busy sale never got its turn

**Found by** an independent test of overlapping rounds, on real processes. Fans bought 60 tickets a second, and paid on a ledger whose fsyncs took 250 ms. The organizer's `set-limit`, in a bundle of two healthy ledgers, waited until the purchases stopped, for up to 20 s. In 0.4.0 it took 0.5 s.

**Cause.** Each open purchase holds the event's terms for reading. With one round at a time, the writer was first in line in a round that met no holds. Once rounds overlap, some reader is always open, and later ones kept being linked past the writer.

**Fix.** A bundle that would be linked but for open readers *claims* the cells that it writes (`slot/claims.rs`). Later bundles that touch them are not linked until it has ended. Only someone who may write a cell can claim it, since the part must succeed, and a claim lapses after a slot in which its bundle was not tried.
A hold in the round's own simulation would not have done: the buyers of a far ledger are simulated in rounds of their own.

**Test.** `an_organizer_changes_a_busy_sale_whose_buyers_pay_on_a_slow_or_far_ledger`. The writer waits for about 0.5 s beside the slow ledger and 1.2 s beside the far one. Without claims it waits until the purchases stop.

## On an EVM ledger

A verdict does not say what a part depends on. The gap at a slot's end let the writer in while its readers' ledger took up to 60 ms for a write, and from 70 ms it waited for seconds.
Having each slot's review wait for earlier rounds to settle was tried, and changed no figure: it does not wait for a slow ledger.

**Fix.** A call that depends on an open part claims its contract. Anyone can bring that about with an open call of their own, so the claim lasts for one slot in four at most, and stops only later bundles that touch a slow ledger. The others leave a gap anyway.

| the readers' ledger takes, for a write | 60 ms | 70 | 100 | 150 | 250 | 350 |
| --- | --- | --- | --- | --- | --- | --- |
| the writer waits, in the simulator | 195 ms | 251 | 244 | 462 | 622 | 1,090 |

**Cost.** A stranger can hold up a slow ledger's buyers on one contract for a quarter of the time. Readers that reach the word through another contract than the writer calls are not stopped.

**Test.** `the_writer_of_an_evm_word_lands_though_its_readers_pay_on_a_slow_ledger`.
