# Early singles

## The problem

With [rounds](rounds.md) a bundle took 70 ms, and a single still waited for the cut: 1,004 ms at the p99 of `tidewell`. The cut was also the hot ledger's longest turn, and every round waited for it.

A single cannot join the open block, whose own section is signed. So one that runs now takes a place in the *next* block, and the chain has it after parts that land later.
A prototype did that for every plain single. Its failures had reasons that no point of the chain bore out. With that mended, the bundles of `busy-wallets` took 1,117 ms, and up to 3,302.

The rules that came of this are [E1 to E6](../docs/internals/protocol.md#early-singles).

## Three views of one key

The prototype showed builders the early singles as holds. A bundle that a hold leaves in doubt is never failed, and a busy wallet always has an early single. So its losers waited from cut to cut.

| who | sees | why |
| --- | --- | --- |
| a client | all early singles | They have been told. |
| a builder that fails a bundle | none of them | The chain has that state. The look ahead spares a bundle that they help, for one cut, as it always did for saved singles. |
| a round's read | their debits, and not their credits | A bundle that needs a credit is then a loser with one cut to wait, as before. Credits under a ceiling do show, or the ledger would veto the part. |

Each counter keeps how far it has been below and above its present value. That is tighter than the sums of debits and credits, and parts shift it for free.

## What waits

- **Every failure.** Whether it is true in the chain depends on parts that are yet to come. One that fails both with and without the early singles could be told at once. That is not built, since a single that is sent right behind the bundle that funds it would then fail.
- **A single on a key that parts need.** Nobody knows the next part, so no rule can promise that none is ever held up. The rule goes by the last 8 slots, and only by debits that leave little. So rich wallets and merchants cost no entry.
- **A single behind a part that has waited.** Every early single relies on the cap, so a bundle that sets it could have starved. Each cut tries 1,024 staged bundles, and reserves the keys of those that only early singles have held up.

An early single may expire before its block is cut, if the ledger goes down. Letting replays judge it by an earlier slot would have changed every checker of chains. Instead the block takes the last slot in which none had expired. That costs the ledger's bundles one more slot after such an outage.

## Figures

All are from five cores of a busy machine, with real processes, disks in memory, and a clean audit.

`tidewell` on five ledgers at half its rate, in one run: singles took 40 ms at the median and **64** at the p99, and bundles 42 and 70. Only listings waited more often than one in a hundred, since bundles write the same cells.

`busy-wallets` ran on its four payments ledgers, with the traders at full rate and 500 tills a second. The machine's other load moved the median, so that is given too.

| | bundles' p99, ms | their median |
| --- | --- | --- |
| before | 484 | |
| early singles, with credits always early | 486 | 44 |
| the look ahead counts the saved singles' *net* effect, with no early singles | 387, 288, 324 | 72, 45, 44 |
| the same with early singles, alternating with the row above | 393, 407, 369 | 50, 48, 46 |
| **and a wallet that parts draw low takes no early credit either** | 392, 351 | 82, 72 |
| the same, with 60 slots in place of 8, which was not taken | 352, 349 | 76, 69 |

**Wrong guess: a credit is in nobody's way.** It looked so until the net effect was counted. On a busy wallet the credits ran early and the debits waited. A loser may not fail while a told credit covers it, so it waited for money that was as good as spent.
That cost about 80 ms. With the last rule, the p99 is 280 to 310 above the median, against 240 to 315 without early singles. Those runs were on a busier machine, and did not alternate with runs without early singles.

`examples/hot_thread` has one leader take 100,800 singles and 25,200 parts a second. These are two alternating runs each, from before the last rule.

| | the cut's turn, ms | the longest turn of any kind | all, µs an item |
| --- | --- | --- | --- |
| singles at the cut | 229, 170 | 229, 170 | 6.79, 5.80 |
| early singles | 2, 14 | 9, 14 | 6.21, 6.95 |

So the stall is gone, and the whole cost is the same within the noise of those runs.

## The checks

The audit no longer takes a single's outcome to prove its block's cut. It asks instead that a read be some start of the open block's parts together with some start of the next block's singles, with all that had been seen.
A bundle's failure must be true in the chain, and also with the singles that had been told. The first version looked up senders while it held the index's lock, and hung on the first real run, though 100 seeds had passed.

Eight deliberate bugs each fail a story. `spend-early-credit` at first did not: the hidden credit kept the builder from offering the part. The model check has no early singles.

[A later trial](early-singles-and-bundles.md) traced what bundles lose by them, and made the rule for cells finer.

## Not done

- EVM ledgers. A raw transaction that is sent again could at least hear at once that its nonce is used.
- A single that met an open part is not tried again when that is settled.
