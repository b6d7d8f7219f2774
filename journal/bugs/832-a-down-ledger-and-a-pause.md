# With one ledger down, a pause of two hosts stopped all bundles

Found by: an independent test of the known issues, on real processes. It was known issues 10b, 10c and 10f, and part of 711.

**How it showed.** A ledger with no part in any bundle was down. Two hosts were paused for 3 s. From then on, 40 of 40 bundles between two healthy ledgers were refused as overloaded, until the operator vouched.

**Cause.** Rule 17. A builder group whose archives may have been put back with it counted nothing as archived until it had heard every ledger.

**Fix.** Once every ledger and gateway within reach has borne its log out, the leader counts the restarted archives for its own lead, and withholds only what the silent ledger may know. `rollback/unheard.rs` has the rule.
From format 12, a group that does wait answers 2002, and not "overloaded".

**Tests.** The stories in `unheard_ledgers.rs`, and the model check of the same name. Three stories asserted the wait, and now assert that bundles land and denials wait:
`after_a_power_cut_only_denials_wait_for_every_ledger_or_for_the_operator`, and the two in `paused_archives.rs` that begin with `denials_wait`.
`without_archives_bundles_are_refused_at_once_and_land_within_5_s_of_their_return` now expects 2002 in place of 1013.

**Given up.** If the builder group, its archives, the gateways and every running ledger are really put back, and only the silent ledger knows, new bundles are confirmed. The group stops when that ledger returns, and the restore loses them, as it does singles.
A forgotten bundle with no part on that ledger can end otherwise than it was told.

**Left.** All bundles still wait if the silent ledger was in a link that is not known to have ended before the doubt. Expected failure: `bundles_go_on_without_a_ledger_that_has_gone_down_in_a_link_as_the_archives_restarted`.
While the doubt lasts, a change of the builder's leader costs 1.5 s more, and the failures of bundles that the last leader took read as `unavailable`.

**An independent test of this fix** showed the last thing that is given up, on real processes. With every disk put back but those of one down ledger, a bundle that had landed was sent again, and failed for lack of funds. 0.4.0 waited.
The fix was kept: that bundle has no part on the down ledger, its effects went back with both its ledgers, and the case takes the faults of known issue 2a, which now names it. The old bug took a pause of 3 s.
To withhold the failure of every id that could have been alive before the doubt would close it. Honest failures would then wait for up to ten minutes after such a pause. That has not been tried.
