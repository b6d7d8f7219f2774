# Rounds on the builder

## The problem

A bundle's p99 stood at 1,010 ms because it waited for the next slot. [The model check](rounds-in-the-model.md) settled the rules that let a slot's link be made of rounds,
and left out time and size. This entry is about those: when a round begins, whom it waits for, and what it does with the bundles that it cannot link.

A prototype had shown both the gain and the danger. It cut the p99 to about 100 ms, but did worse than one link a slot in overload, since it drafted the whole line in each round and had fixed deadlines.
Fixed deadlines were a known bug without rounds too: with fsyncs of 70 ms, no bundle landed at all.

Unless a figure says otherwise, it is from one run on five cores of a busy machine, with real processes and disks, and a clean audit.

## The state: a round is a link

A round has a number of its own, made of its link's number and its index. So it is a small `Link`, and votes, chains, vetoes and the deadline's `Close` are the code that was there.
`End` adds the rounds up into one more `Link`, which is stored, pruned, moved and proved like those of format 10. The head of a checkpoint changes only while a link of rounds is open.

A ledger that has lost a decision needs its peers' votes to land the parts. What should the stored link keep for that?

| option | cost | |
| --- | --- | --- |
| All rounds' votes | About 200 KB a slot on twelve ledgers, which would double the builder's history (estimated). | no |
| Votes that cover all rounds so far | The builder cannot check such a vote once it has missed an earlier one. | no |
| **Each vote names the oldest round that is still open on its ledger.** | As a rule, one round's decision for each ledger. A ledger that lies hurts only itself. | yes |

## When a round begins

Beats are counted from the slot's start, so at 40 ms the last round has a whole beat to finish, and the first waits only for the cut. A round begins when a beat has had none yet, the last round has its votes, and a bundle is staged.
That one rule gives a lone bundle its round at once, and makes rounds as long as the load needs. No controller sets their size. A fixed cap only keeps one round within a slot.

A round drafts only bundles that are already staged. The prototype drafted them all and waited for the staging, which under load reads and simulates a bundle two or three times.

The steps of a round are in series, on the builder's thread and on the hot ledger's, so whatever can overlap counts several times:

- The next reads leave when the last vote arrives, before that vote is committed and before the ledgers have settled. They then meet the last round's holds, which is harmless unless bundles contend. If one in a hundred had to be tried again, or many are on an EVM ledger, the reads wait for the decisions.
- Calls that stage bundles grow with the round, from 64 bundles to 512, since signatures are cheaper in large batches.

| `only-bundles` on four ledgers at 31,500 a second, which takes all five cores | p99, ms | µs of CPU a bundle |
| --- | --- | --- |
| without rounds | 1,375 | 152 |
| rounds, staging by 64 | 1,810 | 161 |
| rounds, with staging that grows | 654 | 155 |

Runs at saturation vary widely, so only the direction is sure. At 24,500 a second, in alternate runs, beginning the next round at the last vote instead of at its commit took the p99 from 118 and 128 ms to 105 and 101.

## Whom a round waits for

Giving up on an answer throws work away, and waiting holds up everyone else. So a ledger is late only when it is far behind the others.
The wait is a least time plus twice what half of the ledgers have lately taken. A ledger that is still awaited counts for as long as it has been, so a stall of the whole machine moves the deadline while it lasts.

- **A late call is not cancelled.** Its answer is the sign that the ledger is back, and shows how long it needs. Without that, a slow network would never learn a longer deadline.
- **A read gets 30 ms, and not the planned 150.** Giving it up loses almost nothing, and a ledger with a long cut or a late clock would otherwise stall every slot's first round.
- **A round that holds up no other bundle waits on,** for 450 ms. On a network whose bundles all touch one hot ledger, closing early would gain nothing.
- **A ledger that is always slow gets one round in a slot.** With only the rule of the half, its bundles would never land, and without rounds they did. The others wait for it once in each slot.

[A later entry](stragglers.md) has rounds go on sooner, by how many bundles need the late ledger.

A better cure for the last case is to let later rounds go on beside one that waits for a straggler. The ledgers would allow that, but the model has not checked it, so it is not built.

The same measure now stretches a slot without rounds.

| | bundles' longest wait |
| --- | --- |
| every fsync 70 ms slower, before | none landed |
| the same with rounds, first version | 2,492 ms |
| with the two changes below | **1,866 ms** |
| the same without rounds | 2,930 ms |
| two archives 200 ms slower, rounds, first version | 2,520 ms |
| with the changes below | 2,180 ms |
| the same without rounds | 5,150 ms |

A round then takes six fsyncs in a row, and about 660 ms. The first guess was that a round which misses the seal costs little, since it is tried again at once. On slow disks it blocks the next slot's round, and costs a second.
So a round now begins only if twice the usual commit fits before the slot's end, and is dropped if its reads come too late. And if its reads have waited for a slow cut, it takes in what has come meanwhile.

## What a round cannot link

Each bundle is looked at once as it comes. One that cannot land is parked by what it waits for: room, a ledger's return, the next slot, or the *review*.
The review is one round in each slot, a quarter into it, and does whatever used to be done once a slot. It counts the tries of held bundles, screens a down ledger's backlog, and sends declined bundles again. So nothing that counted slots counts rounds.

Running the builder's old tests of isolation and starvation with rounds found two faults in that. A review with the usual cap could not see a whole flood of held bundles, so they never failed, and filled the line. And a declined bundle was sent again only in every second slot, so its ledger never counted as behind.

Losers are judged at once, by a read that also shows what the saved singles may bring. Those that a single may help wait for one cut.

| `busy-wallets`, where a tenth of the bundles fail | p99, ms |
| --- | --- |
| such losers are parked until the cut | 702 |
| they are tried again in each round, since another bundle often brings the money first | 402 |
| they are also judged again in each round | 437, and 1,228 in a run whose acknowledgements stalled too |

The last step shows no gain, and stays because it is less code. What remains are wallets that a saved single will fund and no bundle does. Only singles that run before the cut can shorten their wait.

## What is left

- The builder's thread takes about 17 µs a bundle, and its profile is flat: drafting 13%, applying 15%, simulating 7%, decoding 7%, encoding and compressing 9%, acknowledging 4%. No one change within the builder gains more than a twentieth. Encoding by slices instead of by iterators gained nothing (3.2% of the thread before, 3.3% after), and was dropped. [Rows](the-builders-rows.md) have since moved some of that to workers.
- Batches, the close and the size controller remain for networks without rounds. They are the files `growing.rs`, `voting.rs`, `offers.rs`, `schedule.rs`, `region.rs` and `size.rs` in `leader/slot/`, and `rounds/` uses none of them.
