# Hints, and checking signatures in batches

Figures are from an AMD EPYC VM of 32 vCPUs that other work kept busy. A recovery took 31 µs there with the core to itself, and
about 51 µs when its twin thread was busy. So compare within a table.

## The problem

A bundle's signature was recovered by the builder and again by each of its ledgers: 1.53 recoveries for a `tidewell` transaction.
At 32,000 tx/s the curve took 76 µs a transaction, and 26.5 of those were the ledgers' repeats. Skipping the repeats would rest "only
what was signed lands" on the builder's team, so they had to become cheaper instead.

## The design

The builder recovers the key as before, and sends it on with the `y` of the signature's point. A ledger checks that the key hashes to
the signer, and that one random linear combination of all the call's signatures is the neutral point. If it is not, the ledger recovers
them all. [security.md](../docs/operating/security.md#hints) has the rules. Hints live in memory only, so a bundle that is sent again by a new
leader, or after an outage, has none and is recovered.

The builder pays a square root for the `y`, 3.6 µs, so that two to four ledgers need not.

## Which arithmetic

µs a signature, the best of several tries, in one run on a busy machine. A recovery took 51. The libraries' figures are for the sum alone, and ours is the whole check.

| | 32 | 256 | 1,024 | |
| --- | --- | --- | --- | --- |
| `k256`'s `lincomb_ext` | 71 | 72 | 78 | it takes constant time |
| `multiexp` on `k256` | 51 | 35 | 30 | |
| arkworks, with `asm` asked for | 51 | 30 | 26 | |
| **our buckets on `k256`'s field and points** | **35** | **20** | **14** | |
| `libsecp256k1`'s own sum, through `p256k1` 7.2 | | | | It needs `libclang` to build, and does not compile without its `bindgen` feature. |

`secp256k1-sys` does not export that sum, and we copy no library's source. An earlier prototype that called it directly took 0.59, 0.39 and
0.34 of a recovery at these sizes. Ours takes 0.68, 0.39 and 0.27.

The libraries gain nothing at 32, which is an ordinary day's batch. Ours is faster for three reasons. A signature's own point has a factor of only
128 bits. A key's factor is split in two halves by the curve's endomorphism. And points are added by the chord rule with a shared inversion, which takes six
multiplications instead of eleven. The price is about 200 lines of our own, of which one formula is curve arithmetic. A wrong formula gives a sum that is not neutral,
or a point that `k256` refuses, and so a recovery. What could give a wrong yes is a term left out, or factors that a forger knows, and the tests aim at those.

As shipped, with the core to itself (`cargo run --release -p sb-signatures --example speed` prints the like):

| recovery | a batch of 14 | 32 | 64 | 256 | 1,024 | the vector code |
| --- | --- | --- | --- | --- | --- | --- |
| 30.6 | 25.4 | 18.9 | 14.7 | 11.0 | 9.2 | 6.6 |

So batches begin at 14, and a job has at most 256. A node with the vector code ignores hints, but gives them.

**The roofline.** At 256, a signature needs about 52 additions in buckets, or 310 multiplications of the field, and about 120 more for weighing the buckets.
A recovery needs about 2,000. That would be 0.22 of a recovery, and we are at 0.36. At 32, weighing the buckets with `k256`'s complete formulas
is two fifths of the time. Doing that by the chord rule too might save 3 µs there (reasoned). It is 1 µs of a transaction, so it was not built.

## What each change gains

`perf` of `tidewell`, in µs a transaction: before at 32,000 tx/s, and after at 40,000 on a busier machine. Singles' recoveries, which did not change, took 39.6 and 39.4.

| | before | after |
| --- | --- | --- |
| ledgers' second check, curve: hints, with staging gathered | 26.5 | 10.5 |
| the builder's check, curve: the square root is new, and explains about 1.1 of the rise | 9.5 | 12.7 |
| Keccak on all nodes: names' hashes are kept, and hinted keys are hashed as recovered ones were | 14.5 | 9.0 |

A whole network, with one run of each: `capacity.toml` for 7 s with 12 million accounts, on 32 vCPUs of a host with busy neighbours. **Every run was overloaded**, refused
bundles, and had a p99 of 6 to 9 s for them, with 21 to 25 cores busy. So these compare costs, and show no capacity.

| | offered, tx/s | served | µs a transaction: all nodes | ledgers | builders |
| --- | --- | --- | --- | --- | --- |
| no hints, and no names kept | 119,000 | 98,000 | 229 | 174 | 20 |
| the default | 119,000 | 105,000 | 203 | 147 | 25 |
| the default | 170,000 | 118,000 | 201 | 151 | 20 |
| `client_hints` | 240,000 | 184,000 | 114 | 78 | 8 |
| `vector_signatures` | 272,000 | 139,000 | 183 | 138 | 13 |

Refused bundles make the mix lighter, most of all in the last two rows. The last row should have been the cheapest, and we did not confirm that the vector code ran on that processor.

## Clients' hints

With `client_hints`, the same batch checks singles and the builder's bundles. It is then the only check, so it is off by default. A gateway's call must
bring a ledger 14 singles or more for it to gain anything, which at [one call in 32 ms](beats.md) takes about 450 a second from that gateway.

Anyone can spoil a batch with a signature whose hint names its victim's key. The batch is then paid for on top of the recoveries: 1.4 times the default's cost at 256, and
1.8 times at 14. We did not batch suspect senders apart, since a gateway already limits a connection whose transactions are refused. The driver's forgers send their own
key, which spoils nothing. **No run had spoilt batches on purpose.** Gateways do not remember users' keys either: that would leave the square root, and help only users seen lately.

## How it was checked

Ten tests compare the batch with recovery and its sum with `k256`. They passed with 30 times their usual rounds. We then planted twelve bugs in it, one at a time:

| planted | |
| --- | --- |
| no check of parity; none of the curve; `r` and `s` reduced instead of refused | caught |
| equal factors; factors of 16 bits; the digest, or `y`, left out of their hash | caught |
| the first signature left out; the last carry lost; no answer taken for yes | caught |
| a key and its opposite merged into one term | **survived**, and is a real forgery. A test for it was added, and catches it. |
| a zero product not noticed when it is inverted | survived. The sums then leave the curve, and `k256` refuses them, so the answer is still no. |

`believe-any-key` and `believe-hints` stay in the code as deliberate bugs, each with a story.

## What went wrong

- The first version asked for its buckets anew in each batch. In a run of 9 s, clearing fresh pages on the ledgers' checking threads cost as much as the curve
  (10.7 µs a transaction). Each thread now keeps them. That gain was not measured apart.
- We guessed 7 to 9 µs at 256, from `libsecp256k1`'s speed at multiplying. It is 11.
- The release profile checks for overflow, in `k256` too. That is now off for `k256` alone. The machine's noise hid whether it gains anything.
