# On an EVM ledger, a bundle failed for money that a saved one was about to bring

**Found by** an independent test of overlapping rounds, on real processes. Release 0.4.0 has it too.

**How it showed.** One bundle paid an empty wallet. Once that was acknowledged, a second spent the money, and failed as `reverted`. With no fault, a chain of six broke in 13 of 14 tries.

**Cause.** A bundle [waits for its lender](816-funds-that-a-saved-transaction-brings.md) only if it fails for a lack of funds. A token reverts instead.

**Fix.** A `transfer` step that reverts counts as such a lack. A `call` does not, since nothing says whose money it lacks, and the losers of a sale would wait for their own other purchases.

**Test.** `a_chain_of_saved_bundles_lands_on_an_evm_ledger`.
