# A revoked creator had a grant on a ledger that was added during an outage

**Found by** an independent test of [the fix for retired issuers](201-retired-issuer.md). The only ledger that had revoked the creator was paused during `add-ledger`.

**Cause.** A ledger that did not answer was passed over. That suits a handover, which is made on every ledger, but a revocation is often made on one.

**Fix.** If any ledger does not answer, no creator gets a grant, and the command says so. In format 9 it refuses. A new ledger that has creators goes into service only once every ledger has answered again, also if `--issuer` was given.

**Cost.** The issuer must grant those creators anew. A network with `creators` cannot add a ledger in format 9 while another is down or runs 0.2.0.

**Test.** `a_creator_whom_a_down_ledger_has_revoked_gets_no_grant_on_an_added_one`.
