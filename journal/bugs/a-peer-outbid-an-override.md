# A peer outbid an override that had just begun

**Found by** the story for [another fix](a-builder-group-kept-a-loss-to-itself.md). It came with [resuming](85-needed-their-operator.md#resuming), so 0.2.0 does not have it.

**How it showed.** All replicas of a ledger ran on old disks, and had stopped. An override on two of the three was refused with "a later recovery has fenced the archives", or stopped just after its end.

**Cause.** A ledger resumes once every replica answers and only a fence stops them. A replica that is being overridden answers nobody, but its last answer counts for 500 ms, and its peers hear of its fence sooner.

**Fix.** A replica resumes only once that has been possible for a second. A declined override's ledger comes back that much later.

**Test.** `no_peer_takes_an_override_that_has_just_begun_for_a_declined_one`. Without the fix, 8 of its 12 cases fail.
