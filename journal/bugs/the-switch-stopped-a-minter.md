# The switch to format 10 stopped a rightful minter

**Found by** an independent test of [the fix for retired issuers](201-retired-issuer.md). The issuer had given the stock money to a treasury key. After `switch-format`, neither could mint.

**Cause.** The rule asked that the owner be the issuer, even where no key had been retired.

**Fix.** The rule does not apply while the ledger has its first issuer.

**Cost.** A ledger cannot tell an owner whom a retired key chose in good faith from a thief. So a handover still stops a treasury, and if both date from format 9, the switch does. Nor can it tell that the first issuer has come back, which lifts the rule again.

**Test.** `the_money_of_format_9_is_minted_by_any_owner_until_a_handover`.
