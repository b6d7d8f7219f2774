# After a restore, viem heard nothing until the chain was as long as before

**Found by** an independent test of the operator's tools.

**How it showed.** A network was restored from a backup of 30 s before. Ten transfers were then confirmed, and a running viem watcher never heard of them. With a backup that is a day old, it would be deaf for a day.

**Cause.** Its filter fails after a restore, as it should. viem then installs another, from the block after its last log. That block was of the replaced chain, and far beyond the restored one.

**Fix.** From format 12, a ledger keeps the block to which it last went back. A new filter whose `fromBlock` is yet to come tells from there, if the replaced chain can have been so long.

| other ways, only reasoned | why not |
| --- | --- |
| Refuse such a filter. | viem then searches with `eth_getLogs` from the same block, and is as deaf. |
| Tell from the newest block. | The events between the restart and viem's next poll would be lost. |

**Cost.** Until the chain has made up for the slots that it lacks, a filter that is meant for a block to come can get earlier logs too.

**What is left** (known issue 144c). A watcher of one contract uses `eth_getLogs`, and asks for none until the height has passed its own. One that comes back after that asks what any new watcher might. No answer can help either.

A quiet watcher whose last log is pruned asks for a filter from a pruned block, and hears 4444 from then on (found as 1046). To begin at the oldest block instead would hide a real gap from a watcher that was away.
The new filter does not name the old one, whose cursor could tell the two apart. So it keeps the error.

**Test.** `only_a_watcher_of_the_chain_that_was_given_up_goes_back_to_where_it_forked`. The case was run again with viem on real processes.
