# Builder failover

## The problem

A builder's leader can die with half of a link's candidates handed out. Some ledgers then hold parts open, and the
others never heard of the link.

## What is built (reasoned)

The leader keeps nothing that its successor needs. Each turn of its loop asks the replicated state "is a link open
that I have not offered?", and offers the candidates that have no vote in the log. That one path serves a link that it
has just opened and one that it inherited. A ledger answers from its own log: the same vote, or *missed*.

All calls between roles go through one small layer (`Caller`), in which a ping lists the calls still awaited and the
pong says which of them the leader does not know. We chose that over a timeout for each call, because under overload a
timeout sends the same signatures to be checked twice just when there is no time for once. A new leader announces
itself, so callers do not wait for their next ping.

A ledger never calls a builder. Its pong lists its open links, and that is its request for a certificate. It is also
what lets a builder group prune: a link is kept until every ledger has reported that it is past it.

## What a failover costs, on paper

As first built. [`bundles-through-faults.md`](bundles-through-faults.md) measures it, and removes most of it.

An election takes up to 500 ms, and the grace is 400 ms. So a leader that dies mid-offer costs that slot's bundles
one slot, unless all their ledgers had been offered, in which case they commit late by the election. A new leader
does not know what was staged, and sends its whole line ahead again; ledgers check those signatures a second time.
We accepted that, since logging the acknowledgements would cost every slot what this costs one.
