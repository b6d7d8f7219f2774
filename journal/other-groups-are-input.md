# Other groups are input

## The problem

Nodes checked what clients sent, and believed each other. One flipped bit in a vote left other ledgers' bundles half applied for good. A ledger
could have a gateway report on another ledger's id, or stop every builder with a price of 0 or a slot of 2^64 - 1.

## Votes

| option (reasoned) | why not |
| --- | --- |
| A ledger ignores bad votes in a certificate | The builder has by then committed a bundle on a vote that the other ledger cannot accept. It stays open there for good. |
| Check when the log is applied | Every replica pays, and a vote of 144 MiB has to be logged first. |
| Check the signature alone | A well-signed vote with wrong shares spoils a certificate just the same. |
| **The leader works out the shares itself, before it logs** | Chosen. Only a `CheckedVote` goes into the command, and its size follows from the link. |

The check hashes each id once for each pair of its ledgers, and verifies one signature for each ledger.
Measured roughly, on a shared machine: 58 ms for all the votes on a link of 100,000 two-part bundles over 100 ledgers, spread over 100 turns. That is
0.6 µs of the 8 µs that a bundle adds to the deadlines. The shares of a vote without vetoes could be worked out while the ledgers seal; that is not built.

## Ids

A gateway took ids from the answer to a save, since an id costs more than all else that it does for a bundle. Checking only an id's home and
expiry is free, but leaves a group able to answer with another bundle of its own, whose receipt then verifies. So the gateway works out every id, when
the answer comes: that is off the way to the slot, and costs nothing for what was refused.
Measured likewise: 5.6 µs for a single, without the vector code, beside the 29 µs that a gateway spent on a transaction before.
The leaders that the gateway's own tests play had been making ids up, and five tests failed until they stopped.

## What reading every message found

Each of these was shown by a test before it was mended.

| a ledger that | did this | now |
| --- | --- | --- |
| claims a million singles, and never votes | moved the link's close to 1,500 ms, which cost the others a slot | singles add 150 ms at most |
| lists old links in its pulse | was sent 135 certificates in 2 s, most read from disk on the core thread | one such read in 200 ms |
| lists a call as forgotten 1,000 times | was sent it 1,000 times for each pong | once, and only if it is overdue |
| misses every vote | kept its bundle first in line for another ledger's key until it expired | a second miss goes to the back |
| stages nothing | had its bundles taken without end | they count as left over |
| says that all is held | used up the room for held bundles, so that others' failed | ledgers take turns in it |
| votes late | made other bundles' receipts *in doubt* until the close | the call waits for the close |
| acknowledges and never decides | filled a gateway's memory | a million at most |
| names made-up relays | was answered, and could have a node dial any of them | dropped |

I first counted what a ledger would not stage in the slot in which it said so. Each slot began with that count at zero, so the ledger was open
again for the first 30 ms. It now counts in the next slot.

Running the bundles of a ledger that has missed twice after all others would bound the wait for a key at two slots in all, and not two for each of its
bundles. It would also reorder links whenever a ledger is in trouble, so I took the smaller change.

## Rules that are not ours

Added kinds run inside `catch_unwind`, and each key that they touch is checked against those declared. The built-in kinds do not: their panics are
our own broken invariants, and they should not pay for the check. The step fails, on every node alike. Calling it *depends* would keep the bundle
in every draft until it expired.

## Keeping certificates

| option | bytes for each part (reasoned) | |
| --- | --- | --- |
| the whole certificate | 33, and the votes | |
| the signature and the two roots | none | A path to a root needs the candidate's order and the vetoed ids, which the block lacks. |
| **the signature, the decisions, each part's place, and the vetoed ids** | 2 to 4, and 33 if vetoed | Chosen. The certificate is put together from these and the block. |

Keeping every instalment would let a builder fill the checkpoint's head, one part at a time. So only the last is kept, and a ledger refuses one that does
not repeat what it has settled. It is shown also while parts are open, or a builder could hide the proof by never deciding one.
