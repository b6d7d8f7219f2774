# The load driver and its report, in full

This is the fine print of [scenarios](../../docs/reference/scenarios.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

After the traffic, a run heals all faults and waits up to 120 s for every acknowledged id to become final. It then asks again about all that are open, acknowledged or not, until none has ended for 60 s. Those that are final count as `late`, which fails the run, and the acknowledged rest as `lost`. Up to 120 s of transactions are signed beforehand.

A kind of ledger that is left out has none. If `accounts` is too few for the users and merchants, theirs are stored all the same, with a warning.
An empty account is not stored, so those that would open with nothing open with 1. Only the merchants and the issuer may create events, items and programmes.

With three regions, `payments-0`, `payments-3`, `ticketing-0`, `builder-0` and `gateway-0` share the first. A message between regions takes `delay_ms`,
`region_delay_ms` and any `delay` fault on its sender, added up. The nodes are told the longest delay without faults as the network's `delayMs`.

### How clients connect

A client that gets no answer, or hears that the outcome of its call is unknown, sends again through another gateway until its transaction expires; the wait keeps running.
If it is then refused, the earlier attempt may still be saved, so it asks for the status until that is final or *never*. A refusal is counted and not retried.

| `via` | |
| --- | --- |
| `batch` | The stream has WebSockets of its own, and sends arrays every 6 ms, and every 1 ms just before a slot starts. An array is answered when its slowest transaction is saved, so a ledger that has just gone down shows in its neighbours' `ack_p99_ms`, though not in their waits |
| `phone` | Each transaction opens an HTTP/1.1 connection from one of 65,536 loopback addresses, with a full TLS handshake that offers X25519, P-256 and P-384. It calls `sb_sendAndWait`, then `sb_waitForOutcome` while it is pending, and closes. If the gateway takes the connection and drops it in the handshake, or answers 429 or 503, that is a refusal |
| `proxy` | The same calls, one in each request, over TLS connections that are kept, from four addresses. They speak HTTP/2 with up to 100 requests each, and more are opened as needed. Each request names its client in `X-Forwarded-For`, but the gateways are not told to trust it |

Phones and proxies take the gateways in turn, and skip those that fail their health checks. They hear no acknowledgement before the first answer, so their `ack_p99_ms` is nearly their wait.

With `reads`, each valid transaction also makes that many reads, evenly spread over the second before and the second after it is due. They take turns among its event, its payer's balance
and its status, as far as it has those. A phone's reads each open a connection; all others go through the proxies. A read that loses its gateway moves to another, for up to 10 s.
Any error fails it, *in doubt* included. The check is given the reads of one transaction in 16.

With phones, proxies or reads, the gateways speak only TLS, with a P-256 certificate made for the run. Such a scenario cannot have attacks or an override, and only `run` and `capacity` take it.
Each waiting phone is an open file of the driver and of a gateway. By its rates, `phones.toml` has about 45,000 at its worst, so give it a `ulimit -Hn` of 65,536. A driver that runs out fails the run and says so.

### On EVM ledgers

On a ledger in `evm`, money is a stock OpenZeppelin ERC-20, and each event is an ERC-721 that mints its seats in sequence. `pay`, `send` and `ticket` call those.
A `gift` is drawn from the other ledgers. A numbered event, `via` and `reads` are errors there.

A single is a raw transaction, sent by `eth_sendRawTransaction` in batches on WebSockets. It is signed when it is due, and its wait ends with the call's answer.
Each user has one at a time on a ledger, and another user is drawn meanwhile. If none is free, the single counts as `unanswered` and in `driver.short_of_users`.
The receipt of one in eight is then fetched through another gateway. A single that is `invalid` on purpose is sent as an ordinary step.
For a watched bundle, the driver also reads each EVM step's receipt, and its signer's tokens at `latest` and at `finalized`.

With `--keep DIR`, each EVM ledger's genesis, blocks and receipts are left in `DIR/eth` as JSON. This replays them on `@ethereumjs/vm`, at under a hundred transactions a second:

    node e2e/replay/ethereumjs.mjs DIR/eth/payments-1 DIR/eth/ticketing-0

### Faults

A target is `GROUP:WHO` or `gateway-N`. GROUP is a ledger, `builder-N`, `archive-N`, `any-ledger` (one, drawn) or `everything` (each
ledger and builder group, no gateways or archives). WHO is `leader`, `follower` (one), `any` (one), a replica's number from 0, `majority` (with the leader) or `all`.
Archives have no leader or follower. After an override, a number counts among the group's present members.
`follower` and `any` prefer a node that no fault is on. Faults may overlap: a node runs again when the last one that stops it has ended.

`for_s` counts from the moment that a fault really strikes, and every fault is undone when traffic ends at the latest.
With `everything`, each group that has the step named by `when` waits for its own. A fault whose moment never comes is a warning in the report.

## Attacks

An attack is made by strangers with free keys, through the public API, on connections and threads of their own. They have no manners: they
heed no time to retry, and answer a refusal for overload with a new connection. [`attacks.toml`](../../scenarios/attacks.toml) makes the first
thirteen attacks on Tidewell's traffic, one by one and then all at once. [`more-attacks.toml`](../../scenarios/more-attacks.toml) makes the rest.

| do | the strangers send | on |
| --- | --- | --- |
| `heavy_bundles` | bundles of a payment that they cannot make and `size` numbered seats, new ones each time | a payments and a ticketing ledger |
| `heavy_singles` | singles that hand on `size` seats of `event`, which they bought beforehand | the event's ledger |
| `heavy_simulations` | the same, unsigned, to `sb_simulate` | the event's ledger |
| `conflicting_programmes` | bundles that each rewrite their sender's programmes, so that they wait for each other. The keys have a grant and no money | three payments or loyalty ledgers |
| `conflicting_transfers` | bundles that each pass a funded key's whole balance round a ring, so that they wait for each other | the same |
| `watches` | those transfers, and each connection watches them all on 256 subscriptions | the same |
| `receipts` | `sb_getReceipt` for the fullest block of `size` singles (default 5,000), which they sent beforehand | a payments ledger |
| `blocks` | `sb_getBlock` for such a block | a payments ledger |
| `new_events` | singles of 16 `create-event` steps, from empty keys | a ticketing ledger |
| `dust` | singles of 16 transfers of 1 to fresh addresses | a payments ledger |
| `forged`, `unfunded`, `replayed` | payments that are wrongly signed; that have no money behind them; the same 4,000 over and over | a payments ledger |
| `sold_out` | bundles from empty keys that buy what is not listed, which a gateway takes for honest losers' | a marketplace and a payments ledger |
| `many_signers` | the same with `size` steps (default 16), each signed by another key | as many ledgers as there are steps |
| `dust_bundles` | bundles that pay 1 to a fresh address on each ledger, and so fill its state | two payments or loyalty ledgers |
| `small_calls`, `discoveries`, `cancellations` | `sb_getNetwork`; `rpc.discover`; `sb_cancel` of an unknown id | the gateways |
| `batches` | JSON-RPC batches of 100 calls for a block like that of `receipts` | a payments ledger |
| `subscriptions` | `sb_subscribeHeaders`, as often as their connections are allowed and beyond | a payments ledger |
| `malformed` | transactions of 4 MiB that are malformed at their very end | the gateways |
| `unread` | messages with an id of 4 MiB, whose answers they read just often enough to stay connected | the gateways |

From `small_calls` on, the strangers write ready-made frames and make nothing of the answers, so the report has only `due` and `sent`.

| key | default | |
| --- | --- | --- |
| `keys` | 30 | how many keys take turns to sign. The issuer funds those that need it, before the run |
| `connections` | 8 | open at a time, dealt round the gateways |
| `addresses` | 0 | how many addresses of 127.0.0.0/8 they have to themselves. With 0 they share the honest clients' |
| `on` | the first of each kind | the ledgers to aim at |
| `size` | the most that the network takes | the seats in a heavy transaction, up to 960 |
| `event` | | a numbered `[[event]]`, with 960 seats for each attack up to this one |
| `expires_s` | 60 | |

Sharing an address is the default because it is the harder case: as behind a proxy, a gateway can tell the strangers from the honest
only by their connections, and whatever it holds against the address hits both. It is still fair, since no honest connection carries an attack.

The strangers' transactions count in no wait. They are in the record, so the check replays those that land and makes no allowance for them.
Their CPU time counts as the driver's. In a scenario with attacks, each watched transaction is also waited for with `sb_waitForOutcome` and its
receipt is fetched, with no second try after a refusal.

## The report

A table for people on standard output; with `--report`, this JSON. A wait runs from the moment a
transaction was *due* to be sent until its client knows the final outcome, success or failure. Counts and waits leave the warm-up out; the check does not.

| field | meaning |
| --- | --- |
| `ok`, `seed` | `ok` is true when the exit status is 0 |
| `violations` | one entry per broken promise, wrong failures and too many blocks included: `promise`, `id`, `detail`. Bounds on time belong in `[expect]` |
| `offered_per_s`, `final_per_s` | valid transactions due, and made final, per second of `duration_s` |
| `singles`, `bundles`, `traffic.NAME` | each: `sent`, `refused`, `applied`, `failed`, `late`, `lost`, `throughput_per_s`, `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`, `applied_p99_ms` (successes alone), `worst_5s_p99_ms` (of any 5 s of due times), `ack_p99_ms`. Those made `invalid` on purpose are counted in none of them |
| `healthy_singles`, `healthy_bundles` | the same, for those whose ledgers each had a majority of replicas that no fault targeted and that had caught up, from 2 s before they were due until 2 s after. Faults on builders and gateways excuse nothing |
| `reads` | `sent`, `failed`, and of those that got a result `p50_ms`, `p99_ms` and `max_ms`, from when each was due |
| `receipts` | the same for the receipts of raw transactions, from when each transaction was due |
| `elections` | how often a replica became its group's leader, from the start of warm-up until the last transaction ended. Handing the lead over counts too |
| `failures` | final failures, counted by reason; always has `expired` and `held` (a single that needed what an undecided bundle held) |
| `events.NAME` | `seats`, and from the whole chains: `sold`, and `paid` (seats paid for) |
| `ledgers.NAME` | `blocks`; `longest_gap_ms` between two seals; `longest_open_ms` from a seal until it was settled |
| `vetoed_parts` | parts that a builder offered in time and a ledger turned down |
| `faults` | each fault as it really struck: `at_s`, `do`, `nodes`, `undone_s`, and for each node `recovered_after_s`, until it was in good standing and had caught up |
| `cpu_s`, `peak_rss_mb`, `disk_mb` | summed by role: `ledger`, `builder`, `gateway`, `archive`, `driver`; `cpu_s` covers `duration_s` |
| `written_mb`, `written_bytes_per_tx` | what the nodes wrote to their files during `duration_s`, by role (the driver's is not counted); and the same for each transaction that became final in that time: `ledger`, `builder`, `gateway` and `all`. The nodes count it themselves, with the zeros that lengthen a log. The device writes more, since each fsync writes whole pages |
| `busy` | the busy seconds, which are those whose rate in the scenario is at least nine tenths of its highest. `duration_s` is their sum |
| `busy.measures.ROLE` | what the nodes timed in them, such as how far into the slot each of [its steps](../../docs/internals/protocol.md#one-slot) ended: `count`, `mean`, and the histogram's bounds `p50_within`, `p99_within` and `max_within`. Nodes are asked once a second, so each second here starts and ends 250 ms early |
| `busy.nodes.NODE`, `busy.core_percent.ROLE`, `busy.busiest` | the share of them for which a node's core thread was on a processor: for each node, the `mean` and `max` of each role, and the six busiest, each with `node` and `core_percent`. A thread that waits for a processor does not count as busy |
| `cpu_us_per_tx`, `signature_floor_us` | the nodes' CPU time for each final transaction; and that of one signature check for each ledger and builder group that it passes, timed in this run |
| `vector_signatures` | whether the vector code really checked signatures on any node: the scenario asked for it, and the processor can run it. For a deployed network it is `null` unless `report` has `--operator` |
| `signature_floor_is_vector` | whether the floor was timed with the vector code, as it is when the scenario asks for that and the driver's processor can |
| `timeline` | per second: `final`, and of those due in it `offered`, `refused`, `singles_p99_ms`, `bundles_p99_ms` |
| `attacks.NAME` | transactions or calls `due` at its rate, `sent` (fewer if the strangers could not keep up), `accepted` and `refused` (`refusals`, by error); of the accepted transactions, how many had been `applied`, had `failed` (`failures`, by reason) or were `pending` when the honest ones had all ended |
| `throughput_per_s` | transactions that became final within `duration_s`, per second. `final_per_s` also counts those that were due in it and ended later |
| `unanswered`, beside each `refused` | those of the refused that nobody turned down: they expired with no attempt answered, and were not found saved |
| `problems` | what else fails a run, such as a node that stopped by itself |
| `warnings` | what did not go as written. That fails no run |
| `unchecked` | what the check could not judge, and how often. That fails the run |
| `pruned` | the same, where `retentionS` had removed the history. That fails no run, but the last line says so |
| `expect` | each bound: `field`, `min`, `max`, `value`, `held`. A list's value is its length |
| `ready_s` | from an empty directory until every replica was in good standing |
| `footprints` | per second: `rss_mb` by role, and `longest_log_mb` |
| `rss_growth_percent`, `longest_log_mb` | the nodes' memory in the run's last quarter against its second; the longest Raft log that any replica held |
| `nodes.ROLE` | what the nodes counted (`points`) and timed (`measures`) since they started |
| `driver` | `most_late_ms`, by which it sent any transaction after it was due, and how often it asked again. With phones, proxies or reads: `connections`, `turned_away`, `short_of_files`, `reads_checked`. With attacks: `waits`, `waits_failed` (also for a transaction that was refused), `receipts`, `receipts_failed`, `slowest_receipt_ms` |

## Capacity

    superbuilder capacity FILE [--svg OUT.svg] [--report OUT.json] [--p99-ms 2000] [--within 5] [--max-rate RATE]

runs the scenario on a fresh network at its own rate, doubles the rate until a run fails, and halves the gap until it is within 5%.
A rate passes if no promise is broken, nothing is refused, nothing fails as `expired`, `held` or `too_busy`, and the p99 waits of singles and of bundles
are within the limit. The file's `[expect]` is left out. It prints each trial, and draws wait against load.
Its figure, `capacity_per_s`, is a mean over `duration_s`, as is `--max-rate`. If the load is not steady, it also prints the rate of the busiest second, `peak_per_s`.

## On a deployed network

Make the network from the same file and seed (`superbuilder init --scenario`; see [deploy.md](../../docs/operating/deploy.md)). Then, on each of `N` machines:

    superbuilder drive FILE --gateway URL... --share I/N --start-at SECONDS --record DIR --serve-record 0.0.0.0:7900

`I` counts from 0. `--start-at` is in seconds since 1970, the same for all, and should leave time to derive the users' addresses and to sign;
a driver that is still signing by then says so. On one machine:

    superbuilder report FILE --gateway URL... --from HOST:7900... [--record DIR...] [--report OUT.json] [--html OUT.html]

waits for the drivers, takes their records, fetches the chains, checks them and makes the one report. `--serve-record` hands that record
to anyone who connects, until the driver is stopped; with a shared disk, leave it out and give `--record`.

Drivers add no delays, inflict no faults, make no attacks and do not see the nodes' processes, so `faults`, `vetoed_parts`, `busy` and the costs have no value. Give `report` an
`--outage LEDGER:FROM_S:UNTIL_S` for each ledger that you took down, so that `healthy_*` can leave it out; `--clock-error-ms` if the machines'
clocks may differ by more than 100 ms; `--other-clients` if the network has been driven before; and `--wrong-clocks` if a group's time has ever had to go back.
With that flag the check accepts any date of a block, and any step back of a ledger's time, since it is not told how wrong the clocks were.
