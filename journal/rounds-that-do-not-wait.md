# Rounds that do not wait

This page was written as the design's specification, and [its last part](#as-built) says what building it changed. Until then **its waits are estimates from a simulation**, unless they are called measured.
Numbered rules such as rule 4 and R2 are those of [the protocol](../docs/internals/protocol.md).

## The problem

In format 11 one round is open at a time, and it waits for its last vote. These figures were measured on release 0.4.0.

- On twelve machines a bundle takes 221 ms at the median and 613 at the p99, while 45% of the processors' time is idle. Of the mean, 49 ms go to the round that is under way, and 54 to the bundle's own round's votes.
- One ledger whose fsyncs take 100 to 250 ms longer takes all other bundles' p99 from 65 ms to between 370 and 1,350.
- Once its fsyncs take 350 ms longer, its own bundles never land. No vote is awaited for much over 450 ms, since everybody waits with it.

A slow ledger is waited for in three places, and each must go: its **vote**, its **read**, which waits for its cut, and the **link's end**, which the next slot's link waits for.

## The design in short

**A round begins on each beat, as soon as the last one is logged, and waits for no earlier vote.** Bundles whose ledger is late with its read go on in a round of their own once it answers. A slot's link may open before the last one has ended.

No message, signature, block, certificate or receipt changes, and neither does a ledger's replicated state. Rule 2 already makes open parts of any age safe, and a ledger already settles rounds in any order and in instalments.
The changes are in the builder's state and leader, and in three waits of a ledger's leader.

## The options, with estimates

[The simulation](rounds-that-do-not-wait.py) draws each step's time at random, for 40 s and three seeds. It takes three minutes.

    python3 journal/rounds-that-do-not-wait.py

*Cloud* has the bundles of `scenarios/cloud.toml`, and long turns of 27 ms, mostly on five busy ledgers. Its means were fitted so that format 11 comes to about the measured median and 10 rounds a second. It has none of that run's faults, so its p99 is 395 where 613 was measured.
In the other columns the machine is quiet, and one ledger with 39% of the bundles is slow. Its commit takes one to two fsyncs, or 300 ms if it is far away. With no slow ledger, every option takes 42 / 67 there. All figures are in ms.

| | cloud: half / p99 | the others' p99: fsync + 100 | + 250 | + 350 | + 500 | 150 ms away |
| --- | --- | --- | --- | --- | --- | --- |
| format 11, measured | 221 / 613 | 370 | 900 to 1,350 | 590 | | 925 |
| format 11, simulated | 228 / 395 | 232 | 848 | 878 | 499 | 846 |
| A. The next round begins without the late voters, by the rule that reads have today. | 228 / 414 | 250 | 602 | 1,003 | 960 | 935 |
| B. A round on each beat, on the ledgers that have no question open. | 250 / 920 | 176 | 276 | 491 | 349 | 424 |
| C. The chosen design, but late reads are dropped as today. | 196 / 331 | 131 | 211 | 247 | 303 | 523 |
| D. The chosen design, but with one link at a time. | 193 / 318 | 193 | 457 | 628 | 902 | 489 |
| **The chosen design** | **194 / 318** | **73** | **75** | **76** | **77** | **78** |
| The same, if every round is contended (O9) | 248 / 400 | 79 | 79 | 79 | 79 | 78 |

| the slow ledger's own bundles: half / longest | fsync + 100 | + 250 | + 350 | + 500 | 150 ms away |
| --- | --- | --- | --- | --- | --- |
| format 11, longest as measured | 2,300 | 7,900 | never | | 20,000 |
| A | 311 / 658 | 743 / 1,778 | 1,259 / 2,215 | 1,477 / 4,575 | 1,893 / 3,991 |
| B | 317 / 655 | 753 / 1,778 | 1,465 / 2,164 | 1,497 / 3,016 | 1,478 / 3,116 |
| **The chosen design** | 207 / 490 | 489 / 1,024 | 721 / 1,458 | 1,197 / 2,017 | 1,050 / 1,619 |

- **A was the first idea, and gains nothing on twelve machines.** The late voters there are the busiest ledgers, so leaving them out is never worth it.
- **B has rounds on disjoint ledgers.** A bundle needs all its ledgers to be free at once, and other bundles keep taking them in turn.
- Format 11 also waits for the decisions after a contended round, which its row leaves out.
- C and D show what each part gains by itself. Overlapping votes bring all the gain on twelve machines. A slow ledger needs the other two parts as well.

