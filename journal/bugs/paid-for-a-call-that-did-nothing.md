# A buyer paid for a call that did nothing

**Found by** an independent test of a resale. The seller's `safeTransferFrom` named the wrong EVM ledger, where the token's address has no code. On Ethereum such a call succeeds, so the payment landed and the ticket stayed.

**Cause.** A bundle is atomic over the success of its steps, and for a call that meant only "did not revert". `PAYMENTS.claim()` protects a purchase from a box office, but a stock token claims nothing.

**Fix, from format 11.** A `call` with data fails as `not_found` if it finds neither code nor a precompile. And an `expect-log` step fails unless the call before it has emitted a certain log.

| a step that succeeds and does nothing | now |
| --- | --- |
| data for an address without code, with or without ether | fails |
| a contract that swallows a revert (EntryPoint, Safe, multicall), returns `false`, has an open fallback, or is a proxy of nothing | caught by `expect-log` |
| a `transfer` whose token does not return `true`, an unclaimed payment, an issuer's step by a stranger | failed already |
| a call without data | still succeeds: it is how ether is sent, and how a party signs a bundle in which it does nothing else |
| a raw transaction | as on Ethereum. It is always alone, so nothing is paid for it |

## How to name the log

| option | for | against |
| --- | --- | --- |
| A field of the call | One step fewer | A third EIP-712 type, a third binary form of a step and of a packed block. Every wallet and every checker of receipts would have to learn them. |
| A checking contract, called as the next step | No change to the ledger | Contracts cannot see logs, and state does not show that *this* call did it. Each user would deploy one. |
| **A step of its own** (chosen) | Encoding, hashing and signing do not change at all, so an older SDK signs it and checks its receipt. | It takes one of 16 steps, weighs 2, and is the only step that is no transaction. |

The pattern is a prefix of the topics and then the data. That covers a mint of any number, and the EntryPoint's `success` before its varying gas. A wildcard word was left out: any value for it, such as all ones, is also a real amount, and would silently weaken a check.

## Held parts

Logs were allowed to vary between a vote and the settling, which is what lets many mints share a slot. A check at the vote alone would therefore not hold: a part that expects token 1 could get token 2.
So a tracked run pins whatever moves in the compared words of each log whose contract and topics fit. The path is fixed, so such a log comes in every fate, with the same words. Other logs can only add matches.
The planted bug `evm_expected_log_varies` leaves the pins out, and the fuzzer must catch it. Settling checks the logs once more, and would raise the alarm for an owed part.

The rule on code is applied only when a part is tried, never when it is settled. So a part that was held before the switch still lands, and code never goes away under a later one.

**Tests.** `idle_calls.rs` in `sb-evm`; half of the fuzzer's histories, of which half switch with parts open; four lies in `the_audit_catches_each_lie_about_an_evm_ledger`; `e2e/evm.test.mjs`.
