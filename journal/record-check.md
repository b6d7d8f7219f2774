# Checking a client record against the promises

## The problem

`sb-audit` must tell, from what clients saw and the chains alone, whether any promise was broken. It is
used on tens of millions of transactions from several machines, and on thousands of tiny simulated runs.
A false alarm costs as much trust as a miss, and the hard cases are those about *time*: whether a read
was stale, whether a reader saw half, whether a failure's reason was ever true.

## Windows come from cause and effect, not from clocks (reasoned)

The first plan was to turn a failure's submission and outcome into slots, and widen them by an allowance
for skew and lag. It was not built. A ledger's clock can be off by seconds and a ledger that was down has
an old last block, so the allowance would have to be seconds wide, and a lie about a seat is a matter of
milliseconds.

Instead each point of a chain gets two bounds on the clients' own clock:

- it came **after** every transaction before it was sent;
- it came **before** anyone saw it: an applied status, an included part, a read's `AsOf`, a header, a block.
  Seeing one part of a bundle landed, even only through a balance that it changed, shows that *all* its
  ledgers had sealed.

One structure, each ledger's `Progress`, then answers four questions. A read is stale if a later point had
been seen before it began. *Absent* is wrong if the part's place had been seen. A failure's window runs from
the furthest point seen before it was sent to the first transaction sent after it was known. And blocks are
counted against real time between the two bounds. Nodes' clocks matter only for expiry, which is a claim
about a clock. The busier the run, the tighter the bounds; in a quiet one there is little state to lie about.

`held` needs to know when a part was open, which no client sees. The block's `settled_at_ms` is compared
with `sealed_at_ms` of the last block known before the single was sent. Both are the same ledger's time.

## The model (reasoned)

It was written from the description of the actions, without sight of `sb-execution`. It returns *every*
reason that is true of a step, so it does not depend on the order in which a ledger checks them. Opening
values are computed on demand; only written keys are stored, and past values only for keys that were read
or blamed.

A sum over the model's own state would be conserved by construction and could never fail. So conservation
is checked on what the *chain* hands out, parts that fail on replay included, and seats are counted twice:
as sold on one chain, and as paid for on the others.

## Cost (measured)

Signatures are checked only for a part that is not byte for byte a valid one that was sent. Checking all
would add 37 µs each, about three times the whole check's CPU time.

`cargo run --release -p sb-audit --example scale -- DIR 20000000` makes 20 million transactions on 12
ledgers, a fifth of them bundles and 30% of the payments on one ledger, with 40 million calls. On a 32-core
machine that was also building other things:

| | |
| --- | --- |
| the check, from files in the page cache | 27.1 s and 23.4 s |
| CPU, second run | 250 s |
| peak memory, second run | 7.0 GB |
| on disk | record 5.8 GB, chains 4.8 GB |

A chain is replayed by one thread, so the busiest ledger should set the time; that was not profiled. This
history has no failures and no reads.

## What it cannot see

- Promise 5, which is a bound on time: a scenario's `[expect]` has it.
- A header's `effects` and `settled`, which depend on the nodes' own encoding.
- A lie about a state that the ledger could have been in, given all that anyone saw.
- Whether a policy really said *never*: it is told only whether one could have.
- The states of a ledger whose first blocks are pruned, or whose rules are not built in. These, and whatever
  depends on them, are listed as `NOT CHECKED`.