**This design alone does not reach 110 / 300 on twelve machines.** It takes off about 35 ms, which is most of the wait for the round that is under way. A bundle still needs its own votes, and those are the busiest ledgers'.
It also makes 24 rounds a second where there were 9. If that made each step a fifth slower, the median would be 233, and nothing would be gained. The simulation gives smaller rounds no credit for being quicker, so only a real run can say.
If saving took 20 ms and each other step half as long, it would be 97 / 167, against 109 / 224 in format 11.

The simulation has no processors, vetoes, deferred singles, EVM checks or elections. Its format 11 lacks some of the real rules for stragglers. It also logs each vote at once, which the nodes do only by O4.

These were reasoned about, and not simulated:

| option | why not |
| --- | --- |
| A ledger holds a late part into its next block. | A bundle's parts would be in different slots, which every verifier of blocks forbids. |
| A link ends for each ledger by itself. | A finalized block must fix its peers' blocks, and those may still have an open round. |
| Slow ledgers get a lane of rounds of their own. | Somebody must say in advance who is slow, and one stall would still hold up a whole lane. |
| A ledger has only so many unanswered offers. | Bundles on two slow ledgers would starve, as under B. A bound on the weight does the same job (O1). |
| Votes that cover all earlier rounds, so that a new leader loses none | A vote that is lost only voids its bundles once. |

## The rules

They hold from format 12, and replace R2, R8, "once no round is open" in R6, and "opens a link only when its last one is decided and has ended" in rule 4. A round is **open** from its entry until all its bundles are decided.
It is **young** for `young_ms` after its offers, which is twice what half of the ledgers take to vote, and one beat at least. It is **settling** until each ledger that voted while it was young has answered its decision or instalment, and for twice `young_ms` at most.

| | rule | deliberate bugs that show the need |
| --- | --- | --- |
| O1 | **Several rounds may be open, and a bundle is undecided in one at most.** A round begins in each beat, once the last that began is logged. A ledger's parts in drafts and open rounds together weigh no more than one round's may. | `one_round_at_a_time`, `link_undecided` |
| O2 | **A late read holds up only its own bundles.** A round goes on once all reads are answered, or 10 ms after twice the time that half of them took. The bundles that it leaves *behind* are simulated and logged as a round of their own when their answers come. At the slot's end they go back in line. | None. It is a matter of time, and the model's builder links any bundles at any moment. |
| O3 | **A ledger takes rounds in rising order, and keeps only its last vote,** as before. It may therefore say *missed* of a round that it holds, which voids those bundles. Only a vote's `oldest_open` says which decisions it no longer needs. | `overtaken_round_taken`, `vote_shows_earlier_settled` |
| O4 | **A bundle is decided by its own votes and its lenders' fates.** Chains stay within one round. Votes wait to share an entry as before, but not for a ledger whose last vote took longer than `young_ms`. | `commit_before_lender`, `lend_across_rounds` |
| O5 | **A ledger does not wait for a peer that its decided parts do not touch.** Once a round is no longer young, each ledger that has voted and has both decided and undecided parts in it gets an instalment, and another whenever more are decided. | `no_instalments` |
| O6 | **A slow ledger gets the time that it needs.** A round is closed 450 ms after its offers, plus twice the usual vote, plus twice the awaited ledger's own last vote, of which a slot counts at most. A ledger that misses this is left out until it answers. | None. The model allows any deadline. |
| O7 | **Up to three links of rounds may be unended.** Only the newest takes rounds. They end in order, each once all its own rounds are decided. An end lists an id as committed if any of its rounds committed it, in whatever order they were decided. A new leader carries on with every open round of every link. | `link_waits_for_last_end`, `end_once_newest_is_decided`, `end_out_of_order`, `end_goes_by_last_decided`, `round_added_to_newest_link`, `new_leader_resumes_newest_only` |
| O8 | **A link without rounds overlaps no other link.** So a change of mode waits for all that is open. | `whole_link_beside_rounds`, `rounds_beside_whole_link` |
| O9 | **A read does not show the rounds that its ledger has yet to hold.** So no bundle fails for lack of what an undecided or left-behind bundle credits. After a contended round, the next waits while any round is settling. A ledger that gives verdicts sits out while a round with verdicts is settling. | `fail_before_open_rounds_credit` |
| O10 | **Singles count the holds of all open rounds, and parts count the early singles,** as before. | `early_single_sees_newest_round_only`, `part_ignores_early_singles` |
| O11 | **A client's read of keys waits only for the parts that were open when it came.** It shows the values and the early singles of that moment, with those of these parts that land. | `read_shows_later_rounds`, `read_goes_by_ids` |
| O12 | **A round that may fail a bundle as `held` runs alone,** as before. It is a review while some bundle is surplus, which takes a flood of held bundles. | None. The model has no such failures. |

