# Cheaper signatures

## The problem

Signatures were the only large items in [an otherwise flat profile](runs/the-cost-of-a-transaction.md): users' were 18% of all processor time near capacity, and users' and groups' were each 10% in `tidewell`.

No check is repeated for nothing. A single gets [two yeses](two-yeses.md) on its leader, and one more on each replica within a budget of 2,000 a second. A bundle gets two on its builder's leader, and one on each of its ledgers' leaders.
Near capacity, jobs have about 60 signatures (reasoned from the rate of calls), and larger ones would be no cheaper. So the checks themselves had to be.

## Users' signatures

The formulas for points were only half of the vector code's time. The profile showed the rest.

| what took the time | share of users' signatures before | the change |
| --- | --- | --- |
| choosing each digit's multiple, by masks that scalar code built bit by bit | 13% | Digits are laid out by position once, and vectors compare them. |
| fetching the generator's multiples from a table of 340 KB, one cache miss after another | up to 10% | All 264 entries are fetched first, in one loop. |
| an inversion for every eight keys | 5% | One for the job. A zero is set aside first, so that a forger cannot spoil its neighbours' keys. |
| carries after a product, and again after the sum that follows it | | Sums are added to the product's columns. A doubling has 8 runs of carries and an addition 12, where they had 12 and 16. |
| a multiplication by `beta` for each second half | | The total is turned instead, once for each digit. |

They were measured only together. In µs a signature, by `cargo run --release -p sb-signatures --example speed` on a busy Zen 5, one run each:

| job | 8 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- |
| two yeses, if the library's recovery in that run is 1: before | 0.66 | 0.54 | 0.52 | 0.45 | 0.46 |
| after | 0.55 | 0.42 | 0.36 | 0.34 | 0.33 |
| one yes: before | 0.23 | 0.22 | 0.21 | 0.22 | 0.21 |
| after | 0.19 | 0.16 | 0.16 | 0.16 | 0.14 |

A later run, while the machine was quieter, gave 0.39 and 0.19 for jobs of 64, or 13.6 and 6.5 µs. So the gain is between an eighth and a quarter.
In profiles of a network near capacity, users' signatures went from 3.06 times the cost of Keccak, which did not change, to 2.49 and 2.46. **That is a fifth of them, and 3.5% of all.**

[The argument for two yeses](two-yeses.md#the-argument) is untouched: only code that it does not trust has changed. Processors without IFMA gain nothing.

**What is left.** A multiplication takes about 65 cycles with the core's twin busy, against 31 for its IFMA instructions alone. `k256`'s part of two yeses is now a fifth of them.

## Groups' signatures

Each replica checks the builder's signature and every other ledger's vote in each round: about 11,000 checks a second in `tidewell`, by 13 keys.
So a thread now keeps [a table of multiples](../crates/core/signatures/src/ed25519.rs) for a key that has passed 32 signatures. A check is then 86 additions and no doubling. It never needs the point `R`, only its bytes.

| | µs a check |
| --- | --- |
| the library's strict check | 40 |
| [ten in the library's batch](a-ledgers-rounds.md), which passes some signatures that the strict check refuses | 22 (scaled) |
| **by the tables** | **20** |

In a profile of a third of `tidewell`, on four ledgers, Ed25519 went from 6.5% of all to 3.7%, signing included. With 12 ledgers it was 9.7%, so **the gain there should be about 4.5%** (reasoned), on any processor.

The verdict is the strict check's on every input, so old logs replay as they ran, and replicas with and without a table agree. The library does all arithmetic, and our code only cuts numbers into digits.
A test compares the two on keys and points with a part of small order, and on an `s` that is not reduced. It fails if either of those two conditions is left out.

It costs 220 KB a key, for at most 32 keys on a thread. A network of 100 ledgers checks the other keys as before, and a table is kept until the process ends.
An earlier try with the library's own tables gained only a sixth: they are made for secret numbers, and read every entry of a row.

## Not built

| | why not |
| --- | --- |
| Keccak by vectors, which is 6% near capacity | Digests that a first check rests on must be the library's. The others are under 2%. |
| The vector code for AVX2 | Reasoned: four places of 26-bit limbs make two yeses as dear as the library's recovery. |
| Digits of five bits | Counted: the larger table costs what the fewer additions save. |
| A leader skips its second check of singles | It is what finds a fault of that leader's memory. |
