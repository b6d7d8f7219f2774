# Opening balances, and an SDK with the API's types

## Opening balances

A business that moved here had to `issue` every balance with a signed step: five million steps, with a half-funded ledger open meanwhile.

| option | verdict |
| --- | --- |
| Put them in `Genesis` | Not built. That is one record for the whole network, encoded by position, and a ledger may be added years later. |
| Turn the CSV into a binary file for the hosts | Not built. It would have 28 bytes a row in place of 52, but it is a second format, and no longer the file that an auditor has. |
| **Ship the CSV as an EVM genesis is shipped** | Chosen. The hashing and copying of [that](evm-steps-and-genesis.md) became `OpeningFile`, which serves both. |

- `1E+06` is refused, though it has a clear value. A spreadsheet writes the same for 1,000,001. `1.000` and `1,000` are refused because each means two things.
- A heading is known by its words. Skipping any first row that does not parse would lose a mistyped account in silence.
- A file that was cut short is still good CSV. So the commands print the count and the sum, and the network file keeps them.
- Only payments and loyalty ledgers import. Tickets and items need their events and creators too.
- The `csv` crate gives a row's position before it has skipped empty lines, or the LF of a CRLF. Lines are counted from the byte offset, and only for a refusal.
- The file is read whole, which lets the existing `text::decode` deal with UTF-16. Sorting the rows finds duplicates with no hash table.
- A ledger does not store a zero. Loading the rows after the genesis would so have left one of `up`'s test accounts with its million, where the file said 0. The genesis is filtered first.

With 5,000,000 random accounts in 262 MB, a test build and a load average of 35:

| | |
| --- | --- |
| `init`: to check the file and copy it four times (three runs) | 5.3, 5.8 and 6.5 s, in 780 MB |
| to refuse `1E+06` on line 4,000,000 | 1.5 s |
| to refuse a duplicate on the last line | 3.3 s |
| `up`, with three replicas, until it is ready and archived | 14.5 s. A sample of 501 balances matched. |
| a replica's memory | 1.05 GB at most. Half a minute later, the three had 0.3, 0.5 and 1.0 GB. |

Parsing runs at about 140 MB/s, well below a disk. It happens once, so it was left alone.

## The SDK

Its types were copied from the reference by hand, and covered only sending.

- **Types.** The test of the reference also writes `docs/openrpc.json`, and `json-schema-to-typescript` makes `api.ts` from that. So the lint needs no Rust build.
  A reference with a description of its own first became a copy of its type (`AsOf8`), until it was wrapped in `allOf`. The schema's `Report` is flat, so the SDK still narrows it by hand.
- **`request` is new, and `call` is as it was.** Typed overloads of `call` would have changed what released programs infer, and a call with wrong parameters would have fallen through to the untyped one.
- **Subscriptions use `sb_waitForHeight` and `sb_getStatuses`, not the WebSocket.** Node.js 20 has no WebSocket by default, and a socket would have needed a second copy of the failover.
  The price is two requests for a block, and up to 250 ms for an outcome. A client with many thousands in flight should use `sb_subscribeOutcomes`.
- **Receipts have their own entry point**, so that a page whose import map has only viem goes on working. A plain port of `Receipt::verify` would pass receipts that Rust's types refuse:
  a step with a further field that no signature covers, or a byte moved from one hash of a header to the next. So each value's form is checked as it is hashed.
  The tests change each value of a receipt in turn. No test gives the SDK the receipt of a restored part.