O11 was not in the first design. Today a read waits until none of its keys has an open part, and the gap between two rounds brings that moment. With overlapping rounds a busy merchant's balance would be in doubt for ever.
**O11 proved unsound, and is in neither the nodes nor the model any more.** [A tally by the builder group](reading-busy-keys.md) has taken its place.

**Promise 2 for whole blocks stands as it was.** A link's end still comes after all its rounds, so a finalized block still fixes its peers' blocks. Receipts rest on the same certificate, and each ledger still has a group's links in the order of their numbers.

## What it costs

- **Finalized blocks, receipts and the index wait for the slowest vote of their slot,** on all ledgers of the link. That is up to 1.5 s after the slot's end, where it was about 0.5. Outcomes do not wait.
- **A slow ledger's bundles hold their keys on healthy ledgers for as long as it takes to vote,** and a dead one's for 450 ms where it was often 150. More singles that need exactly those funds fail as `held`, and more reads of exactly those keys are in doubt.
- Such a single also keeps its ledger's own section open at the cut, for up to 300 ms, and that ledger's bundles wait meanwhile. If it happens at more than one cut in 25, the others' p99 is over 100. Count `SinglesDeferred` in the trials.
- A round is simulated without the last one's holds until it proves contended, and a left-behind bundle on values that may be a second old. That costs vetoes, and can let a later bundle win a contested key.
- There are more entries and signatures: up to two rounds in a beat, and instalments beside a slow ledger.
- **A ledger whose cut takes a whole slot to commit still lands nothing,** since its block is never open for a read. That begins at fsyncs of a little over 500 ms, in some slots, and is certain at 1 s. A cure needs offers that do not name the base's digest.

Networks without rounds, and those with several builder groups, run as before.

## What the model checks

It is [the model of rounds](rounds-in-the-model.md), with a switch for format 12. The stories of format 11 reach exactly as many states as before.

    cargo nextest run --workspace --test overlapping_rounds --no-capture

It now also has early singles, chains on the real `Credits`, links without rounds, and a client's read. With the switch, a link's end is as in the nodes: it lands nothing itself, and brings the decisions from `oldest_open` on. Either leader may change in every state. There are two new promises:

- `NoWaiting`: from every state, with one ledger frozen and no deadline passing, each bundle that does not touch that ledger ends.
- `InOrder`: links end in the order of their numbers. Pruning, and the receipts of a link that is not yet shelved, rest on that.

| story | blocks | rounds | states |
| --- | --- | --- | --- |
| Three ledgers, a veto, and one ledger that may freeze in any state | 1 | 2 | 476,259 |
| Two buyers want one seat | 2 | 2 | 384,863 |
| Vetoes, and a bundle that could land twice | 2 | 3 | 1,994,431 |
| The same, while the slot comes again | 2 | 2 | 136,161 |
| A refund that is chained, or spends an earlier round's or link's credit | 2 | 2 | 403,737 |
| A chain whose lender waits for a third ledger | 1 | 2 | 632,517 |
| An early single and a bundle want one wallet | 2 | 2 | 96,538 |
| The same, with another bundle's round between them | 1 | 2 | 146,934 |
| An early single closes the sale | 2 | 2 | 94,681 |
| Rounds are switched off, by each group at its own time | 2 | 2 | 440,776 |
| Rounds are switched on | 2 | 2 | 155,102 |
| A read beside two rounds | 1 | 2 | 220,324 |
| A read beside an early single | 1 | 2 | 53,498 |

With the twenty bugs they take 130 s of one core. The early single's wallet also held with three rounds, in 2,550,658 states, which is left out for its time.

### The counter-examples

The rules were drawn from reading the nodes' code, and the model found no fault in them. These are its shortest ways to a breach with one rule left out. **Bold** ones are what the code of format 11 would do if it only allowed more open rounds.

