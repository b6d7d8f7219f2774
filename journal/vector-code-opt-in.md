# The vector code is opt-in

It no longer is: see [two-yeses.md](two-yeses.md).

**Problem.** `crates/core/signatures` ran on every processor that could run it, unless an environment variable said no. It is unaudited, and its yes
lets money move. Nothing in a report said whether it had run.

**Its Keccak counts too** (reasoned). It hashes the bundle into the digest that is signed, and the recovered key into the address that is
compared. A wrong digest would make one bundle's signature good for another, with `libsecp256k1` none the wiser. So one setting governs both.
The audit had also been hashing with it, through `eip712::bundle_digest`, and now never does.

| option | |
| --- | --- |
| a switch for the whole process | The smallest change. But `superbuilder run` times the floor and audits in one process, and would have turned it on for the audit. |
| a key in the network file | One team would choose for all. Whether to trust the code is each ledger's own risk. |
| a value, `SignatureCode`, that the host hands to the one caller | **Chosen.** Whoever has no such value cannot reach the vector code. |

The two entries into the vector code count their calls, so that a test on real processes can find the count at 0.

`signature_floor_us` is now timed with the code in effect, eight at a time, so it is a floor again. Older reports always timed `libsecp256k1`.

**Tests that cannot run.** Where the instructions were missing, six of the crate's seven tests compared nothing, and passed. Rust's harness cannot skip at run
time. A build script would describe the machine that built, not the one that runs. So the crate's tests use `libtest-mimic`, and are listed as skipped there.
