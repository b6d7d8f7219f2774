# A second consent, after an `accept` that the owner had not heard of, stranded the ledger

**Found by** an independent test of the operator's tools, after the fix of 853 had brought it.

**How it showed.** The owner moved a host while the operator accepted its first consent. The accepted replicas' data was deleted, and the operator refused the second charter for want of a majority.

**Cause.** No replica runs that could tell the owner of the acceptance. `accept` took the second consent for a replacement of running replicas.

**Fix.** Only a later consent neither wants nor drops any listed replica. `accept` then revokes those, and takes the charter as it would a first consent. The owner signs one only before it has given any replica its keys.
An old copy of the owner's folder could sign one later, and take a serving ledger back to the cut. So no replica may answer, and every archive must answer that it has none of the ledger's log.

We rejected keeping the numbers and changing the addresses, since no command ever moves a node. Refusing every second consent would leave no way to mend a wrong address.

**Cost.** That `accept` needs all the ledger's archives.

**Test.** `a_host_moves_after_an_unheard_acceptance_but_not_once_the_ledger_has_served`.
