# The feed, the seat map and the holders

## The problem

The indexer's lists ran backwards and gave steps, so a back office had to work out each balance's change by the rules. Drawing a hall took one call for each seat.

## A cursor that cannot mislead

| option | why not, or why |
| --- | --- |
| A position | An index that is built again, or an old copy of one, can give the same position to another bundle. The reader would miss some, with no sign of it. |
| A position and that bundle's id | Two ledgers' singles can be stored in either order, so the same bundle can be at the same position after different ones. |
| Each ledger's height | Any indexer could take it. But a page could end only at a cut, which may hold a second of the whole network's traffic. |
| **A position and a digest of all the ids up to there** | Chosen. An index takes it only if it has given the reader just those bundles. So a restore, a rebuilt index and another indexer need no case of their own. |

The index used to let a power cut take its last cuts, and read them again. They could then come in another order, and readers would be told of a restore that never was. So each cut is now synced before anyone sees it. No test cuts an indexer's power.

The changes are the effects of the replay that the indexer already does, so no rule is written twice. An entry has no balance after it: if two ledgers order two bundles differently, the feed follows one, and the other's balances would be out of order.

**CSV.** Quoting does not stop a spreadsheet from running `=…`. Marking only text that begins with `=`, `+`, `-` or `@` still lets it turn `007` into 7 and `mar-1` into a date. So all users' text gets an apostrophe.

## Why the map is the indexer's

A ledger would look up 20,000 keys on the thread that seals its blocks, for each browser, just when a sale opens. The indexer is about a second behind, and a buyer who picks a seat that has just gone gets `seat_taken`.

## What it costs

`bench/shop.mjs`, with a development build. The network, the indexer and the client shared one core. These are the medians of seven calls through the SDK, in ms.

| | 96 seats | 20,000 seats and holders | 200,000 seats, 3,125 holders |
| --- | --- | --- | --- |
| `sb_getSeat`, from the ledger | 2.3 | 1.8 | 2.0 |
| `sb_getSeatMap`, all sold | 1.5 | 8.0 | 54 |
| `sb_getHolders`, of 1 and of up to 500 | 1.4, 7.5 | 1.9, 17 | 2.5, 38 |
| `sb_getFeed`, of 1 and of up to 500 | 1.3, 3.0 | 1.6, 121 (16 steps each, 2.8 MB) | 2.1, 22 |
| the command `seats` | 20 | 26 | 67 |
| the command `feed --csv` | 21 | 329 (7.5 MB) | 79 |

Its first version sent 100 bundles of 192 seats at once, and then 8. Both times one was refused as overloaded for 30 s, since heavy bundles get only a share of each slot. It now sends three.

`bench/indexer.py` ran beside an eighth of `tidewell`, with 100,000 users, twice with each program. The older was a release build and the newer a development build, so the processor time is not compared.

| | before | with the feed, the holders and the sync |
| --- | --- | --- |
| stored for each transaction, in one of the runs | 346 bytes | 492 bytes |
| written | 6 and 5 MB/s | 7 and 6 MB/s |
| median lag | 1.0 and 1.2 s | 1.1 and 1.3 s |

The three were not measured apart, nor at the full rate. Most of the growth should be the changes, which spell out each ledger and address again. Naming them by their step would save most of that.