| bug | how it goes wrong | breaks |
| --- | --- | --- |
| `one_round_at_a_time` | A round awaits the frozen ledger, and a bundle on two others never gets one. | `NoWaiting` |
| **`link_waits_for_last_end`** | The same, once those two have cut their next blocks. | `NoWaiting` |
| **`no_instalments`** | A sale is void, but stays held on the payments ledger, whose other part awaits the frozen one. Each new try is vetoed there, since the id is still open. | `NoWaiting` |
| `link_undecided` | A bundle is in two open rounds. One commits it, and the other has a final veto. | `ForwardOnly` |
| `overtaken_round_taken` | A ledger votes on round 1, which is void, and then on round 0, which commits. That vote names round 1 as its oldest open one, so the end comes without round 0's decision, and is refused. | `Settles` |
| `vote_shows_earlier_settled` | A ledger holds rounds 0 and 1. Round 0 commits and its decision is lost. The end comes without it, and is refused for ever. | `Settles` |
| **`end_goes_by_last_decided`** | A sale is vetoed in round 0, which stays open for another bundle. It commits in round 1. Round 0 is added last, so the end lists the sale as committed and as void. | `LiesAreProvable` |
| **`round_added_to_newest_link`** | A round is decided after the next link has opened, and its own link's end lacks its ids. | `LiesAreProvable` |
| `end_once_newest_is_decided` | Round 0 commits after the end, which its ledgers then refuse. | `Settles` |
| `end_out_of_order` | The second link is shelved while the first is open. | `InOrder` |
| **`new_leader_resumes_newest_only`** | Two rounds are open at a failover, and the older is never decided. | `Settles` |
| `whole_link_beside_rounds`, `rounds_beside_whole_link` | The later link is shelved first. | `InOrder` |
| `commit_before_lender` | A refund has its own votes, and commits while the sale that pays for it awaits a third ledger. | `NoReverts` |
| `lend_across_rounds` | A ledger lends an earlier round's credit, which its vote cannot name. | `NoReverts` |
| `early_single_sees_newest_round_only` | A single spends what the round before the last holds. | `NoReverts` |
| `part_ignores_early_singles` | A part spends what an early single has spent. | `NoReverts` |
| **`fail_before_open_rounds_credit`** | A sale is logged, and its refund is judged and fails before the ledger holds the sale. | `HonestFailure` |
| `read_shows_later_rounds` | Two rounds come after the read, and the second is settled first. The answer has it without the first, which no point of the chain has. | `NoReaderSeesHalf` |
| `read_goes_by_ids` | The part that the read awaits is void, and lands in a later round behind another bundle. The answer has it without that other. | `NoReaderSeesHalf` |

`end_goes_by_last_decided` at first went unnoticed. Without a veto, no bundle is void early in a round that stays open, so the story got one.

### What it leaves out

- The nodes' code, time and size, signatures and liars, EVM ledgers, and bundles that fail as `held`.
- A third unended link, since no story has more than two blocks that take rounds. Also links that overlap while the time goes back.
- The switch from format 11, which has no step of its own. Every run of format 11 is one that format 12 allows.
- Early singles count as holds here, which is a little stricter than the nodes' traces. A story has one of them, and a borrower has one lender.

## As built

The rules above landed in `crates/roles/builder/src/leader/slot/rounds`, with these differences. Real runs are in [the figures for one machine](runs/what-overlapping-rounds-gain.md) and [those for twelve](runs/cloud-of-0.5.0.md).

| rule | as built | why |
| --- | --- | --- |
| O1 | A ledger that has yet to answer for a round's worth of weight is asked about no more. | Counting all its open parts would have let a slow peer's bundles fill a healthy hub's room. |
| O1 | No round begins while two young ones lack votes. | See the fourth wrong guess. |
| O2 | The first answer to a read waits for the others for 10 ms and twice the usual read, and not for a ledger whose last two reads were slower. A round with no answer by then lets the next begin. | "Twice what half of them took" never comes in a round that has only far ledgers. |
| O2 | All that is read in one turn shares one entry. | See the first wrong guess. |
| O2 | When a silent ledger's bundles go back in line, they are first simulated on their other ledgers. | A story showed that they no longer failed once their seat was gone. |
| O5 | Instalments are due once only slow voters are awaited, once a bundle is void, or after 150 ms and two commits. | On twelve machines the last vote usually comes after the round's youth, so every round would have had thirty. |
| O6 | Half a slot of a ledger's own last vote counts at most. | [Its link's receipts wait too](bugs/924-receipts-waited-for-a-stalled-ledger.md). |
| O9 | An EVM ledger sits out while its last *check* is unanswered, and waits for no decision. | Parts that depend on an earlier round's would depend on each other too, which counts as contention. But a check may have time for only the first in line, and a second one passed them: 200 of the first 1,000 buyers lost their seats in a story. |
| O9 | A bundle's lenders also include the next draft, and void bundles that have gone to the back of the line. | A lender can become void between a round's draft and its simulation, [or land](bugs/927-a-lender-that-a-read-had-missed.md). |
| new | A writer [claims the cell](bugs/923-a-writer-starved-behind-readers.md) that open readers keep from it. | A busy sale's terms always have an open reader. |
| O11 | **Not built.** | It is unsound. See the last wrong guess. |
| O12 | While a review waits to run alone, open rounds get the old, short deadline. | A ledger that never votes held up all others for 2.5 s. |

