# Faults that give no error, and input that people type

Trying the product on real processes, as an operator would, showed four kinds of wrong answer.

## Health means recent progress

A replica whose `fsync` never returned still answered pings, so it counted as ready. `replace-replica` of a sound peer was allowed, and stopped the ledger.

| option | verdict |
| --- | --- |
| Use the time for which the log has waited, which replicas already tell each other | Kept for what a group knows of itself: the guard against removing a voter, `good_voters`, and whether a leader can serve. It misses the store, archives and gateways. |
| Time the calls that are under way | Kept, at 10 s, for one stuck file. It misses an idle node, and a lower bound would catch the sync of a large checkpoint. |
| Require a sync that began in the last 4 s and succeeded, and probe an idle disk | Chosen for every node. One rule covers hung, crawling and failing disks. A busy node pays nothing, and an idle one a sync every 1.25 s. |
| Stop the process | Not built. A process that waits for a disk cannot be killed, and a stopped one cannot say why. |

With two of an idle builder group's three disks hung, and a look every 2 s, `status` failed at 4 s, the leader's `good_voters` fell at 6 s, and the gateway and `sb_getHealth` followed at 8 s. All were well again 3 s after the disks.

Two things were missing at first. Gateways still named a leader that said that it could not serve. And a replica's figure for its disk falls only with a new write, so one that takes its disk for hung now keeps writing.

**Certificates.** A gateway with an expired one still starts, as *down*, so that `status` can say why and `admin reload` can mend it. A fixed warning of 14 days would never end for a certificate that lives for six, so it is at most the last fifth of the life.

## Addresses

EIP-55 is checked where text becomes an `Address`, so no command, file or call can miss it. It costs one Keccak hash for an address in mixed case, and nothing between nodes. We still print lower case, which programs may compare; such an address has no checksum, so a slip in retyping one is not caught.

## Printing

`println!` panics on a closed pipe or a full disk. Restoring `SIGPIPE` would have been shorter, but it does nothing for a full disk, and would end `send` with its bundle unnamed. Answers now return an error, notes on standard error are dropped, and Clippy bans the panicking macros. `send` exits with 3 and not 2, since a script may repeat a command that "could not be carried out".

## Files

One call of `encoding_rs` reads a byte-order mark, and UTF-16 after one. Bytes that are not text are refused and not replaced, since a path with a replaced letter would name another folder. Of 69 variants of a receipt, a network file and a key, 33 gave the clean file's result. The other 36 had other values or broke JSON or TOML, and were refused with the cause.

## Alerts

A range of one minute holds one sample at the default scrape interval, so three alerts never fired. Only widening `rate` would have let one refusal page, so two of them use `irate` over three minutes.
