# A raw transaction that was told as failed can land later

**Found by** a reading of the code. A transfer fails for lack of funds. The account is filled, anyone who has the bytes sends them again, and they land.

**Cause.** A failure is in no block and leaves the nonce unused, and Ethereum's signature has no expiry. The status of the wrapper, which has the id, never changes. Each send makes a new wrapper.

**A wrong proof, that a lack of ether has no fix.** Take two runs. In one, the owner fills the account and makes the payment anew. In the other, the owner fills it and a stranger sends the old bytes. The nonce and the constant fee are the same, and signatures are deterministic,
so the ledger sees the same bytes in both. The first must land, or the owner could never make that payment. So the second lands too.
The bytes would differ only if the failure used up the nonce. A replay of the blocks could reach that state only if they held the failed transaction, which the brief's third promise forbids.
Ethereum is the same for whatever it refuses to include.

**Its error.** It assumes that the owner must be able to land the same bytes. That is only a cost.
The owner can make the same payment with other bytes, by changing the gas limit by one.

**Fix, from format 11.** The ledger remembers the hashes that have reverted or halted at each sender's present nonce, refuses them as `reverted`, and forgets them when the nonce moves. They are in no block, so they are kept in the checkpoint's head.

- A stock wallet that tries again would estimate the same gas, sign the same bytes and be refused for ever. Adding the number of the sender's reverts to each estimate solved that. It was taken out again once gateways varied their estimates at random, to keep equal payments apart.
- Failure is free, so the list needs bounds: 64 for a sender and 65,536 in all, oldest out first. Refusing new transactions when it is full was the other choice. That would let a flood, at no cost, stop everyone from sending.

**Fix, from format 12.** Every other sure failure at the sender's present nonce is remembered too, with its reason, and the same bytes get that reason again. `held`, `too_busy` and a gap are not: the manual tells their senders to send the same bytes.

- A sender needs no ether to fail for the lack of it. So those without any have a list of their own, and cannot push out the rest.
- A plain payment had the estimate 21,000, so a stock wallet would have signed the dead bytes again after a top-up. [Its estimate now varies](204-overlapping-equal-payments.md#plain-payments).

**Cost.** A program that sets `gas` to 21,000 itself, and repeats a payment after a top-up, fails until it changes the gas limit. The error says so. On Ethereum that payment would land. A checkpoint's head can grow by 3 MB.

**Tests.** `a_raw_transaction_that_has_reverted_never_lands_but_another_with_its_nonce_does`, `a_raw_transaction_that_could_not_pay_never_lands`, `a_lack_of_ether_is_remembered_across_restarts`, and `payAfterTopUp` in `e2e/eth`.
The fuzzer sends reverted bytes again, and the audit looks for them in the blocks.

## What is left

A failure that has been pushed out of its list can land, and so can one from before the switch. To be sure, land any other transaction with that nonce. A signed bundle has an id and an expiry, and cannot land after it has failed.

**No bounded memory closes that.** Keys are free, a failure is free, and the bytes never expire. So a stranger can have any set of transactions fail, out of as many as he likes. A ledger with fewer states than there are such sets has the same state after two of them.
For a transaction that is in only one of the two, it must then land what it has told to have failed, or refuse what never failed. The other way out is to stop telling failures once a list is full, which lets one flood take every wallet's errors away for good.
`a_raw_transaction_that_has_failed_never_lands_however_many_others_fail` is expected to fail.