**Format 11 runs the same code,** with one open round and one read of each ledger at a time. The plan was to keep [the rules for stragglers](stragglers.md) for it. They are deleted, with the second read of a round.
So until its switch, a network with one slow ledger gives that ledger a round whenever it has answered, where 0.4.0 gave it one in a slot. That was reasoned, and not measured.

### In the simulator

These are the waits of [`slow_ledgers`](../crates/verify/sim/examples/slow_ledgers.rs), as half / p99 in ms. [Its method](stragglers.md#how-it-was-measured) is as it was, and the first column is from that page.
*First* is the plan as it stood. *Now* also shares entries, and takes no missed offer for contention.

| weather | the others: 0.4.0 | first | now | on a slow or an EVM ledger: 0.4.0 | first | now |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 83 / 109 | 83 / 108 | 83 / 108 | 104 / 148 | 83 / 108 | 83 / 108 |
| `busy` | 117 / 181 | 115 / 183 | 115 / 180 | 141 / 222 | 115 / 175 | 115 / 177 |
| `long-evm-turns` | 123 / 206 | 117 / 197 | 116 / 196 | 170 / 390 | 141 / 323 | 140 / 323 |
| `robbed` | 135 / 253 | 123 / 312 | 121 / 201 | 159 / 352 | 140 / 367 | 137 / 279 |
| `robbed-busiest` | 130 / 235 | 120 / 297 | 118 / 218 | 146 / 335 | 138 / 348 | 136 / 303 |
| `stalls` | 127 / 275 | 116 / 234 | 117 / 196 | 134 / 391 | 120 / 318 | 121 / 299 |
| `far` | 158 / 257 | 121 / 265 | 119 / 207 | 260 / 401 | 200 / 344 | 199 / 274 |
| `slow-disks` | 159 / 275 | 122 / 350 | 120 / 205 | 246 / 440 | 178 / 435 | 173 / 321 |
| `starved` | 149 / 979 | 145 / 710 | 124 / 213 | 1,754 / 8,064 | 655 / 6,867 | 568 / 1,391 |

### Wrong guesses

1. **That a late read could simply become a round.** A slow cut answers a dozen reads at once. Their rounds' offers overtook each other on the simulator's links, and a ledger takes rounds only in rising order, so most were missed. Two entries that were confirmed together still did that, so their offers now leave a millisecond apart.
2. **That a void bundle shows contention,** as it did. One offer that came after the seal then stopped all rounds for 200 ms.
3. **That a read could show the moment at which it came, with those open parts that land (O11).** The model found no fault, since it asks only for a point of the chain, and not for real time. An independent test on real processes found one within 15 minutes: [bug 920](reading-busy-keys.md).
   A part is held on one ledger before it is on its slower peer, so such a read dates it to a time at which the peer still denies it.
4. **That more rounds cost little.** With 32 cores full, `capacity` at 119,000 tx/s went from 12 rounds a second to 28, and every step got slower. These paces were tried in runs of 10 s, in this order. The build before had 200 / 353 on another such machine.

   | pace | bundles' half / p99, ms | singles refused |
   | --- | --- | --- |
   | none | 1,003 / 2,141 and 513 / 1,016 | 4,203 and 11,728 |
   | one young round | 206 / 369 and 204 / 393 | 0 |
   | **two young rounds** | 226 / 431 | 0 |
   | rounds begin four median reads apart | 281 / 576 | 0 |
   | eight | 240 / 516 | 0 |
   | reads gather three times as long | 345 / 821 | 33,995 |

   One young round is format 11 again wherever no ledger is slow. Two were chosen so that machines which mostly wait can still overlap. [Later runs](bugs/934-a-full-machine-carries-less.md) showed no gain from one, and a cost beside a slow ledger.
