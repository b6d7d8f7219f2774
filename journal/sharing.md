# Sharing waits and reads

Every bound on waits and reads was one counter for all comers. One WebSocket with 256 subscriptions to 4,200 pending ids took all of a gateway's
waits, and 256 calls for receipts took all of a ledger's reads of history. Reading the rest showed more of the kind:

| what | how one client, or one gateway, could take it |
| --- | --- |
| waits for a height; a gateway's reads of a group | the same plain counters |
| a leader's unconfirmed reads | a gateway could fill them, and then a builder's `Read` was refused too |
| a leader's reads that wait for a certificate | once full, everyone's were *in doubt* at once |
| a round of watches | it held every new id, and an honest wait came after a million made-up ones |
| the watchers of one id | a list that was searched at each addition |
| the gateway's thread | arrays of ids and simulations queued for it without bound, and then the door refused honest sends |
| the gateway's four workers | one connection's four blocks kept all of them writing JSON |
| the count of connections | a closed connection's calls went on, uncounted |

## Options (reasoned)

- **A fixed cap for each connection.** Small enough to matter against 256 connections, it would refuse one busy honest client.
- **A dynamic threshold**: hold no more than you leave free. It needs no queue, but connections that come one after another each take a third of
  the rest, and thirteen leave nothing. So each connection also has a small reserve. **Chosen for waits**, which are held for long.
- **Push out the heaviest holder.** Exactly fair, but it ends subscriptions that were accepted.
- **The same threshold for reads.** Nobody is refused, but the leader's queue is still first come, first served: 256 reads of 50 ms on four threads pass the gateway's 2 s.
- **Fair queueing by cost, before a small window.** **Chosen for reads**, for new watches and for the leader's disk, with one small type.
- **Tell the leader who the client is**, and queue only there. It would have to believe the gateway.

At a leader the callers are few and known, so each simply has an allowance. That one number replaced three bounds.

A receipt needed its whole section decoded and hashed. An index on disk would change the format and cost every block something. Instead the leader keeps the last
eight sections or links that it opened. Whoever goes round more large blocks than that pays the old price, within a fair share.

## Measured

Five ledgers and 720 tx/s, one development build before and one after, each attack once for 10 s. Other work kept the 32 cores at a load of 54 to 105, and
with no attack the longest single was 1,133 ms. The builds also differ by other changes.

| attack | | before | after |
| --- | --- | --- | --- |
| `receipts`, 256 connections | honest receipts refused | 222 of 531 | 0 of 554 |
| | the slowest, ms | 2,818 | 1,739 |
| | of the strangers' 40,000, served | 338 | 40,000 |
| `watches` | honest waits refused | 81 of 562 | 0 of 542 |
| `blocks` | longest single, ms | 2,282 | 1,200 |
| | slowest honest receipt, ms | 2,218 | 284 |
| `heavy_simulations`, at the cap on weight | slowest honest receipt, ms | 565 | 139 |

Runs with Tidewell's whole traffic, at loads of 119 to 230, refused honest transactions with both builds, and say nothing.

## What is left (reasoned)

- The costs of reads are guesses, and go by the kind of request: a block of 30 MB counts as much as an empty one. Its answer still crosses the
  leader's thread and shares a connection with acknowledgements.
- Among the clients of one address, shares go by connections. Behind a proxy that is everyone, and block reads that wait for a ledger in doubt slow the others there.
- Closing a subscription makes the gateway walk all watches, once a second at most.
- `unanswered_bytes` is for each connection, so one address can have 256 times that.
- Nothing limits the rate of small calls, or of a faulty gateway's calls that are refused. Each still costs its decoding.
