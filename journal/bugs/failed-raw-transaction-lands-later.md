# A raw transaction that was told as failed can land later

**Found by** a reading of the code. A transfer fails for lack of funds. The account is filled, anyone who has the bytes sends them again, and they land.

**Cause.** A failure is in no block and leaves the nonce unused, and Ethereum's signature has no expiry. The status of the wrapper, which has the id, never changes. Each send makes a new wrapper.

**For a lack of ether, no fix is possible.** Take two runs. In one, the owner fills the account and makes the payment anew. In the other, the owner fills it and a stranger sends the old bytes. The nonce and the constant fee are the same, and signatures are deterministic,
so the ledger sees the same bytes in both. The first must land, or the owner could never make that payment. So the second lands too.
The bytes would differ only if the failure used up the nonce. A replay of the blocks could reach that state only if they held the failed transaction, which the brief's third promise forbids.
Ethereum is the same for whatever it refuses to include.

**That proof was wrongly taken to cover reverts too.** It assumes that the owner must be able to land the same bytes. After a revert, no user of Ethereum expects that: the nonce is gone there, and the transaction is dead for good.
The owner can make the same payment with other bytes, by changing the gas limit by one.

**Fix, from format 11.** The ledger remembers the hashes that have reverted or halted at each sender's present nonce, refuses them as `reverted`, and forgets them when the nonce moves. They are in no block, so they are kept in the checkpoint's head.

- A stock wallet that tries again would estimate the same gas, sign the same bytes and be refused for ever. Adding the number of the sender's reverts to each estimate solved that. It was taken out again once gateways varied their estimates at random, to keep equal payments apart.
- Failure is free, so the list needs bounds: 64 for a sender and 65,536 in all, oldest out first. Refusing new transactions when it is full was the other choice. That would let a flood, at no cost, stop everyone from sending.

**What is left.** A transaction that was refused without running to a revert, as for a lack of ether or a gap in nonces, can land later. So can a revert that has been pushed out, which takes 1,024 funded accounts, or one from before the switch.
To be sure, land any other transaction with that nonce. A signed bundle has an id and an expiry, and cannot land after it has failed.

**Tests.** `a_raw_transaction_that_has_reverted_never_lands_but_another_with_its_nonce_does`. The fuzzer sends reverted bytes again, and the audit looks for them in the blocks. `a_raw_transaction_that_could_not_pay_never_lands` is expected to fail.
