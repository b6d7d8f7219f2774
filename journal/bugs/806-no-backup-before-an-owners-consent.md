# A restored network had no backup until every owner had consented

**Found by** an independent test of ledgers of other parties, on real processes.

**How it showed.** After a restore the operator's ledgers confirmed singles, and every `backup` failed: no archive had a log of the owner's ledger. So did a restore from an archive. A second loss took all that had been confirmed since.

**Cause.** A restore signs each log anew for the archives, and the operator has no key of an owner's. That ledger's past was only in the folder that is sent to its owner.

**Fix.** The restore keeps a second copy of that share in the operator's folder. Where no archive has the ledger's log, a backup or a restore takes it from there, up to the earlier cut. For a network that release 0.4.0 restored, it looks beside the operator's folder. The backup is an ordinary one. While the ledger awaits consent it has told nobody anything, so its old time does not count as the cut's.

Giving the archives the owner's signed runs was not tried: the last run can reach beyond the cut, and only the owner could sign a shorter one. Leaving the ledger out would split bundles.

**Another bug on the way.** A restore from archives moves a log to its newest checkpoint, and wrote the runs before that into the share too. The owner's command then refused them as not following the checkpoint. A log's first run may now begin before its checkpoint.

**Cost.** The operator's folder holds a copy of each owner's ledger after a restore.

**Test.** `a_restored_network_is_backed_up_and_restored_again_before_an_owner_has_consented`.
