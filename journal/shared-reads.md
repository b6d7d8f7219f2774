# One read for all subscribers

`more-attacks.toml` failed: 97 honest requests for receipts were turned away during its floods of subscriptions. We had guessed that the floods took the gateway's connections. They did not.
Each of 16,384 subscribers asked for every new header at the same moment, and a gateway queues 8,192 reads for a ledger. The full queue dropped whatever would have finished last.
That was a receipt, which costs as much as 26 headers, and counts 65 times over when it shares its address with 64 other connections.

## Options (reasoned)

- **A longer queue.** The leader would still read each header 16,384 times.
- **One task for each ledger, which broadcasts to subscribers.** A subscriber that is behind needs a second path, and clients that poll gain nothing.
- **A cache of the last header.** The subscribers all ask before the first answer is back, so it is empty when it is needed. It must also be emptied when an override takes a chain back.
- **Calls for the same thing share one read.** **Chosen.** Nothing is kept after the answer, so a subscriber that asks later causes another read. Only one read of a header is ever queued or under way.

Sharing must not give an answer that was out of date when the call came. So a call joins a read that has been sent only if the block was known to be sealed, and a read of the head only until it is sent.
A queued read takes the earliest turn of those who want it; otherwise one client could put the next header at the end of its own long queue.

Sharing alone left the second half of the bug: 16,384 calls for a balance still pushed a receipt out. A full queue now drops the read that has most of its own connection's work ahead of it, whatever it costs itself.

## Measured

`roles/gateway/tests/gateway/subscribers.rs`: 16,384 calls for one header put 1,639 reads to the leader at once and had a receipt turned away. Now they make one read.

`more-attacks.toml`, unchanged, on 32 cores that other work kept at a load of 40 to 70, so the times are noisy. Neither run had a violation.

| | receipts failed | slowest receipt, ms | verdict |
| --- | --- | --- | --- |
| shared reads | 0 of 3,642 | 448 | **failed**: one bundle was refused, and the worst 5 s had a p99 of 1,755 ms |
| and the new rule for a full queue | 0 of 3,512 | 669 | passed |

The first run's misses came in its first four seconds, during the `sold_out` flood and beside a build, a minute before any subscription. Neither change bears on them.

## A crowd's reads

An on-sale brings five reads for each checkout, and each was a message of its own to a leader. Options:

- **A short-lived cache.** It is not linearizable: a buyer who has just heard *applied* could read the balance from before.
- **One read of a key under way at a time, and the next for all who came meanwhile.** It helps only the hot key, and a read that waits out a doubt makes the next wait too.
- **Gather small reads for 4 ms, and send them as one. Chosen.** Calls for the same keys share one place in it, until it is sent. The message does not wait for keys in doubt: those are asked for again by themselves.
  A read goes at once if none is under way and the last went alone, so a client that reads one thing after another is never held.

10,000 balances a second, half of them of one account, on a ledger of three replicas. The machine was busy. µs a read, two runs each, with the nodes' idle cost included:

| | the ledger's replicas | the gateway |
| --- | --- | --- |
| neither | 42.6, 46.6 | 46.8, 50.5 |
| sharing alone | 38.2, 46.2 | 44.7, 50.0 |
| gathering alone | 13.5, 14.4 | 38.0, 37.9 |
| **both** | **11.9, 14.7** | 37.8, 39.2 |

Sharing gains nothing measurable at this rate, since few calls meet before a read leaves. It is kept because a crowd then takes one place in the queue, and one read waits out a doubt for all of it:
in `roles/gateway/tests/gateway/crowds.rs`, 20,000 calls make one read.

## What is left (reasoned)

- A shared block is still decoded and written as JSON once for each subscriber.
- In a full queue, a connection's second costly read can still be dropped before a flood's cheap ones, if many connections share its address.
