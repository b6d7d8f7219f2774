# A ledger that was late with its revision made every home unknown

Found by: an independent check of the promises (`unknown_only_if_missed`), once, during an override on a very busy machine.

**How it showed.** A gateway answered five calls with `unknown_home`, though no group had been added.

**Cause.** A gateway [believes no builder group](32-a-stale-gateway-and-an-old-builder-group.md) while most ledgers have a later revision and have not shown it. It gave the same reason for that as for a revision that names another home.

**Fix.** It says `unknown_home` only if a ledger has shown another home for that id, and otherwise `unavailable`. It withholds the same answers as before.

**Test.** `a_home_is_called_unknown_only_once_a_ledger_has_shown_another`. The race was not repeated on real processes.
