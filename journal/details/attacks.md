# Liars and strangers, in full

This is the fine print of [security](../../docs/operating/security.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

## Whom each party must trust

| party | must trust | to | need not trust |
| --- | --- | --- | --- |
| a user | each ledger that a bundle touches | keep its state, and apply what it voted for | anyone with a key: only the signed steps can run, all or none, once, on this network, and before the expiry unless [most clocks are wrong](../../docs/reference/limits.md) |
| | the gateway it asks | pass calls on, and report statuses and balances truly | a gateway about success: a receipt proves that offline, from the network's public keys |
| a ledger | the builder groups | decide each bundle of a link one way only, and in the end | a builder with money or order: the ledger checks users' signatures and the other ledgers' votes, executes every part itself, and may veto any |
| | a ledger whose money its sellers accept | make the payment that it voted for | any other ledger |
| a builder group | each ledger, about the bundles that touch it | answer reads truly, since it fails them on its word | a ledger about any other bundle, or about its vote, which it checks; gateways: it checks every signature |
| a gateway | each ledger and builder group, about its own state and the bundles whose home it is | report them truly | a group about any other id: it works out the id of each bundle that it passes on |
| a node that runs an added kind | that kind's rules | return, within its memory and stack | the rules not to panic, or to keep to their keys: that fails the step |
| a ledger or builder group | two archives of its three | keep what they have confirmed, and grant each generation once | an archive about the log's contents or the history: a replica takes only ends, entries, checkpoints, frames and generations that its own group has signed |
| everyone | the operator | guard the authority's key, the groups' keys and the backups, and accept a loss only knowingly | |

So a faulty **builder** can delay, reorder, drop or wrongly fail bundles, keep what an open link touches on hold, and see every
bundle before it lands. It can also tell two ledgers different decisions, which leaves a bundle half applied. Each ledger keeps the
signed certificate that it settled by, for as long as the block, and shows it through `sb_getSettledCertificate`. Two of one link that
decide a bundle differently are proof against the builder, which `Certificate::contradiction` checks offline. A builder may take back its
last instalment, once. That changes no settled part, and the ledger keeps and shows both certificates. One that never tells a
ledger anything leaves no such proof. It cannot spend anyone's money, forge a vote, land a part that fails or land one twice.

Nor can it make a ledger hold more than four of its links open, or run more than a block's weight. A ledger logs 20 of the bundles of a link
that it calls lost, with their count, and the block lists them all as void. It logs one bad message of each kind a second.

A faulty **ledger** can fail, delay or leave half applied the bundles that touch it, and lie about its own singles and state.
This is what it costs the others:

| it | and then |
| --- | --- |
| sends a vote with a bad signature, vetoes or shares, or a huge one | The vote is a miss. Other bundles of the link land, and have receipts. |
| shows a record that no step could have written | Its own bundles wait. |
| answers every read late, or never votes, or claims a crowd of singles | Other bundles land in their slot, up to 400 ms later, and their receipts wait until the link is closed. |
| never votes on a bundle that wants the same key of another ledger as yours | Once it has missed two links in a row, its bundles are run after yours. |
| vetoes or never votes on a bundle whose credit yours is chained to | Yours is void with it, in three slots at most, and is then decided without a chain. |
| stages nothing, or says that all is held | New bundles for it are refused, or its own fail as `held`. Within a few slots those that it keeps waiting take little or none of other ledgers' room. |
| puts any numbers or links in its pulse | It is sent a few certificates a second. |
| answers a save with another id, or never decides what it has saved | The client hears *outcome unknown*, or is refused once a million are waiting. |

These are not contained:

- A ledger that goes on taking links and never reports them settled gets ever fewer, once 64 are kept for it. But with very large links, it can fill the room that a builder group has for them: a million bundles, or a thousand links. The group then prunes no later link, and its disks grow as they would with no retention. One that is down or cut off keeps only its own last links.
- While most gateways' clocks are ahead, a lying builder group that is the only one can have a ledger refuse the singles that have expired by those clocks.
- A ledger that always votes at the last moment makes the builder take fewer bundles from everyone, if it has the most parts in links of about 6,000 bundles or more. So do two such ledgers.
- A gateway judges a client by what the groups say of its bundles. A ledger that gets most of one client's traffic can have it slowed as a flood.
- A vote's list of lenders is not signed. If a ledger refuses a certificate for a missing lender, nobody can prove whether it or the builder was at fault.
- Anyone can send a busy wallet a tiny credit in a bundle that some ledger will veto. The first bundles to be chained on that wallet then lose a slot.
- One message costs a node no more than the largest honest one, but nothing limits how many a peer sends.

A faulty **gateway** can drop calls and lie in its answers. Use another. Its reads come out of an allowance of its own. Its saves do not: by sending more
than a leader can check, it can have other gateways' saves refused as overloaded.

One faulty **archive** of three cannot stop a ledger, or change a log. It sees every transaction of its groups. These are not contained:

- It can confirm an entry and not keep it. If the only other archive that had the entry is lost too, along with the group, a recovery is refused once any group shows that it has heard of the entry.
- Frames of history from before the network had archives have no signed hash. An archive that has the last copy of one can [falsify it](../false-history.md).
- It can claim a newer network file, which delays a new builder leader's first answers by half a second or a little more.

The simulator has [one ledger, builder group or gateway lie](checks.md#a-lying-group), and holds all the others to every promise, under the lies that it tells.
**Builder groups are not isolated from each other**, so give them all to one party. A faulty one can:

- tell a gateway that has missed a newer builder group anything about that group's bundles, since the gateway takes it for their home;
- have other groups' bundles, and singles, wait or fail as `held` on the keys that it holds;
- take its equal share of a block whose policy limits the number of parts, or leave that unused;
- deny a very large link its extra grace, by offering early.

A faulty builder group, or a gateway while no other is calling, can have a leader pass its lead on by complaining. Each replica then waits longer before it does so again, up to 96 s.

Gateways and other groups are **witnesses** of how far a group has come. Only a mark with the group's own signature counts, so a faulty
witness cannot stop it. It can deny what it has seen, and a loss that the archives share then passes unnoticed until another is heard. While the archives are down, its silence can keep a group that has restarted waiting for another witness, or for the operator. A builder group that says it has lost a link
voids it, as it could anyway. The ledger keeps and shows that certificate too. Beside another ledger's that commits a bundle, it shows who split the bundle.
It is not proof of a lie by itself: an honest group signs one for a ledger that asks about a link which has been pruned, or which an override of format 8 has lost.

Whoever controls **one replica** holds its group's key, and can do all that the group can. With a program of its own it can also stop the group, or hand a peer a false checkpoint.

It cannot give its group a network file of its own making. The operator's commands sign each revision (the file's `seal`), a node starts only on a file whose seal fits,
and each replica ignores a revision in its log that was not sealed with the same key. One that takes it has diverged, and stops. The seal does not cover ports, nor addresses but
those of replicas that are `starting`, since they may differ from host to host.

## Ports

Every port listens on loopback unless the config says otherwise.

| port | who gets in | and can |
| --- | --- | --- |
| peer | mutual TLS 1.3: a certificate of this network's authority, for a node that is in the network file | speak as that node only, or as a relay for or to its own group; and about a Raft log only within its own group |
| admin | mutual TLS 1.3: the operator's certificate | change members, publish a network file, restart, override |
| monitor | anyone | read health and metrics |
| rpc | anyone | use the public API, and read the gateway's health |

A certificate names its node and its network, and both ends check it: a ledger's node that listens at the builder's address is
sent nothing, and what it sends arrives under its own name. A node's certificate does not open the admin port, nor the operator's the peer port.

Handshakes run off the thread that runs the protocol, 512 at a time on each port and for a few seconds at most. A stranger who can reach the peer
port can therefore not get in, but can keep *new* connections waiting. Let only the hosts reach the peer ports, and only the operator the admin ports.

**Fault switches and traps** exist only on a node whose own config has a `[lab]` table; no command turns another node into one.
The live page's buttons exist only under `superbuilder up`, and ask for no credential: any program on the same machine can press them.
The deliberate bugs are not in a release build. The keys that `up`, `demo` and scenarios fund are derived from a public seed.

### The public port

[The config](../../docs/reference/config.md#a-gateways-rpc) has its settings. Whoever is in `trusted_proxies` can pose as any address.
[api.md](../../docs/reference/api.md) has the bounds on a request. A connection is not read while it does not read, or while 1,024 of its calls wait for their turns.
Senders whose bundles are mostly wrongly signed or unfunded share one small rate, but an empty key avoids that by failing as `sold_out`.
There are no fees, so such a sender, like one with funds, is held back only by [weight](../../docs/reference/actions.md#weight) and by the rules for [overload](../../docs/internals/protocol.md#overload), which refuse heavy transactions first and then
the connections that have most queued.
Someone with many keys and the machines to send more ordinary transactions than the network can carry cannot be told from a crowd.

What clients share is shared by address, and within an address by connection. An IPv6 /48 counts as one address.

| | how |
| --- | --- |
| waits for outcomes and for blocks | Each connection may have 128 at each group, and each of 512 addresses 2,048 for outcomes. Beyond that an address gets half of what the others leave, and a connection a third. |
| reads | A gateway keeps a few under way at each leader, by their cost. The rest queue, and whoever has asked for least goes first. A full queue drops reads of the connections that have most waiting. Calls for the same header, block or keys share one read. |
| memory | Half-sent messages share 128 MiB, unanswered calls 512 MiB beyond 4 KiB each, and unread answers 256 MiB. No address holds more of one than it leaves free, but a connection may always have 32 KiB, and about a hundred more addresses 4 MiB each. A call that has no room is refused with 2006, a half-sent message closes its connection, and calls for blocks wait. |
| subscriptions to blocks and headers | They share 16,384 places by the same rule. |
| connections | Near the limit, those that wait or are idle make way, and then those of the address that has most. |
| the gateway's threads | Calls queue fairly for the gateway's own thread, long messages for its cores, and blocks for an eighth of those. A full queue refuses whoever has most in it. An address reads 8 blocks of one ledger at a time. |
| sends | They queue for a short window at each leader, and whoever has sent least goes first. |
| a leader's reads | Each gateway has an allowance of its own, and gateways take turns at the disk. |

So whoever has many addresses gets many shares, and so does one with many connections among the clients of its own address. Behind a proxy
that is not trusted, all clients have one address.

A stranger can still do these, none of which needs more than one machine:

| with | it can |
| --- | --- |
| an empty key | Keep out heavy honest bundles, such as a purchase of 50 seats, by sending lighter heavy ones. |
| several addresses, or the honest clients' own, and a little money while a ledger is down (none while two are) | Fill that ledger's backlog with ordinary bundles, so that new bundles for it are refused until it is back. |
| a few thousand funded keys, and several builder groups | Have thousands of parts vetoed in every slot, which closes their ledgers to new bundles in some slots. A ledger with almost no room under its cap vetoes in the same way. |
| the honest clients' address, where they send little | Make it suspect, so that a new, busy connection from it is partly refused for a second or two. |
| 32 connections | Take all the subscriptions to blocks and headers that their address may have, so that others there can open no more. About 520 addresses can take all of a gateway's. |
| the honest clients' address, and a few connections that do not read their answers | Hold up that address's reads of blocks, and have its long messages turned away. |
| about 130 addresses, and a gigabyte to upload | Have others' calls of over 4 KiB refused, for as long as it keeps its own unanswered. About 100 can have connections closed that send messages of over 32 KiB. |
| many addresses | Make the gateway hold about 100 KB for each of its `connections`, in half-sent headers, records and short messages. |
| a gigabit a second | Keep the threads that parse JSON busy. |

So put a gateway that strangers can reach behind something that limits connections and bandwidth, and set `[rpc.limits]` to fit its memory.

## The state

On a network made by `init`, a key that owns nothing and has no grant can add nothing to a ledger's state, and take no name.
Whoever has a grant can take any free name, and fill the ledger. So can someone with enough money, points, tickets or items, by giving one
to each of many accounts: there is no deposit. The [cap](../../docs/operating/deploy.md#grants-and-the-cap-on-the-state) bounds the memory that
this takes, but until it is raised nobody else can open an account there either. `up` and `demo` let anyone create.

## Which code checks signatures

By default, stock `libsecp256k1` recovers every signature before it is saved, and each ledger checks its own parts' signatures again.
The bundle around a raw Ethereum transaction has no signature: the transaction's own is checked, against the step's `from`. It names no expiry, so
whoever has seen it can send it until its nonce is used, even after it has failed.
`keccak-asm` hashes what users sign. Two switches change that, and both are off by default.

| who checks | by default | with `client_hints` | with `vector_signatures` |
| --- | --- | --- | --- |
| a ledger its singles, and a builder its bundles | `libsecp256k1` | a batch, on the client's hints | the vector code |
| a ledger its parts of bundles | a batch, on the builder's hints | the same | the vector code |

The batch and the vector code can only say yes. `libsecp256k1` decides every other signature, so the answers are the same, and nodes with
different settings can be mixed. The audit recovers every landed signature again with `libsecp256k1`. That finds a wrong yes afterwards; it does not prevent one.

### Hints

A *hint* is 96 bytes that recovery has worked out: the `x` and `y` of the signer's key, and the `y` of the point whose `x` is the signature's `r`.
[vectors.json](../../docs/vectors.json) has examples. Hints are not trusted, are not part of an id, and never enter a group's log.

A replica checks that each key hashes to the signer's address, that `r` and `s` are in range, and that both points are on the curve, with the signature's parity.
It then tests one random linear combination of up to 256 signatures, with factors of 128 bits drawn from a hash of all of them. If that fails, or
there are fewer than 14, it recovers every one. A forger can so make a batch cost up to twice as much as recovery alone, but cannot change an answer.
`batch_confirmed_total` and `batch_unconfirmed_total` count the signatures in batches that held and that did not.

The field and the curve are `k256`'s. **The equation, and the summing of points in `crates/core/signatures/src/batch`, are ours, and nobody outside has audited them.**
By default, an error there would let a forgery land only if the builder group were faulty too. Tests compare the batch with `libsecp256k1` on every changed bit, on
numbers at their bounds, and on forgeries that are made to cancel.

`client_hints = true` in a replica's config lets it use the `hints` of a [signed bundle](../../docs/reference/api.md#sb_sendbundle) in the same way. **The batch is then the only check**, so an
error in it would let any client spend another's money. Transactions without hints are recovered as before. The SDK sends hints with `connect(urls, { hints: true })`,
and a Rust client with `SignedBundle::with_hints`. `superbuilder status` and the metric `client_hints` say whether it is on.

### The vector code

`vector_signatures = true` in a node's config lets `crates/core/signatures` hash and recover keys, eight at a time and at about a quarter of the cost, on a processor
with AVX-512 IFMA. **We wrote that curve arithmetic and that Keccak, and nobody outside has audited them.** If either were wrong, a forger
could spend another's money, and a ledger with the same setting would be no second line. A ledger that leaves it off on all its replicas
checks every signature of its own parts without that code, whatever the builder uses.

`init --vector-signatures` writes the key for every node, and `up --vector-signatures` for one start.
`superbuilder status`, the metrics `vector_signatures` and `vector_calls_total`, and every report say which is in effect.

What guards it when it is on:

- It sees no secret, and signs nothing.
- It can only say yes, and only with a point of the curve whose hash is the address that the bundle names. `libsecp256k1` decides
  every other signature. A bad signature so costs both checks, about a quarter more than that library's alone.
- Tests compare it with `libsecp256k1` and `k256`: on random signatures, on numbers at their bounds, and on what a forger would choose.
  On a processor that cannot run it they are reported as skipped. `WIDE_ROUNDS=50 cargo test --release -p sb-signatures` runs them for longer.
- A test runs a network with the default settings under traffic, and finds that no node entered it.
