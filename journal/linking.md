# Linking: what ties the ledgers' blocks together

## The problem

A bundle must be in all its ledgers' blocks or in none, yet each ledger seals its own block, on its own clock,
and may be down. Something has to name "these parts, in these blocks", and each ledger has to be able to check the
others' consent without trusting the builder and without talking to them.

## Decisions (reasoned)

**A link is named by (builder group, slot), and slots are numbered from 1970.** We first sketched links that named
each ledger's own height, so that ledgers needed no common time. That makes "one block a slot" uncheckable from a
chain, and a status would need a list of heights instead of one number. With shared slot numbers a success is eight
bytes on disk. The price is that a ledger whose time is off takes no bundles; `group-time.md` is how that price is
kept small.

**One signature for each vote, not one for each pair of ledgers.** The starting design has a ledger sign "for each
other ledger". At 100 ledgers and 8 builder groups that is up to 792 signatures a slot from each ledger, and it
grows with pairs. Instead a ledger makes one *share* for each peer (the root of the accepted ids that touch it) and
signs the root of the shares. A peer gets its own share's Merkle path. Considered and dropped:

- A Merkle path for each part, into one root of all accepted ids. No pairs at all, but about 2 KB for each part and peer.
- Signing only the vetoes. Tiny, but a peer then has to know that the voter was offered the same candidate, which
  needs the whole link.

A ledger still verifies one signature for each peer with which it shares a bundle. That is bounded by its own parts.

**Merkle trees are 16 wide.** Roots of up to 100,000 ids are on the slot's path three times. A binary tree takes one
compression for each leaf, a wide one about half. Proofs are longer, and only receipts carry them.

**Offers carry ids, and bodies go ahead** (`staging.md`).

**An id holds its expiry and its home.** So a gateway routes by the id alone, statuses are filed by second and leave
memory a whole second at a time, and a pruned id is known to be pruned without keeping anything. The id of a linked
bundle does *not* hold its builder group: a gateway that had missed a new group would then make a second id for the
same body, and it could land twice.

## A change to rule 2

The starting design says that a cell with an open write admits nothing else. Listing an item writes the listing's
terms, so under that rule a user's second `list` at the same price would fail as `held` whenever the builder is down
with the first one open, and `builder-outage.toml` allows no failed single. Writes that agree commute, so the rule
as built is: a write is admitted if every open write has the same value, and no open reader saw another. We also had
to add holds for *reads*, which the design leaves out: without them a seller could change the price under an open purchase.
The property test in `crates/core/execution/tests` covers both.
