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
| Holdings on EVM ledgers | None, and every answer says so. | From `Transfer` logs: an opening balance has no log, so the sums would be wrong for just the accounts that `up` funds. |

**A wrong guess.** The read-ahead first grew only when every ledger's window was full. One idle ledger would then have kept it from ever joining two parts that are many blocks apart.
It now looks only at the ledgers that are waited for.
