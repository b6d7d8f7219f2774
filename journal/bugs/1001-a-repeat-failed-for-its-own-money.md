# 1001. A repeat failed for the money that its order had taken

**Found by** an independent test of references, on real processes. With 100 ms more for each fsync of the keeper, 10 of 52 repeats that overlapped their order failed as `insufficient_funds`, and not as `reference_used`. It was in no release.

**Cause.** With overlapping rounds, the keeper can answer the repeat's read before it holds the order, and the money's ledger after. The repeat was then judged on the money's ledger alone.

**Fix.** A bundle is not judged while one with its reference is linked, or has ended since its reads went out (`repeats` in `rounds/losers.rs`). It is tried again instead.

**Test.** `a_repeat_beside_a_slow_keeper_does_not_fail_for_the_money_that_its_order_takes`.
