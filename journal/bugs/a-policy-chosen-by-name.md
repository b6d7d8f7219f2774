# The parking example's policy was skipped on a parking ledger with another name

Found by: an independent tester of the clients, on real processes.

**How it showed.** After `parking admin add-ledger garage-0 --kind parking`, a stranger parked in a staff garage. Nothing warned.

**Cause.** A `PolicyMaker` was given only the ledger's name, so the example chose by how the name begins.

**Fix.** It is given the ledger's `LedgerInfo`, and the example chooses by `kind`. It is no longer called for builders and gateways.

**Test.** `a_ledger_of_our_kind_is_added_with_our_policy_and_one_of_a_misspelt_kind_is_not`, in `cargo test -p parking`.

**Cost.** A team's `PolicyMaker` must change its first parameter.
