# A slow ledger should cost mainly its own bundles

## The problem

On [twelve machines](runs/cloud.md), a round took 139 to 202 ms against a limit of 19, while the hosts were half idle. Three quarters of that was waiting for the slowest ledger's read and the slowest's vote.
Two EVM ledgers with 7% of the bundles set the pace of every round. On a hundred ledgers, a few small ones with a starved replica made each round wait 700 to 970 ms, and all bundles waited 2 to 4 s.

Nothing here changes what is logged or sent, and one round is still open at a time.

## How it was measured

[`slow_ledgers`](../crates/verify/sim/examples/slow_ledgers.rs) runs twelve ledgers in the simulator, with 500 bundles a second for 10 s and three seeds. A commit takes about 13 ms, and 7% of the bundles are on two EVM ledgers.
Work takes no time there, so a long turn is a freeze. The figures repeat exactly, but a p99 moves by a tenth when a change redraws the run. Waits are in ms.

| weather | beside the short turns that all groups have in `busy` |
| --- | --- |
| `long-evm-turns` | One EVM ledger's cut takes 137 ms, and both have turns of 24 ms, as on the twelve machines. |
| `robbed`, `robbed-busiest` | Two middling ledgers, or the busiest, are stopped for 40 ms ten times a second. |
| `stalls` | Three are stopped for 120 ms once a second. |
| `far` | Two answer 30 ms later. |
| `slow-disks`, `starved` | Two small ledgers' writes take 40 and 60 ms, or 250 and 350. |

## The rule

Waiting holds up all of a round's bundles, and going on costs the late ledger's bundles one round. So **a round waits until that has cost the others as much as missing it would cost those.** With 7% of the bundles behind and rounds of 80 ms, that is 6 ms after the last answer.
Counting ledgers would not do, since one or two ledgers can have most of the bundles.

A bundle counts four times as much for each round that has left it behind, and after three it is waited for as before. So none starves, even on two ledgers that are late in turn. The same reckoning decides whether to ask a ledger at all:

- An EVM ledger's check must come after the last round's decision. **One such bundle used to hold back the reads of all ledgers for two commits.** Now that ledger sits out the round, unless about a third of the bundles need it.
- So does a ledger with few bundles whose last two votes each took twice the usual time.

Reading the trace of each round showed four more things.

- **Some rounds had 2 bundles while 100 were pending.** Bundles were staged shortly before the round was expected to end, by the length of the last ones. A quick round after slow ones found nothing staged. Staging now counts on two commits.
- **The review** kept clear of the rounds before and after it, though as a rule nothing had rested for it. It now does so only if something has.
- **The deadline grew with the whole round,** also for a ledger with ten parts. So a backlog made long rounds, which made a backlog. Such a ledger now gets time for four times its own weight.
- **One round in each slot is all of the time** if that round takes a slot. The others now get as long again, unless the slow ledgers have a quarter of the weight. A hot ledger in an overload must not be slowed further.

## What it gains

| half / p99 | the other bundles, before | after | those on a slow or an EVM ledger, before | after |
| --- | --- | --- | --- | --- |
| `calm` | 91 / 127 | 83 / 109 | 96 / 128 | **104 / 148** |
| `busy` | 134 / 204 | 117 / 181 | 137 / 200 | **141 / 222** |
| `long-evm-turns` | 146 / 262 | 123 / 206 | 167 / 416 | 170 / 390 |
| `robbed` | 170 / 318 | 135 / 253 | 185 / 401 | 159 / 352 |
| `robbed-busiest` | 153 / 284 | 130 / 235 | 170 / 388 | 146 / 335 |
| `stalls` | 151 / 317 | 127 / 275 | 155 / 438 | 134 / 391 |
| `far` | 195 / 290 | 158 / 257 | 246 / 362 | **260 / 401** |
| `slow-disks` | 185 / 337 | 159 / 275 | 263 / 473 | 246 / 440 |
| `starved` | 382 / 1,529 | 149 / 979 | 1,661 / 4,723 | **1,754 / 8,064** |

