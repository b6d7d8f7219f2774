# 861. A refund waited for the wrong sale

**Found by** an independent test of the shop, on real processes. While a paid `sell-ticket` waited for a ledger that was down, every refund of its organizer that failed as `not_owned` stayed pending.

**Cause.** The builder tells from a bundle's steps whom it may fund. It took every paid step to credit its signer, and every step to be short of its signer's funds. A sale credits its buyer, and a refund takes the holder's tickets.

**Fix.** `credited` and `debited` in `slot/deferrals.rs` go by the action. The same mistake was in `return-ticket`, `release-seats`, `earn`, which spends the merchant's points, and in `create-item` and `delist`, which credited nobody.

**Tests.** `a_refund_waits_only_for_a_sale_to_the_holder`, and "a hopeless bundle does not wait for a sale that can bring it nothing" in `e2e/lenders.test.mjs`. The other actions have none.
