# An owner and a limit for the state

## The problem

One key with nothing added 5.1 million keys, 1 GB on each replica, in 50 s of `create-event`, and could take any name. Nothing was ever
deleted. On a network fresh from `init`, a new key's `create-event` was applied (measured).

## Who may create (reasoned)

1. **A deposit.** Ticketing and marketplace ledgers have no money, so it would be a payment on another ledger: every creation a bundle,
   with a price to choose, a payee, and no way to give it back without a second protocol.
2. **A list in the nodes' policy.** It is the leader's alone, is not in the chain, and a changed list means editing every replica's config.
3. **Grants in the state, given and taken by the issuer's signed steps.** They go through the log, obey rule 2, are replayed by the audit,
   and need no new command: `superbuilder send` and any wallet can sign them. We built this, once, around every kind of ledger.

A grant for each of a scenario's 3 million users, so that they may `list`, would be 291 MB on each marketplace replica. Listing needs none
instead: it takes an item, and the listing goes with its last item. Had it stayed, one item passed from key to key would have left a listing
behind each time. No step that moves money, tickets or items reads a key that it did not read before.

This leaves dust: someone with a million units can open a million accounts. Only a least balance would stop that, and units differ too much
between ledgers for us to choose one. The cap bounds the harm.

## Deleting

The table's journal names entries by position. A list of free positions would never give memory back, so the last entry moves into the gap,
at the price of journaling it whole. A removal's record carries its key, although replay does not need it: the bound on positions that
guards replay against a forged journal is the journal's length over a key's, and that would not hold for a table that had shrunk.

No step can delete a listing, since whether a purchase takes the last item may hang on open parts. The ledger does it when it applies a part
that leaves the counter at zero. The order of settling does not matter, because every credit to that counter writes the terms again. Two things
follow. A missing listing is `sold_out`, not `not_found`, or the reason would differ by the fate of an open part. And a wrong payment
*depends* while the listing may be emptied.

Accounts of a scenario that opened at zero would no longer be stored, and every figure for 50 million would be void. They open with 1.

## The cap (reasoned)

One measure, in bytes: 48 for a counter (42 were [measured](storage.md)), and 96 and its length for a cell (by adding up its entry, index
and allocations; not measured). The cap is a cell, so a change has its place in the chain.

| to keep a sealed part from failing | |
| --- | --- |
| a counter of free room, debited like any other | Every step would read one more key, and a credit cannot know whether it creates its key while a debit of it is open. |
| a reservation for each part, made at the seal | Our first idea, and wrong. An open credit to an account that exists reserves nothing; a single empties the account; another takes the room; the credit settles over the cap. |
| the range of sizes over all fates, kept up at each hold | Sound, but about a dozen more lookups for each transfer, on every ledger, always. |
| **that range, worked out from the holds at each cut and seal** | The holds are nearly always empty then. Far from the cap each part is counted as if all its keys were new, with no lookup; near it, exactly. Nothing is persisted. |

The builder cannot see the size, and reading it would make every bundle depend on every other. So the ledger vetoes with the reason, and the
builder's part is one line. A part is judged full against the base, not against the parts before it in the link: on a busy ledger one of those may
always free some room, which singles take at the next cut, and the bundle would go round until it expired.

## Measured

`full-ledgers.toml`, a development build on a busy machine, one run: 86,475 transactions, 18,999 of them `state_full`, none expired, and no
violation, through seven failovers. The audit works out every size by itself, to the byte.

The property test of the cap, which replays every fate of the open parts, passed 256 histories with a real fault in the code. An open part that
lists and delists as many changes a listing's length and holds no counter, and listings were measured only through held counters. Planting
faults showed that 256 were too few: one of three got through. With 60,000 the real one showed, and they pass now that it is mended. The test runs 4,000.
