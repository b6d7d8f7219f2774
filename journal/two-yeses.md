# Two yeses: vector code that needs no trust

## The problem

Recovering users' keys was a third of all CPU at capacity, and a quarter at a light load. The vector code does it in a fifth of the time,
but was [opt-in](vector-code-opt-in.md), since one error in it could let anyone spend another's money. To be the default, its errors had to become harmless.

## The design

The vector code proposes each key `Q` and point `R`. A library hashes the key to the signer. Libraries then test one random combination of
`s R - r Q = z G` for the whole job. That needs a sum of multiples of points, which is nearly all of the test's cost, and which no library does fast
([hints.md](hints.md#which-arithmetic)). So the vector code does that sum too, and the question is why we may believe it.

The front page of `crates/core/signatures` has the steps. `two_yeses/mod.rs` is all that a yes rests on, and has no arithmetic of its own.

| | done by |
| --- | --- |
| the digest, and the address of a key | `keccak-asm`. The vector Keccak is deleted. |
| the ranges of `r` and `s`; that `Q` and `R` are on the curve; `R`'s parity | `k256`. `R` is built from the signature's own `r`, so its `x` cannot differ. |
| every product and sum of scalars in the equation; adding masks to points | `k256`. The equation is multiplied by `s`, so nothing is inverted. |
| adding up the answers, the right side, and comparing them | `libsecp256k1` |
| every no | `libsecp256k1`'s recovery |
| proposing; summing, which includes cutting factors into digits | our vector code |

## The argument

Let `E = s R - r Q - z G` for each claim. It is the neutral point exactly if recovery would find `Q`. Let `D` be what our two sums are off by.
The job passes exactly if `D + Σ a E` is neutral.

**What the sum sees.** One call gets `(R + m G, a s)` for each claim, and the other `(Q + n G, -a r)`. The numbers `m`, `n` and `a` are independent, secret, and of 256 bits.
`r` and `s` are not zero, and the order is prime. So each call's input is uniformly random, whatever the claims are. It shows their count, and nothing else.
The secrets are in that input, but none can be worked out from it. The code that proposes sees the claims, and no secret.

**If both were arbitrarily wrong.** Take any two functions that keep no state, and any job with a false claim. If neither call errs, the job passes for one value of
that claim's `a`. So the chance of a wrong yes is at most `2^-256` plus the chance that the sum errs *on random terms*. The forger has no say in that chance.
It is the same in every honest job of that size, where an error ends the use of vectors, and in the tests.

**And an error is not enough.** It must equal `-Σ a E`. Any error that is a combination of the input points holds a multiple of a mask, and equals that with a chance of `2^-256`.
That covers terms that are dropped, repeated, negated or swapped, wrong digits, and a wrong split. A wrong carry gives a point off the curve, which the library refuses,
or one that depends on a mask. That last step is reasoned, and not proved.

**What is left.**

- A back door. Code that holds one forgery's `E` can subtract its factor times `E / s`. No cheap check can stop that: to it, this looks like a right sum for the point `R - E / s`.
  Only multiplying each point by a secret would, and that is the work that we wanted to avoid. Such code fails honest jobs as often as it passes the forgery.
- State. The vector code is safe Rust with one static table, of the generator's multiples. Code that kept one call's factors for the next would learn `r / s`.
- Masks last as long as the process, since each costs a quarter of a recovery. Nothing that leaves the process depends on them while the sums are right. Whoever read them from
  its memory could choose the points that the sum sees, but still not the factors, and would need a false proposal as well.
- `Host::random` must be unforeseeable. A real node's is the operating system's seed through ChaCha. The simulator never uses vectors, and draws nothing for them, so its traces are as before on every processor.

## Options

| | cost, if a recovery is 1 | a wrong yes needs |
| --- | --- | --- |
| vector code alone | 0.22 | one error that a forger can reach |
| then the `k256` batch | 0.57 to 0.75 | an error in each. That batch is our own summing code too, on points that the forger chooses. |
| then a vector sum, with factors of 64 bits and no masks (the prototype) | 0.34 | an error in each |
| **then a vector sum of masked points, in two calls** | **0.45** | a false proposal, and the back door above |

**Our wrong guess** was that secret factors are enough, if libraries do all else. They are not. A sum that drops a key's term tests `s R = z G`, which anyone can satisfy, whatever the factor is.
One that takes a neighbour's key, or the opposite key, is as bad. The tests have those forgeries. One mask for all keys would still miss the neighbour.
Factors of 64 bits, or both sums in one call, would show `r / s` to the sum, and a forger chooses that.

Masks also remove the special cases. Equal and opposite keys, and repeated signatures, reach the sum as unrelated points. So it uses the recovery's own formulas, and the prototype's complete ones are not needed.

## What it costs

µs a signature, from `cargo run --release -p sb-signatures --example speed` on a Zen 5 VM with a load average over 100. Each cell is the better of two runs, and the worse was up to a half higher.
The library's own time is the same at every size. It read from 44 to 67, and most often 44 to 47.

| job | 1 | 3 | 4 | 6 | 8 | 16 | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| two yeses | library | library | library | 40 | 31 | 27 | 23 | 24 | 23 | 27 |
| one yes | library | 33 | 22 | 14 | 11 | 13 | 11 | 12 | 11 | 13 |
| the batch on hints | 238 | 82 | 68 | 52 | 44 | 33 | 25 | 20 | 18 | 23 |

So two yeses cost about 0.7 of a recovery at 8, and 0.45 from 32 on. Jobs therefore stay at 64. The prototype's 0.34 is the price of a weaker argument.

**The roofline** (counted, not measured). For eight signatures, proposing takes about 2,700 multiplications of the field, and the two sums 1,800, with 2,300 more for each job.
A multiplication is 62 IFMA instructions and a squaring 42, and a core starts two in a cycle. At 3.5 GHz that is 2.6 µs a signature for proposing, and 1.8 for the sums. The libraries add about 2.5, and we are at about three times that total of 7.
Part of that is the busy twin thread: alone on a core, proposing took 6.6. The rest is carries, and that each formula waits for its last product.
Not tried: two independent totals at once, to fill those waits; buckets for the sums of large jobs; one inversion for a whole job's keys.

## On whole networks

On 28 cores with IFMA, one build of 6712efe8 ran `capacity` at 85,000 tx/s for 8 s, with 6 million accounts, three times in turn without and with the vector code. Another test ran on the other four cores.
The switch covers the first two steps together. Nothing was refused.

| vector code | µs a transaction | cores | bundles' p99, ms | singles' p99, ms |
| --- | --- | --- | --- | --- |
| off | 243, 239, 245 | 20.8, 20.4, 20.9 | 1,093, 1,226, 1,990 | 1,114, 1,152, 1,334 |
| on | 193, 196, 197 | 16.5, 16.7, 16.9 | 1,057, 1,056, 1,051 | 1,064, 1,062, 1,052 |

    bench/measure.py --brief --set duration_s=8 --set warmup_s=2 --set network.accounts=6000000 --set network.vector_signatures=false capacity,x0.5

On a Zen 3, which lacks IFMA, all three steps together changed nothing beyond the noise, in [three runs each](runs/figures-of-0.4.0.md#two-yeses-on-a-processor-that-cannot-use-them):
a transaction cost 210 to 213 µs before and 210 to 212 after at 119,000 tx/s, and `tidewell` took 5.6 to 6.1 cores before and 5.6 to 6.2 after. So such processors lose nothing, and checking each vote once gains too little to see.

Full-size runs are still to be made. Run this on a quiet machine whose `/proc/cpuinfo` lists `avx512ifma`, three times, in turn with and without `--set network.vector_signatures=false`:

    bench/measure.py --brief --set duration_s=15 tidewell capacity,x0.7 capacity

## How it was checked

The vector code is compared with the library on jobs of 0 to 600 claims, with repeated and opposite keys and signatures, neutral keys, zero digests, and `r` and `s` around every bound.
Other tests hand the equation false proposals, and sums with five bugs, each with the forgery that it would let through. We also planted nine bugs in the code, one at a time, and tests caught each:
no masks; one pair of masks for all; a fixed secret; equal factors; no check of parity; only a long job's first equation; no answer taken for yes; a term dropped from the vector sum; the opposite key proposed.
No test makes a real node's vector code err, so none sees that trouble in `superbuilder status`.

## Later checks take one yes

A ledger's check of a builder's parts, and each replica's second check of singles, use the proposal alone: a quarter of a recovery from six signatures on.

- **Parts.** Before, a forged part needed a faulty builder group and an error in our batch. Now it needs that builder group and an error in our vector code. That is as strong for a dishonest builder, which could always
  choose the batch by sending 14 or more. Hints with a masked sum would need no trust at all, and cost the same in large jobs (reasoned), but twice as much in the usual small ones.
- **Singles.** This check is against faulty memory, and was the library's. It is weaker in one case: the leader's memory passes a forgery that was also made for an error in the vector code. Every such forgery that the memory
  does not pass fails the first check's equation, and is reported. Replicas with and without vectors would differ only in that case too. The budget is unchanged, since a leader does not know its followers' processors.

## Each vote once

A ledger's leader checked each vote as it took the certificate, and again as it applied it. Each thread now remembers up to 2,048 groups' signatures that it has passed, with their keys and digests, and compares every byte.
That saves one of a group's four checks of a vote (counted, not timed), and all of them in later certificates of the same link. Every replica still checks each vote itself, which is the defence against a faulty leader.
A leader whose one check errs now applies what its followers refuse, as any replica already did whose check erred while it applied the entry.

## The setting

`vector_signatures` stays, as a way to turn it off. It is not written while it is on, because 0.3.0 reads `true` as leave to trust the vector code alone.
Configs that 0.3.0 wrote say `false`, and keep that meaning. Hints and `batch/` stay for processors without IFMA, and a builder still gives hints, which now cost it nothing.

## An independent reading

Someone who wrote none of this tried to break the argument, and then read the code and its callers against it. **It holds, for the check before a save.**
The bound is proved. That an error is not enough is reasoned, as said above. Nothing here replaces an outside audit.

- **It accepts what the library accepts.** Both refuse `r` or `s` out of range, reduce the digest, and take `R`'s `x` as `r` itself. Both allow a high `s`, and a raw transaction with one is refused before either.
  A sum that is empty, constant, neutral or off the curve fails.
- **A forger learns nothing by trying.** While the sums are right, no verdict depends on a secret. The first false proposal that reaches the equation ends the use of vectors, so there is about one try in a process's life.
  Masks meet only the libraries' constant-time code before they are added. A node's secrets come from `rand::random`.
- **No stranger can cause the fall-back** without a real bug. The formulas' special cases end off the curve and are left to the library, and masks keep a sender from reaching those of the sum.

It found two gaps in the tests, which are now closed. A sender does choose the number of terms, and most numbers were never tried. And fixed masks, which anyone could know, passed every test.
Those masks now fail one, as does a sum that is wrong only for 100 terms.

What the argument does not cover:

- **[The later checks](#later-checks-take-one-yes)** trust the vector code, on input that a forger chooses. None was removed, and each is weaker only as said above.
  A builder of 0.3.0 with `vector_signatures = true` counts as a faulty one there, since it would share the bug.
  Only a job's queue tells a ledger's singles from parts (`Purpose::of`), so a single in the other queue would get one yes. No path puts one there.
- **A panic is not a no.** The vector code also runs as entries are applied, so a panic there would come back with each replay, until `vector_signatures = false`. None was found: its one assertion has three bits to spare over a proved bound.
