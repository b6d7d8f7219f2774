# The fuzzer of EVM ledgers

## The problem

An EVM ledger promises that a held part will succeed, and runs it only later, on another state. A flaw in the guards is a
payment without its ticket. The first prototype had such a flaw, and no real contract showed it. So the guards need a
check that does not share their reasoning.

## The design

`crates/verify/evm-fuzz` drives `sb_evm::Evm` through its public methods. The judge is unmodified revm, made afresh for
each transaction, on a state of its own. It reads no claim. After each admission it runs the open parts in every subset
and order if there are at most four, and otherwise in eight random orders. It requires that:

- each held part succeeds in every fate, through the same opcodes, calls and values;
- a sure failure fails in every fate, and a call that is answered has that answer in every fate;
- state, gas and logs equal the judge's after each cut and settling;
- every word that changes in some fate is in doubt;
- any subset of a check's *yeses* can be held, in any order;
- a replica that restarts from the bytes of its claims answers like one that never has.

A history has 12 commands. Of 32 histories, 29 run on generated bytecode (three of them beside an issuer who changes
grants and the cap), two on one of 13 real tokens under three settings of the compiler, and one on the shop.

It does not judge fuel, of which revm knows nothing. Its random raw transactions are all of EIP-1559. Histories are small, so
they never reach the bounds on rows or claims.

## What was found

Both flaws were found by reading the guards, by a reader who had not written them. Each has two tests in `stories.rs`.

| flaw | effect | random histories that showed it |
| --- | --- | --- |
| A call that ran out of gas in paying an empty account did not hold the account empty. | A held part reverts, or a sure failure is not sure. | 57 of 20,000 |
| The fuel for following a single counted against the most that it may have. | A valid single fails for good, if it or the one before it meets a hold. | none can, since it is about fuel |

With both mended, the seeds 0 to 999,999 showed no breach, in 57 minutes of CPU (3.4 ms each):

| in 1,000,000 histories | |
| --- | --- |
| parts held; on a word that another may change; drawing from a counter that another may raise | 3,288,396; 1,189,192; 165,717 |
| singles landed; on a word in doubt; raw | 3,252,023; 866,648; 742,978 |
| sure failures beside open parts; calls answered beside them; restarts beside them | 2,719,372; 230,179; 472,079 |
| distinct fates | 26,091,776 |
| transactions short of fuel, and so not judged | 97 |

An earlier form of the generator ran another million, after the first flaw was mended, with no breach.

## How much it can see

**The planted bugs.** It catches all 29 of `Bug::IN_EVM_GUARDS`, and `singles-ignore-holds`. Only the judge's word
counts, and not the ledger's doubt of its own claims. The median bug shows in about 20 of 5,000 histories. The two rarest,
`evm-single-keeps-rows` and `evm-balance-ignores-fee`, first show at the seeds 7,867 and 8,158. All 30 hunts take
two minutes of CPU.

A flaw shows only if a part shares a word and uses it in the one wrong way. Any other use that pins the word hides it. So
short contracts with few kinds of statement find more than rich ones. These are the histories of 4,000 that showed a
bug, after each change to the generator. Counts this small are noisy.

| change | `revert-keeps-tags` | `no-gas-margin` | `value-needs-no-funds` | `fee-is-exact` |
| --- | --- | --- | --- | --- |
| at first: half of one theme's statements | 0 | 1 | 1 | 1 |
| one to five of them; slots nearer zero; a function that stores and reverts | 3 | 0 | 8 | 0 |
| often one statement to a function; a theme of counting by one with little gas | 1 | 10 | 13 | 3 |
| a statement that counts around a reverted call; one signer for a bundle's steps | 12 or more | 6 | 4 | 2 |

A wrong guess was that slots nearer zero would be enough to bring out the flaws about gas. They were not.

**Bugs that it was not tuned on.** The generator was tuned on the planted bugs, so they flatter it. To measure that, 23 other
one-line flaws were put in the guards, such as an offset that may move. It caught 16 within 15,000
histories. What became of the other seven:

| missed flaw | now |
| --- | --- |
| `CALLDATACOPY` or `RETURNDATACOPY` drops tags; `NOT` keeps its sign | New statements catch each within 3,000 histories. |
| `CODECOPY` leaves a stale tag; no slack for a payee that may empty; no 2,300 in the margin | Still missed, within 15,000 histories or more. A story catches each. |
| The most that a fee can be counts the refund. | Nothing catches it. It may be harmless: a store's slack of 20,000 seems to cover a lost refund too. |

A 24th, `SLT` taken for `LT`, seemed to be missed too, but had been planted where it did nothing. Planted properly, it
shows in 3 of 15,000 histories of the present generator, and in a story.

The new statements redrew the seeds, and three of the first 16 then needed 19,000 to 79,000 histories. So the 3,000 that
`scripts/test` runs are no proof. **After a change to the guards, run a million**, with the command in `docs/internals/testing.md`.

## A second reading

Another independent reader looked where the fuzzer does not. No held part could be made to fail or stray. These were found:

| flaw | effect | now |
| --- | --- | --- |
| Fuel was counted from the memory that a frame had asked for, even if it could not pay. | `MLOAD` at 2^64 - 1 overflowed, and the replica panicked. An `eth_call` from anyone was enough. | It is counted from the memory that the frame has. |
| Each key made from a counter kept up to 700 bytes, for 4 fuel. | One part took 132 ms and 105 MB, with fuel for 15 ms. | After 4,096 keys the counter is pinned: 4 ms. |
| A part's columns were searched for each of its words, at every cut and settling. | A part with 195 counters cost 34 ms each time. | After 128 columns its counters are pinned: 8 ms. |
| A step could name a payment and not claim it. A check on real processes found this. | A call to a mistyped address took the money. | The step fails. |

The times are from single runs on a busy machine. The fuzzer missed the panic because its offsets never came near 2^64. A smaller
one only made the transaction short of fuel, which it does not judge. `extremes.rs` now gives every opcode extreme operands, runs random
bytecode, and sends legacy and access-list transactions at extreme prices beside a held part.

These showed nothing:

- By reading: the bounds on rows when holds are made anew, refunds and the calldata floor, grants and the cap, warm slots
  under moving keys, a payment left in transient storage by an invalid transaction, raw steps in bundles, and restarts.
- 600,000 histories from a throwaway generator that shares none of the statements, before the rule on payments. It had
  `CREATE2`, `SELFDESTRUCT`, the beneficiary, transient storage, parts of up to three steps, and reads with extreme fields.
- With all four mended: 500,000 random contracts, and the seeds 2,000,000 to 2,999,999. All 30 planted bugs are still caught.

Not measured: making the holds anew at the bound of 1,048,576 claims. By the figure above it would take about a second.

## Real contracts

With 320 buyers for 300 tokens, nine of the 13 samples hold all 300 at once, and four hold one. Neither the compiler's
setting (plain, optimized, via IR) nor an empty counter made any difference. `sharing.rs` asserts the table in `docs/guides/evm.md`.

The compiled contracts are committed in `contracts/out`, so that building needs only cargo. `scripts/test lint` compiles
them again and compares, which takes 20 s. The genesis writes storage directly, as a stream. A test runs the
constructors on revm and compares the slots.
