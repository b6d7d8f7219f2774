# A raw payment that landed was told as refused, or as having changed nothing

**Found by** independent tests of clients and of their records.

**How it showed.** A payment landed, the policy then denied its payee, and the same bytes got -32003. And viem's `fallback` repeated a send at a second gateway,
and showed only its "this call changed nothing: make the same call again". The customer paid twice.

**Cause.** Both answers were true of one call, and were taken to be about the transaction.

**Fix.** After a lasting refusal, the gateway asks whether the transaction has landed, which costs one read. A passing error now says that the transaction may have landed, and to send the same bytes.
Calls that are refused on admission, or within a batch, get the same codes and words.

**Tests.** `a_denial_is_told_only_of_a_transaction_that_is_known_not_to_have_landed`, and `payThroughOutage` in `e2e/eth/payments.mjs`.
