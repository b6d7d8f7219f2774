# An overridden ledger never served again if it had a damaged link open

Found by: an independent tester of the core's fixes, on real processes.

**How it showed.** A follower of a ledger died between a seal and its certificate. Later the builder group was overridden on a disk on which that link was damaged, and then the ledger was overridden on that follower.
It had not served 90 s later, and about 2,700 bundles lacked their parts on it. With no link open, or with no damage, it served after 10 to 12 s.

**Cause.** [The search went past the damaged link](a-damaged-link.md), but nobody could make its certificate. A ledger takes back no part that it has open, so the delivery never got past that link.

**Fix.** Before it delivers anything, the builder group settles each damaged link that the search has met and the ledger has open (`lost_parts/finish.rs`). It decides nothing anew.
Each open part ends as another ledger has settled it, by a certificate that the group itself had signed. The other ledgers vouch anew for the commits, as they do after an override of the builder group.
If any part is in no such certificate, or two of them differ, nothing is settled, and the group logs *a damaged link stays open*.

**Test.** `cargo test -p sb-sim --test stories damaged_link_that_is_open`, with commits alone, and with a part that was void and landed in a later link. On real processes, the tester's story now serves after 13 s.

**Cost.** A few calls, and only after such damage. The leader signs that certificate by itself, as it does for the links that an override has left in doubt (known issue 6).

**What was not done.** To void the whole link and restore its commits would have been shorter. But a restored part is run again, after the singles that came later, and can then fail.

**What is left**, as part of known issue 9:

- No other ledger has settled one of the open parts, because they missed that link, or vetoed all their parts of it, as an independent tester saw on real processes. To void it for that reason could split its bundle, since a ledger that shows nothing may have pruned or lost a commit.
  `an_overridden_ledger_serves_again_though_it_alone_has_sealed_a_part_of_a_damaged_link` is expected to fail.
- By reading, and with no test: the search still waits for a damaged link that another ledger has open. And a damaged link that is older than where the search ends stays open, with its holds, though the ledger serves.
