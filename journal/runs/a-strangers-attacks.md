# A stranger's attacks

After weight, grants and fair shares were in, the code was read again from the public port inwards, for cheap ways to harm honest clients.

All runs are of a development build, with a quarter of Tidewell's traffic on 1.2 million accounts, for 10 to 20 s, once each, from an address of the strangers' own
unless said. **Other work kept the 32 cores at a load of 45 to 120.** Without an attack nothing was refused, the longest single took 1.0 to 1.1 s,
the bundles' p99 was 1.0 to 1.2 s, and the two gateways took 140 MB. A 10 s run has 20,000 honest transactions. No run broke a promise that the check knows, or stopped a node.

## What bit, and was fixed (measured)

| attack | before | cause | fix | after |
| --- | --- | --- | --- | --- |
| `small_calls`, 100,000 a second | 6,220 refused, singles 8.0 s | Only calls with many items took turns, so one connection could put 32,768 ahead of everyone at the gateway's thread. | Small calls take turns too. | 0 refused, 1.2 s |
| `discoveries`, 50,000 a second | singles 6.4 s, 7.7 GB | The document was written out on the threads that read every socket. | It takes a block's turn. | 1.1 s, 1.2 GB |
| the same, 150,000 a second on 64 connections | 4.5 GB, with the fixes above | A call of 60 bytes holds kilobytes while it waits. | A connection with 1,024 calls waiting is not read. | 0.6 GB |
| `batches`, 50 a second on one connection | 2.8 GB after 9 s | A batch keeps its answers, up to 512 MiB, and writes nothing, so no full socket stopped it. | 4 MiB for a batch's answer, and four at a time. | 0.3 GB |
| `unread`, 50 a second on one connection | 2.3 GB after 9 s | An answer repeats its id, and a message that is no call was charged to nothing. | A connection that does not read is not read. | 0.4 GB |
| `malformed`, 50 a second | 6,159 refused, singles 7.2 s | What failed to parse was parsed again on the gateway's thread, for the complaint. | The complaint is kept from the first time. | 0 refused, 1.9 s; bundles' p99 1.7 s |
| `many_signers`, 1,500 a second | 6,220 refused, most of them singles; bundles' p99 2.5 s | 16 signatures, checked by 12 ledgers and the builder, weighed 16. | Weight grows by (signers − 1) × (ledgers − 1). | 0 refused, 1.1 s |
| `dust_bundles`, 7,000 a second, with a cap of 7 MB | 767 of 8,057 bundles refused | Vetoes for a full state counted as a backlog, though they fail their bundles, and closed the ledger. | Only *not now* counts. | 0 refused |

By reading, a subscription also kept its parameters, which may be padded to 4 MiB, for as long as it lasted. It drops them now; no test shows that.

Options that were not taken (reasoned):

- **No batches at all.** Our own clients send none, but JSON-RPC libraries do.
- **A ledger checks only the signatures of its own steps.** That removes the work instead of charging for it, but its blocks would hold signatures that it has not checked.
  The price of the weight is that a bundle with about 14 signers on as many ledgers is now too large.
- **One budget of memory for an address or a gateway.** Whoever takes it gets honest calls refused. Not reading costs only the connection itself.

## What bit, and is left (measured)

| attack | harm | why, by reading |
| --- | --- | --- |
| `conflicting_transfers`, 5,000 keys, 15,000 a second, four builder groups | 450 of 5,928 bundles refused; none without the attack | Each group links one bundle of every key, and the ledger vetoes all but the first. 4,096 vetoes in each of three slots close it. They should come under the bound on held bundles, but a veto does not say whether a hold or a policy caused it. |
| `sold_out`, 8,000 a second, on a marketplace that is paused for 15 s | 299 bundles refused, 127 of them on healthy ledgers | A bundle with a ledger down is not simulated, so an empty key fills that ledger's backlog. When it is back, all 100,000 come at once. |
| `subscriptions`, 500 connections | singles 2.4 to 5.5 s, 2 GB | 128,000 subscriptions wake for each block, and each reads it for itself. Since then an address may have 512 and a gateway 16,384, and the scenario also makes this attack from 64 addresses. One read for all of them would allow more. |
| `many_signers` of 6, and `heavy_bundles` of 30 seats, 2,000 a second each | 68 of 98 purchases of 50 seats refused; at a load of 87 also 259 ordinary transactions | Lighter heavy bundles crowd out heavier ones, by design. |
| `cancellations`, 20,000 a second, from the honest address, beside a twentieth of Tidewell's traffic | 21 of 2,986 refused, in a new connection's first second | The address is suspect, and the flood takes the suspects' rate. With a quarter of the traffic the address stayed good, under this flood and under `forged`. |

`sold_out` is counted as useful, so an empty key is never throttled: all of 180,000 were taken. At 20,000 a second that cost nothing in one run, and 320 refusals in another at a load of 95.
`many_signers` of 4 at 6,000 a second likewise cost nothing once, and 12 refusals once. Counting `sold_out` as waste would throttle the losers of a real on-sale, and one unit of money
paid to oneself earns the same standing, so it was left.

## Only read

- The bounds on memory are for each connection: 128 MiB of calls, a request of 4 MiB being read, and four blocks being written. Nothing bounds their sum.
- 32 addresses can take all 8,192 connections.
- With room for one more account under its cap, a ledger says *not now* to all parts but one. Whoever frees that room in every slot keeps 4,096 bundles waiting, and the ledger closed.
- Nothing was found in these: ids that all expire in one second (retiring is paced), keys chosen to collide (the hashes are seeded), holding an honest balance at its ceiling
  (it takes 2^53 of money), and holding a listing or a programme with open reads (the writer is first in line in the next slot). Far expiries cost memory for ten minutes, in proportion to the rate.

## Not shown

`more-attacks.toml` was run once, at the full rate on the small network, at a load of about 120, and **missed its bounds**: 72,187 refused, singles 3.3 s, bundles' p99 7.3 s.
Its traffic with no attack, just afterwards, missed them too: 1,534 refused in 30 s, 2.2 s and 2.9 s. So it says nothing yet, and needs a quiet machine.
Elections were not counted in any of these runs.
