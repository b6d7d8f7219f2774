# A retired key could end minting for good

**Found by** an independent test of [the fix for retired issuers](201-retired-issuer.md). On a stock EVM ledger from format 9, the retired key called `renounceOwnership()`.

**Cause.** The ledger guarded the money's supply, and not its owner.

**Fix.** From format 10, once the first issuer has handed over, the owner can change only to the present issuer.

**Cost.** A later issuer cannot give the money away or renounce it, just as on a new stock ledger. The old key must still make the transfer. Failing `become-issuer` until it has was rejected: a thief who took the money first could then block the handover.

**Test.** `a_retired_key_can_give_the_money_of_format_9_only_to_the_issuer`.
