# A raw transaction that was told as failed can land later

**Found by** a reading of the code. A transfer fails for lack of funds. The account is filled, anyone who has the bytes sends them again, and they land.

**Cause.** A failure is in no block and leaves the nonce unused, and Ethereum's signature has no expiry. The status of the wrapper, which has the id, never changes. Each send makes a new wrapper.

**No fix is possible.** Take two runs. In one, the owner fills the account and makes the payment anew. In the other, the owner fills it and a stranger sends the old bytes. The nonce and the constant fee are the same, and signatures are deterministic,
so the ledger sees the same bytes in both. The first must land, or the owner could never make that payment. So the second lands too.
The bytes would differ only if the failure used up the nonce. A replay of the blocks could reach that state only if they held the failed transaction, which the brief's third promise forbids.
Ethereum is the same for whatever it refuses to include.

**What a sender can do.** Land any other transaction with that nonce. The reference now says so. A signed bundle has an id and an expiry, and cannot land after it has failed.

**Test.** `a_raw_transaction_that_has_failed_never_lands` is expected to fail.
