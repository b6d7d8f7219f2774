# What the checks demand and excuse, in full

This is the fine print of [testing](../../docs/internals/testing.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

## Each promise

One check, `sb-audit`, judges simulated and real runs alike. It takes only what clients sent and got back, and the chains as fetched
through the API, and replays them on a model that shares no execution code with the nodes. `crates/verify/audit/tests` alters an honest history
in each way that it should notice.

| promise | what the check holds it to | also tested by | the deliberate bug that it catches |
| --- | --- | --- | --- |
| 1. Saved | Whatever was acknowledged becomes final, is never unknown afterwards, and is in the blocks that its status names | `replica`: power loss, and empty, old and damaged disks | `acknowledge-before-fsync`, `vote-on-old-disk` |
| 2. Never half | Each bundle is in all its chains, in one link and slot, or in none. No reader hears *absent* for a part whose place had been seen | the model check; `ledger`: forged and replayed offers and certificates | `commit-on-any-vote`, `ledger-times-out-link`, `absent-for-open-part`, `inclusion-only` |
| 3. No reverts | Every chain replays without a failure, and every read matches the replay at its point. Each builder group's section does the same without the others of its block | the model check; `execution`: any subset of the admitted parts replays | `singles-ignore-holds`, `commit-without-credit`, `spend-open-credit` |
| 4. Forward only | Across all gateways, no status is pending, or another outcome, once an outcome has been seen | `gateway`: lost notices and changes of leader | `vote-on-old-disk` |
| 5. Isolation | The simulator times every single on a healthy ledger; most scenarios bound the longest healthy single. `bad-disks` and `rough-weather` do not, and `overload` misses that bound | `replica`: how long an election takes | `ledger-waits-for-builder` |
| 6. Sovereignty | One signed chain that agrees with every block seen earlier, with at most one block a slot, by the clients' clock too. Its time goes back, or differs from the clients', only as far as that ledger's clocks were wrong | `ledger`: policies; the simulator: planned changes miss no slot | `vote-on-old-disk` |
| 7. Once | No id is in a chain twice, no payment buys twice, no reference lands twice in a day, and sending again gives the same id | the model check; `ledger`: a bundle that has landed is offered again | `link-open-bundle`, `payment-buys-twice`, `reference-lands-twice` |
| 8. Honest failure | The reason was true in some state between submission and outcome, and the bundle is in no block | `execution`: the rules as tables | `expire-open-bundle` |

Only two things excuse an answer that the chains do not bear out. A ledger's recovery takes back what that ledger told unprotected: its reads, its blocks,
and the singles that the recovery listed, or all its singles of that time if the list was incomplete. Only a listed single may fail as `lost`.
From format 10, the simulator grants none of that if the list was complete, unless the group had stopped by itself. A restore takes back
what was told after its cut. Neither excuses a half bundle, and an id that was acknowledged may never read as *unknown* or *never*.

### `held` and `too_busy`

Each must be borne out at one cut between the sending and the outcome, by the parts that may have been open then.

| failure | believed only if | still excused |
| --- | --- | --- |
| a single, `held` | it fails, fails elsewhere or otherwise, does something else, or lacks room, in some fate of the open parts and not in another | Beyond ten parts on its keys, or ten in all near the cap, only the ends of each key's range are tried. Fates that a chain rules out count too. |
| a bundle, `held` | too many were waiting, and an open part conflicts with it on a cell, or leaves a counter in a range that matters to one of its steps. Its own home's void parts do not count | The range is the sum of the holds, as a builder sees it. |
| a single, `too_busy` | ranges leave it in doubt, and over ten open parts bear on it, or the trials of the singles that were pending with it can have used up the cut's steps | A part may be chained after any earlier one of its link that adds to a counter it takes from. If the state's cap is in reach, every open part counts. |

### The check of an EVM ledger

The check fetches the ledger's `eth_` blocks and receipts as well, and runs them on stock `revm`. It shares the formats with the nodes, and none of their guards.

| what | how it is checked |
| --- | --- |
| each step of a committed part or a single | it has exactly one transaction, which is what was signed; a void part has none |
| receipts and headers | gas, logs, bloom, and the roots of transactions and receipts, in every block |
| the state root | worked out from nothing: in every block up to 20,000 words of state, and above that in some blocks and the last |
| seats sold | counted from the tokens' logs, and compared with those paid for |
| `eth_call`, `sb_getBalance` | some state of the chain gives the result, and has every write that anyone had seen. At `finalized` it may lack singles, but no part |
| a missing receipt | nobody had seen the transaction land, nor any part of its bundle |
| a failure | the step fails for that reason on some state between its sending and its outcome |
| `held` | a nonce was missing, or it touched what a part that may have been open touches |

It does not count fuel or bytes of state. So it believes `too_busy`, `reverted` for a step of over 200,000 gas, and `state_full` for a part that adds to the state.
It knows only the genesis that the network makes: a ledger that was founded from a team's file is reported as not checked.

`operations evm_audit::` plants 15 lies in a real run, and each must be caught. `e2e/replay.test.mjs` makes a run with faults, whose chains `@ethereumjs/vm` must replay
with the same receipts and roots in every block.

## The deliberate bugs

    scripts/deliberate-bugs

builds a binary with the `sabotage` feature into `target/sabotage`, and plants each bug of `crates/core/protocol/src/sabotage.rs` by itself. It
runs seeds until the promise in the table is found broken, prints the seed and the breach, and makes sure that the same seed passes
without the bug. Any other breach does not count. A breach that fewer than one seed in a hundred shows has a story in
`crates/verify/sim/tests/deliberate_bugs.rs` instead, judged by the same check. The script also plants bugs in the model check, and those in the guards of EVM ledgers under their fuzzer. The release build holds none of these bugs.

Two are in the check of signatures, and each lets a forgery land: `believe-any-key` and `believe-hints`.
Two are in how a builder takes an EVM ledger's verdicts, and each gives a false failure: `believe-any-verdict` and `fail-what-depends`.

Four need [a lying group](#a-lying-group): `log-forged-vote` breaks promise 2, `believe-any-id` promise 4, `divide-by-any-price` makes a builder panic, and
`look-without-bound` makes a ledger send a message that is too long. `ignore-lost-disks` has a story: it lets a group go on after a majority has lost its disks.
Four need a node that has missed a change: `move-replica` forks a group, `unknown-without-home` denies a saved id, `release-by-own-file` leaves a bundle half applied,
and `decide-by-own-file` prunes too soon and refuses what is valid.
Four break a rule of the archives: `tell-before-archived` and `recover-without-fence` make an override lose what another group has heard, `pass-without-note` loses
a single that no list names, and `restore-ignores-heard` splits a bundle.
Eight break a rule of [batches](#batches).

## The simulator

    superbuilder sim --seeds 10000                        # fresh seeds; a second or two of one core each
    superbuilder sim --seed 408 --verbose                 # replay one, with its faults
    superbuilder sim --seed 408 --verbose --log debug     # and all that clients saw; `trace` adds each message
    superbuilder sim --faults roll-back --changes override    # hunt in one place
    superbuilder sim --archive-faults-percent 100         # every fault comes with another on archives
    superbuilder sim --wrong-clocks --wrong-for-s 3600    # clocks that are far off in every seed, here for an hour
    superbuilder sim --wrong-clocks --staircase           # clocks that go wrong step by step
    superbuilder sim --close-percent 40                   # links grow by batches in every seed
    superbuilder sim --rush                               # 13,000 bundles in one slot, so that a bulk is several batches
    superbuilder sim --evm                                # EVM ledgers in every seed
    superbuilder sim --liar ledger --lies alter,invent    # a liar in every seed
    superbuilder sim --stall-one-in 20                    # time passes within nearly every turn
    superbuilder sim --hang-ups                           # peers see a process end; otherwise every death is silent
    scripts/sweep 1400                                    # up to 1,400 fresh seeds in each of many mixes of these options

Each seed runs the production ledgers, builders, archives and gateways, Raft included, on a simulated clock, network and disk. It draws:

| | |
| --- | --- |
| network | 2 to 5 ledgers, 1 to 3 builder groups, 3 or 5 replicas each, 1 to 3 sets of archives, 1 to 3 gateways; slots of 100 to 1000 ms, delays up to 20 ms; in half of the seeds, links that grow by batches until 10 to 55% of the slot; mostly tiny logs and checkpoints; deny lists, small blocks and other orders; sometimes a retention of 1 or 4 s; in three of ten a need for grants, and in as many a cap that the traffic reaches, both of which the issuer keeps changing |
| traffic | 10 to 22 s of every action, by 4 to 12 poor users, for few seats; several signers and several steps on one ledger; in a third of the seeds, three traders who spend what they have just received, so that links have chains; invalid bundles, resends, cancellations, and reads aimed at whatever is changing |
| a rush | only with `--rush`: 13,000 bundles on two ledgers of money within 250 ms, of which 3% spend what the others bring. The seed has one builder group, slots of a second, and no small blocks, EVM ledger, liar, retention or wrong clocks. It draws no change or disaster, and its first fault comes between two batches of that bulk |
| EVM ledgers | in a quarter of the seeds, some payments and ticketing ledgers run the shop in Solidity, with or without fees. Their traffic is checkouts, mints, approvals, gifts of tickets, raw transactions with gaps and repeats in their nonces, endless loops, and a contract that pins a slot. Clients also send, and read receipts and balances, through `eth_` |
| faults | kills; crashes at any named point of the protocol; power loss that drops or tears writes, in the middle of a job too; pauses; partial and one-way partitions, and leaders cut off from their callers alone; up to 30% loss, repeats and reordering; up to 95% loss of what a node is sent; slow and full disks, whose failed fsync leaves data that can be read and is never written; wiped, rolled-back and corrupted disks, and unreadable sectors; clock jumps; vetoes. Up to half of them wait for a step of a slot |
| faults on archives | up to 60% of the faults come with another on one, two or all archives of a set, or on every archive. One archive of three may alter any field of what it says. In a seed with no override, all may lose their disks at once |
| stalls | time passes between two calls on the host, and the process takes no input meanwhile. In four seeds of five, every process stalls for 1 to 4 ms before one call in 100 to 2,000, which excuses nothing. In half of the seeds with faults some stall for up to 7 s, which is a fault like a pause |
| wrong clocks | in one seed in twenty: one, most or all clocks of one group, of some or of all are 0.7 s to 50 years ahead or behind, for 3 to 73 s, from the founding, from a boot or while running, sometimes with wallets as wrong; or they take eight small steps forward; or every machine is off for a week |
| a liar | in 4 seeds of 10, one ledger, builder group or gateway: [below](#a-lying-group) |
| changes | a machine replaced, also while its group has no majority, and the old one may come back; two replicas added, a ledger added, a builder group added, the retention raised, a restart in turn, an archive replaced, an override, a restore. Some replicas and gateways miss a revision, and such a replica may lead |
| an override | on any replica, whose disk is intact, old or empty. The others are destroyed, or come back at any moment, or serve on behind a partition. The group may first run cut off from its archives. Four in ten are cut short by a power loss, and repeated on the same replica or another |
| a restore | from a copy of one archive of each set. The copies are up to 5 s apart, and may be older than the other changes |

All along it checks that a term has one leader, that replicas at the same entry have the same state, that no node panics or stops on a
good disk, and promise 5. Then it heals everything: all must become final, nothing may stay held, replicas must be level, archives must have no trouble, and a fresh bundle
over all ledgers must land. Last comes the record check, and nothing but pruned history may be left unchecked.
A seed fails if any of those steps takes 120 simulated seconds, or once it has had 5 million events and over 100 a millisecond.

A group is excused only when most of its clocks are wrong. Then only the singles of other ledgers are timed, and from 30 s afterwards all singles and probes again. If most of a group's wrong clocks have jumped since, its probes are timed from 30 s after that.
The simulator notes each clock that it sets, and takes it to be wrong until it has been right and left alone for 30 s. In a group that has lost a founder, and in a seed with an override, one wrong clock counts.
A ledger's time may go back only then, and only by as much as those clocks were off.
An early `expired` is excused only for a group that was ahead, by more than 10 s only if it was so when it saved the transaction. A group that was founded ahead with most gateways may later refuse what expires in the seconds that it has run through by then. Any group may refuse what has expired by most gateways and by witness groups that were founded ahead. So may a group while most gateways and most of its archives are ahead, and a ledger once its only builder group has lied to it that the time is ahead. While most gateways are behind, an expired single may stay pending if its ledger has had an outage, or the builder groups are behind too. What a wallet with a wrong clock sent must end with the life that it was given.
No ledger's slots may go back unless its own clocks were wrong. From 30 s after the wrong clocks and the other faults have ended, singles on each ledger and bundles over all must land within 2 s,
but for ledgers with tiny blocks. No block or status may read as pruned before it is as old as the retention, by the true time.

One in five of the seeds without a liar then goes on to a **disaster** (`--disaster` gives one to all of them). A majority or all of one group come back on empty, old or
damaged disks, sometimes while it changes members, with every other node restarted, or with its witnesses cut off. The simulator knows what had been
committed, and who could know of it. The group must go on with all of that, or stop and say so. The operator then brings the disks back, or overrides any
replica. The network must come to rest, and the whole record is checked again. A ledger for whose old disks the operator has falsely vouched may deny what it has lost, for half a second.

A ledger is healthy for a single if the same majority of its voters had caught up, and had no fault aimed at it, from 2 s before until 2 s
after. Bad weather on the whole network is aimed at everyone. A gateway that is frozen, cut off or slow excuses a single only while its client is stuck
with it: every call and subscription for the single is at a gateway that has had a fault since it was sent, or no other is to be had, for over 100 ms
in all or still when the 2 s are up. Noticing such a gateway is the client's work, which the scenarios test. A gateway that dies, with another left, excuses nothing.
A refusal as *overloaded* stops the clock only if more singles want the ledger's block than it holds, counting those that a lying gateway has just passed on. After any other, the client sends again with its clock running. One with a wait of 1,001 ms says that clocks disagree. It fails the seed unless the transaction had under two slots left by its home's clocks, or had expired by its witnesses'.

Bundles are timed with *probes*: three a second, on two or three ledgers, that no state can stop. Each part changes its ledger's state; under a small cap it moves a grant between two spare accounts, which needs no room. One counts while its builder group and its ledgers
are healthy in the same sense, and so are their archives, unless one of those vetoes at will, has tiny blocks, or may be over a tenth of a slot off the time. Nor does it count while the median by which its builder group begins slots may be that far off.
The simulator works that out from the clocks that it has set wrong, and asks no node. The summary shows their waits in slots, and the
seeds with the longest. Each new fault can cost a bundle a slot, so what is checked, for one-second slots, is that a probe lands within 3 s of its sending or of the last
fault that began or ended on its groups.

**What it does not show.** A process stalls at random but takes no longer over more work, so it says nothing about capacity, and its load reaches few of the limits for overload. TLS, sockets, real files and JSON are not
in it. Outside a disaster it harms only a minority of a group's disks at once, counted by the fewest voters that a change of members leaves it. In a seed
with an override it harms only one archive of a set at a time, and puts no gateway's disk back. A lying archive does not forge checksums. A seed replays exactly on one commit; on another it keeps
its network and its kinds of fault, but not its timing.

### Stories

A story sets one sequence of faults up by hand, in the same simulated world. Every story has three archives, and fails if an outcome is ever told differently.
They are in `crates/verify/sim/tests/stories`, one subject a file. In `struck_archives.rs`, groups go back in time together with some or all of their archives.

    cargo test -p sb-sim --test stories                              # all of them
    STORY_SEEDS=0..300 cargo test -p sb-sim --test stories random    # more seeds of the random ones
    STORY_CLOSE_PERCENT=15 cargo test -p sb-sim --test stories       # with links that grow by batches

The last is for hunting. A few stories need a link of one batch to set their scene, and then fail.

### Rounds

The stories of `rounds/` freeze a ledger, kill or freeze a leader, and stop or destroy a whole group, each at twelve steps of a round and of its link's end.
Others lose, repeat or delay one offer, decision or end, or let a single meet a round at the cut. [The journal](../rounds-in-the-simulator.md) has what they found, and their deliberate bugs.

In a run that has had rounds at any time, the audit takes an outcome to prove only that its blocks were cut. A probe is held to the bound of rounds only if no node has had a fault, no revision has changed and nobody has lied, from 2 s before it until its outcome.
A lie can leave a ledger with a link whose true end no longer fits what it has landed. After the healing the simulator gives such a link an end that does, if that ledger or its builder group is the liar.

### Batches

The [rules of batches](../../docs/internals/protocol.md#batches) are tested by the model check, by half of the seeds, and by the stories of `batches.rs`.
Those kill, pause or cut off either leader, restart its group, and destroy all its disks, each at five moments of a growing link.

| rule | the model check | the simulator | the deliberate bug that is caught |
| --- | --- | --- | --- |
| B1, B2 | A batch is logged at any moment, also after a vote. | A new leader at each step | `grow-after-vote` |
| B3 | Every run of a candidate's places is offered, and logged in any order. | Lost, repeated and altered offers | `hold-any-batch` |
| B4, B5 | Two groups' batches are mixed in every order, which may differ between ledgers. | Two rivals, each nearer to another ledger; a group that only one ledger has heard. In every run, the audit replays each group's section without the others. | |
| B6, B7 | A ledger seals at any moment. | Later batches that are lost; a liar that never ends its link | `commit-beyond-vote` |
| B8 | Certificates and readers come between batches. | A read while a hold is not sealed | |
| B9 | Two batches want one credit. | A chain that spans batches | `lend-twice` |
| B10, B11 | | A gift that is sent after the cut; a ledger that answers no more reads | |
| B12 | A told bundle is cancelled, expires, or is sent again. | The same but for expiry, and the leader dies before the bookkeeping | `pending-after-told` |
| chains | A ledger reverses the lenders of a chained part. A chain meets another group's credit, and its debit. | Traders, under every policy and with up to three groups | `name-lender-as-offered`, `lend-across-groups` |
| a bulk of several batches | As any other batches. | Seeds with `--rush`, which aim a fault between two of them | |
| checkpoints | Every step is also taken straight after a restart. | A restart from a checkpoint with held batches | `forget-held-batches` |

### A lying group

The liar's nodes are honest, and the simulator tampers with all that they send to other groups, beside the seed's other faults. It has the group's key, and
overhears the other groups. It keeps each lie up for as long as 9 s:

- It **alters any field of any message**, which it finds through `Serialize`, so that a new message needs no new code: numbers at their bounds, flipped bytes,
  lists emptied, shuffled or as long as the transport carries, and overheard values of the same type, such as other groups' ids. Half of the time it signs the result.
- It withholds, delays, replays and invents messages, poses as a relay, and sends its Raft messages to other groups.
- It tells a few lies that take knowledge: success claimed for another group's bundle, false balances and prices, sound votes for blocks that it did not seal,
  different decisions for different ledgers, a builder's request for the longest grace with no offer after it,
  and a link that never ends: no last batch, or no vote.

No node may panic, stop, or send a message longer than the transport carries. Answers that the liar has a say in stay out of the record. Beyond those, only this is excused:

| the liar | excused | still checked, for instance |
| --- | --- | --- |
| a ledger | its own part missing from a bundle; a failure that blames one of its own steps, for a reason that the builder cannot check; the time of what touches it | such a bundle lands on all its other ledgers or on none, as its client is told |
| a builder group | its own bundles half applied, and their time | no part of them lands twice, unsigned, expired or failing; other groups' bundles keep their time |
| a gateway | the time for which a client is stuck with it | every promise for the same transactions, which the client sends again through another |

A lying ledger never leaves a lender out of its vote. To the others that is an honest vote of a richer ledger, and it would only have to refuse its own certificate.
The lies end at the healing. A builder group then voids what it has left open, and everything must come to rest as in any seed, the liar included.
Work takes no simulated time, so this does not show how much processor time or memory a liar can cost.

## The rest

| what | how | more |
| --- | --- | --- |
| Real processes under load and faults | `superbuilder run scenarios/rough-weather.toml`; short ones are in `crates/app/cli/tests/run.rs` | [`scenarios.md`](../../docs/reference/scenarios.md) |
| An independent check, written from the promises and the public API alone | `checks/independent/run target/release/superbuilder` | [its README](../../checks/independent/README.md) |
| A saved record, again | `superbuilder check DIR` | |
| Changes to a running network, on real processes | `cargo test -p superbuilder --test operations` | [`change.md`](../../docs/operating/change.md) |
| The commit rule, exhaustively, on the real state machines | `cargo test -p sb-model` | [`journal/model-check.md`](../model-check.md) |
| Rejoining, changes of members and the override, exhaustively, with any number of empty, old and damaged disks | `cargo test -p sb-model --test rejoin` | [`journal/going-back.md`](../going-back.md) |
| A faulty builder | `cargo test -p sb-ledger faulty`, and `evidence` | |
| A faulty ledger | `cargo test -p sb-builder -p sb-gateway faulty`, and `-p parking mistake` | |
| A builder against scripted ledgers: elections, wrong clocks, and backlogs too long for the simulator | `cargo test -p sb-builder` | [`journal/bundles-through-faults.md`](../bundles-through-faults.md) |
| One Raft group in a storm | `cargo test -p sb-replica` | [`journal/rejoining.md`](../rejoining.md) |
| Data directories from when the disk format's version was last raised are still read | `cargo test -p sb-fuzz format` | |
| Every decoder, fuzzed | `cargo test -p sb-fuzz` | [`security.md`](../../docs/operating/security.md) |
| An EVM ledger's holds: random contracts and histories, with the open parts run on stock revm in each subset and order | `cargo test -p sb-evm-fuzz`; for more, `cargo run --release -p sb-evm-fuzz --example histories -- 1000000` | [`journal/evm-fuzzer.md`](../evm-fuzzer.md) |

[`journal/bugs/bugs-found.md`](../bugs/bugs-found.md) lists the earlier bugs that these have found, [the journal's index](../bugs/README.md) the later ones, and
[`journal/simulator.md`](../simulator.md) has the figures of the long runs.

## Clients, end to end

`npm test` runs the SDK, the examples and the live page against real networks, and then `e2e/edge/`, whose tests start and strike each node
themselves. `npm run test:edge` runs only those. A test of an open bug is written with `knownIssue` of `e2e/known-issue.mjs`: it is red unless it fails
for the reason that it names.
