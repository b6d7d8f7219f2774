# Carts, refunds and the door

## The problem

A shop could not keep a seat while its buyer paid. A refund had to pay the highest price that the event had ever had, even one that was mistyped for a second. And nothing said that a ticket had been used.

Three things bounded the design. Rules have no clock. A step names its keys before it sees any state, and in format 10 a new node must name the same keys as an old one. And a plain purchase must cost what it did.

## How a cart ends by itself

Only the last of these was built, so the others have no figures.

| option | why not, or why |
| --- | --- |
| A clock cell that purchases read | It is one more key for each numbered purchase, which old nodes do not name. |
| A step that claims a time, which its home checks | A plain `buy-ticket` claims none, so it would find a lapsed cart still taken. |
| The ledger's leader vetoes what takes a reserved seat | It judges by the state before the batch, so two carts in one batch could both get the seat. |
| The ledger deletes lapsed carts at the cut | It needs a queue by time, and writes that are in no block. The indexer and the audit would have to repeat them. |
| **The ledger shows a lapsed cart as lapsed, and stores nothing** | Chosen. It is one comparison where a cell is read, with the time of the last cut. |

A lapse only lets a step succeed that would have failed, and changes the effects of none that succeeds. So it cannot make an open part fail, and a single that ran before the cut replays alike after it.
The indexer simply takes every cart as lapsed. The audit does not: it checks that no seat left a cart early, and that no buyer was turned away late.
A lapsed seat is shown with as many bytes as it is stored in, since the cap on the state is worked out from what is shown.

**The end of a cart is its bundle's expiry.** A step has no field for a time, and a wallet would show one in `price` as a price. The expiry is signed already, and the network bounds it at ten minutes.

**What this leaves out.** Counted seats cannot be reserved: giving them back is a write, which nobody would make. An abandoned cart keeps its 126 bytes until the seat is sold. And if a ledger's slots step back with its clocks, a lapsed cart is in force again.

The steps say *reserve*, since a *hold* is what an open part has.

## What was paid

A numbered seat has a cell anyway, so its price goes there, for 9 bytes. The organizer turns that on with `record-prices`: rules do not know the format, and an old log must replay to the same state.
A counted seat has no cell, and a record would be a fourth key for every purchase. For those, and for any agreed sum, the holder signs `return-ticket`.

## The door

The holder signs `redeem-ticket`. If the organizer could, it could make a ticket worthless without a refund, on events whose buyers were promised otherwise. And no scanner needs the organizer's key.
The price is that the visitor's wallet must sign at the door.

## What it costs

`cargo bench -p sb-execution` runs each step with its keys, on a state in a `BTreeMap`. These are the least of 100 rounds, without LTO, on one core of a busy machine.

| step | 1 seat | 64 seats | bytes in each seat's cell |
| --- | --- | --- | --- |
| `buy-ticket` | 0.76 µs | 22 µs | 21, as before |
| the same, with recorded prices | 0.81 | 23 | 30 |
| `reserve-seats` | 0.49 | 23 | 30 |
| `release-seats` | 0.57 | 27 | 0 |
| `refund-ticket`, with recorded prices | 0.87 | 28 | 0 |
| `return-ticket` | 0.83 | 27 | 0 |
| `redeem-ticket` | 0.99 | 31 | 30 |

So each costs about what a purchase of the same weight does.

**A plain purchase** names the same keys and writes the same bytes as before. The old and the new program took turns five times, with inlining within each crate:

| in ns | before | after |
| --- | --- | --- |
| a counted seat | 352, 504, 384, 472, 377 | 365, 462, 422, 423, 385 |
| a numbered one | 613, 924, 645, 858, 667 | 653, 829, 778, 866, 667 |

The best runs differ by 13 and 40 ns, which is less than one program differs from itself. Without inlining, a counted seat was 15 to 60 ns slower in all six pairs.

## Seeds

The simulator's clients draw all five steps, and 120 seeds passed with 118 reservations among them. That is thin, so 75 more ran once with a changed workload, in which most ticketing steps fought over four seats with carts of 1 to 3 s.
They passed too, with 796 reservations and 1,329 failures as `seat_taken`.

## The example shop

`e2e/shop-day.test.mjs` runs `examples/shop` on three replicas a group. It freezes the payments ledger in the presale, kills the builder among the carts, freezes the ticketing ledger and kills the builder in the sell-out,
and kills the ticketing ledger at the door. In its first run 290 fans tried 1,442 times for the last ten seats. None was sold twice or left its cart early, and the books of all 301 accounts agreed with the ledgers.
