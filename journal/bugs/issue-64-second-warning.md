# A subscriber did not hear that an unavailable id was in doubt

**Found by** [a fresh seed of the simulator](../runs/final-seeds.md). It was known issue 64.

**How it showed.** A subscription called an id `unavailable`. An override then left the id in doubt, and the subscription said no more.

**Cause.** A watch remembered that its subscribers had been warned, but not of what.

**Fix.** It remembers the reason, and warns again when that changes, at most every 2 s.

**Test.** `a_subscriber_is_warned_again_when_an_unavailable_id_is_in_doubt`.
