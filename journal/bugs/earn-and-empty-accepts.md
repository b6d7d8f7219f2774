# `earn` drained a denied account, and a seller could accept an empty name

**Found by** reading, and shown by the tests below.

**Cause.** A policy looked only at a step's `from` and `to`, but `earn` takes its points from the payee of another step. Nothing checked the names in `accepts`, so `[""]` made an event that nobody could buy from.

**Fix.** The policy also looks at that payee. Refusing an empty name [was undone](an-applied-bundle-called-invalid.md), and came back for new ids only.

**No bug.** `earn` fails as `overflow` if the points due are above 2^53 - 1. That reason is true, since no account could hold them, and the audit's model gives it too.

**Tests.** `nobody_earns_points_out_of_a_denied_account`. `a_seller_cannot_accept_an_empty_name` is expected to fail.
