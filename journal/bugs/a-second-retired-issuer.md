# `add-ledger --genesis` took a file that named the second retired issuer

**Found by** an independent test of [the fix for retired issuers](201-retired-issuer.md). After handovers from A to B to C, a file that named B was taken.

**Cause.** The check knew only the issuers in the network file, and ledgers keep no list of past ones.

**Fix.** If a ledger has another issuer than `init` was given, or none answers, any key but a present issuer needs `--issuer`.

**Cost.** After a handover, another party's genesis needs that flag too. Handovers that end at the first key again are not noticed.

**Test.** `retired_keys_have_no_rights_on_added_ledgers_and_cannot_mint`.
