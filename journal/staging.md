# Sending bundles ahead, and linking only what has arrived

## The problem

Each ledger checks the signatures of its parts itself. At 40,000 bundles a second the busiest ledger has about 28,000
parts a slot: over a second of CPU at 40 µs each, inside a grace of 400 ms (arithmetic).

## Options (reasoned)

1. Bodies in the offer, checked in parallel inside the seal. Simple, but the wait grows with the load, and every
   ledger's burst falls on the same few milliseconds.
2. Bodies sent ahead as a hint; the offer has ids, and the ledger asks for what it lacks. One slow batch of
   signatures then holds up the seal for every other bundle.
3. **Bodies sent ahead and acknowledged from the ledger's log; only acknowledged bundles are linked.** A ledger that
   is behind with signatures delays exactly the bundles that it has not checked. The body is logged once, and the
   seal names it by id.

We built the third. Staging starts when the builder *proposes* a bundle, not when it is saved, so the two logs are
written side by side. Unacknowledged staging is also the builder's signal of overload for that ledger.

It costs a ledger the signatures of bundles that then fail at the builder, such as buyers of a sold-out event.

## Room (reasoned)

A ledger first kept one pool of 600,000 for everyone. One builder group could fill it, and so could the bundles that wait for six ledgers
that are down, since those are staged on their healthy ledgers too. Now each group has an equal share, and a builder gives at most a quarter
of its share to bundles that cannot land yet. Sending none of those ahead would be simpler, but would put their signatures into the first slots
after every short outage. Evicting the oldest would leave the builder linking bundles that it wrongly believes to be staged.

## Gathering

An entry of a log costs an fsync on three machines and four messages, however little it holds. Waiting costs a bundle
nothing unless it misses the slot. So a leader gathers for up to 12 ms mid-slot, and for less and less as the slot's end nears.
