# The indexer

**The problem.** In a trial as a new user, nothing listed a customer's tickets. A ledger's keys are hashes, so it cannot list an account's either, and an index in it would cost time in every slot.

| choice | taken | not taken, and why |
| --- | --- | --- |
| How holdings are known | Each part is run again by `execution`, on rows of SQLite. The step says whose each key is. A wrong genesis or a faulty ledger then tends to show as a part that fails. | Adding up steps: `earn` has no amount, so that would be the rules written twice. Asking the ledgers when a client asks: the answers are of different moments, and can show half a bundle. |
| Opening balances | From `genesis.bin` and imported CSV, when first needed. The rules open one user and one keyless account, which stand in for the rest. | A row each: Tidewell would start with 50 million. |
| New ledgers | From the operator's `network.toml`. | From `sb_getNetwork`, as at first. That does not say whether a ledger has imported balances, so its holdings could be wrong with no sign of it. |
| Never half | Only whole cuts are stored: the greatest heights at which no bundle lies across. A ledger that stops at a bad moment holds up the whole index. | Hiding only the unfinished bundle. A later single may spend what it brought, so a balance could be one that never was. |
| Late or split | `sb_getPart`, which by rule 6 never calls an open part absent. The block is then read again, since a restore also makes parts absent. | A timeout: an outage would be an alarm. |
| A replaced chain | Start again, and keep the old tables under other names. | Undoing block by block needs an undo log on every write, for something that happens after a disaster. |
| Where it answers | On its own port. | Through the gateways, which would then depend on it. |
| Holdings on EVM ledgers | `Transfer` logs, added to the shop's known opening balances. Each log goes with the block of its bundle's part, so a cut with such a part waits a slot for the next `eth_` block. | Counting logs by `eth_` block, which shows half a bundle for a slot. Logs on an imported genesis, whose opening balances have none. Running the contracts, which needs the whole state. |

**A wrong guess.** The read-ahead first grew only when every ledger's window was full. One idle ledger would then have kept it from ever joining two parts that are many blocks apart.
It now looks only at the ledgers that are waited for.

## Does it keep up?

`bench/indexer.py` runs one beside `scenarios/tidewell.toml`, kills it after 20 s, and measures from 15 s after that. The lag is the age of `asOf.timeMs`, so blocks
of one second make it at least 0.5 s at the median. It also compares buyers' holdings with their ledgers'. These are all the runs: one each, of a debug build, with
one replica a group, on 32 cores that were busy with other work.

| tx/s | users | traffic | database on | load average | lag: median, longest | cores | written | memory | holdings that agree |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,200 | 50,000 | 42 s | disk | 30 | 0.7 s, 1.2 s | 0.15 | 15 MB/s | 268 MB | 805 of 805 |
| 8,000 | 1 million | 120 s | disk | 40 to 75 | 1.1 s, 2.7 s | 0.50 | 84 MB/s | 615 MB | 556 of 556 |
| 8,000 | 3 million | 180 s | tmpfs | 50 | 1.1 s, 2.2 s | 0.47 | 104 MB/s | 679 MB | 880 of 880 |
| 8,000 | 3 million | 90 s | tmpfs | up to 118, at low priority | **13 s, 31 s** | 0.26 | 22 MB/s | 744 MB | 204 of 204 |

In the last run it fell behind, and so did the network. Otherwise a transaction costs about 60 µs of CPU, and 320 bytes of database, which is 220 GB a day at this rate.

**Not shown: that it keeps up for days, or with a busy EVM ledger**, whose blocks it reads as JSON. The largest database had 472 MB. Each transaction changes a few random pages of 4 KiB, so it writes 10 to 13 kB to store 320 bytes.
That will rise as fewer changes share a page, and reads will join it once the tables outgrow memory. The next things to try are history as a list that is only appended to,
with each account's newest entry beside its holdings, and smaller pages.