Bold figures are the price. The last is high, and is paid only by ledgers whose votes take about as long as any round waits. In the last two rows, *before* lacks only the one rule about slow votes that the row is for, so they show that rule by itself.
The other rules, each by itself, in `long-evm-turns`:

| | all bundles' half / p99 |
| --- | --- |
| none | 147 / 291 |
| going on without late reads | 140 / 301 |
| an unsettled EVM ledger sits out | 131 / 285 |
| staging counts on two commits | 146 / 291 |
| the review overlaps | 148 / 354 |
| all four | 125 / 289 |

The last two gain nothing alone. Beside the others, each takes 1 to 3 ms off the median. The deadline by a ledger's own share shows only in large rounds: in a test with 10,000 bundles and a silent voter, the next bundle waits 140 ms instead of 220.

**On real processes**, with those four rules: eight ledgers of one replica on four cores of a busy machine, fsyncs 5 ms slower, and 2,370 bundles a second. Of these 7% were mints on two EVM ledgers, of which one also had 2,000 singles. Five runs each alternated, and no audit objected.

| | before | after |
| --- | --- | --- |
| all bundles, half | 133, 133, 128, 143, 148 | 106, 111, 110, 124, 122 |
| their p99 | 214, 223, 197, 252, 273 | 179, 186, 400, 222, 278 |
| mints, half | 132, 133, 128, 143, 149 | 130, 136, 135, 153, 150 |

So the median gains a sixth, and the p99 is too noisy there to say. The 400 was not traced.

**On the twelve machines**, in one run of 90 s that also had quicker EVM ledgers and not yet the rules for slow votes, a round's reads took 27 ms instead of 50, and 30 instead of 75 without the lost zone.
Bundles took 267 / 668 instead of 331 / 836, and none was refused. **The target of 150 / 500 is still missed.** The rules for slow votes have not run on many machines.

## What did not work

- **Keeping a late answer for the next round** was the first idea, and took the most code ([the patch](stragglers-kept-answers.patch), on `4fe36d3e`). It is safe, since the vote checks each part again. But it gained nothing over reading again.
  All bundles' half / p99 were 126 / 282 with it and 128 / 269 without in `long-evm-turns`, and 146 / 303 and 148 / 321 in `robbed`. In `far` it was worse, with 185 / 407 against 183 / 358.
- **Having the EVM ledger hold a check back** until its decision has come, which is in that patch too. The answer then nearly always came just after the round had gone on, so half of the checks were wasted.
- **Giving up on votes sooner,** after 40 ms instead of 150. In `stalls` the others' p99 fell from 285 to 245, but the slow ledgers' rose from 398 to 458, and that of all from 345 to 393. A void bundle has to take the same risk again.
- **Other prices for a missed round.** At 2.5 times, medians were 6 to 8 ms longer and the p99 no better. At half, the far ledgers' median rose from 270 to 303.
- **Freezes that queue up** in the instrument made bursts of several hundred ms, and so elections. The first tails of 3 s were those.

## What now stands in the way

- **Votes.** A ledger that stalls after it has answered its read still holds up the next round, since only one is open. That is the others' p99 in `stalls` and `robbed`. Curing it needs two open rounds on ledgers that do not overlap, which the model has not checked.
- **Commits.** Even `calm` takes 84 ms: four commits in a row, each with its archives, and half a round.
- **Reading during the last round's votes** was not built. A bundle has to be in the draft when the read leaves, so the gain is only half of a read (reasoned): about 5 ms here, and 25 to 50 where nodes are 30 ms apart.

## A bug on the way

A leader took its first commit for the usual time until it had made a second round. After a restore that commit waited 795 ms for the archives, so rounds began only in a slot's first quarter, and a lone bundle waited 734 ms. The commit of the first round's votes now counts as the second.
Taking the votes' own time for that was wrong, as another story showed: the builder group alone may be slow.
