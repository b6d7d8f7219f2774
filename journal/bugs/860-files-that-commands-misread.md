# A charter with CRLF, `--trust`, and orders that the CSV left out

**Found by** an independent test of what the product reports.

| how it showed | cause | fix |
| --- | --- | --- |
| A true charter that had passed through mail or git was refused as not signed. So was a network file with an owner. | A certificate is signed as a TOML string of several lines, and the parser keeps CRLF in such a string. | Line ends become LF before the TOML is parsed. |
| `drive --trust` with the gateway's own certificate waited for 30 s, and blamed the leaders. | Each given certificate was taken only as an issuer. The handshake's error was not printed. | A server with one of the given certificates is accepted, if its dates and its name are right. The error is printed. `report` shares the check. |
| `feed --csv` had no row for an order that was paid on an EVM ledger, or for a cart. | It wrote a row for each listed change, and those have none. | Such an entry has one row, with empty cells for the change. |

**Cost.** A program that reads the CSV must allow for empty cells.

**Tests.** Both tests of `e2e/edge/commands.test.mjs`, and "the CSV has a row for an order that changes no balance" in `e2e/lookups.test.mjs`.
