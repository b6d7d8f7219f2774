# `PREVRANDAO` gave zero in a call at a block's number

**Found by** an independent test of EVM ledgers and clients. The same call at `latest` failed by name.

**Cause.** Calls on earlier state had a copy of the ledger's rules, which was made at start-up.

**Fix.** There is no such copy.

**Test.** `a_call_at_an_earlier_block_has_no_randomness_either`.
