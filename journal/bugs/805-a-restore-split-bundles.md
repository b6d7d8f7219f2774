# A restore split bundles, and said that it split none

**Found by** an independent test of the known issues, on real processes. These were K1 and 712a.

**How it showed.** A buyer paid on one ledger for a ticket on another. After a restore the payment stood and the ticket was gone, though the command had printed "No bundle is split". The paying ledger had left since the cut, or its owner had refused the restore, or its owner had joined after the backup.

**Cause.** The sentence was a constant. It holds only for the groups that go back, and a restore took those from the newest network file, which leaves out a ledger that has left.

**Fix.**

- A restore from archives compares the file with the revisions that the builder groups have logged at the cut. A ledger that had yet to leave there goes back with the others, as a closed ledger on new replicas. Its key never leaves the operator's folder. If its log is missing, the restore is refused. If it was already closed at the cut and the archives have dropped its log, the restore says that pending bundles may be split, and asks.
- `Splits` works out which ledgers may stay behind, and the sentence is printed only if there is none. An owner that joined after a backup is found in the operator's folder, if that is at hand, or in a later backup. The restore then asks for `--accept-split-bundles`. Without the folder, it says that it cannot know.
- Only the owner still has the bundles after the cut. `owner restore` asks its newest old replica for those that it has applied since, prints their ids, and saves them as they were signed. The replica reads its blocks backwards, and its open links from memory. The operator's `leave --even-if-down` asks too.

A link records only when its last part was settled, so the list can have bundles of the link that was open at the cut. Going by the blocks' dates would have been simpler, but a link can be settled long after its block. A replica of release 0.4.0 cannot list, and the command then says so.

**Why an owner's bundles cannot be kept whole.** The operator has lost what the owner has kept. Either the owner's chain goes back without its consent, or the other parts run again, and they can fail on the restored state.

**Cost.** A restore from archives reads them once more if a ledger comes back. That ledger gets the settings of no earlier replica.

**Tests.** `a_ledger_that_has_left_since_an_archive_died_goes_back_with_the_others`, `a_restore_to_before_an_owner_joined_asks_before_it_splits_its_bundles` and `an_owner_is_shown_just_the_bundles_that_its_refusal_of_a_restore_would_split`. `a_bundle_stays_whole_though_its_owner_does_not_consent_to_a_restore` is expected to fail.
