# A ledger's side of rounds

## The problem

[The model](rounds-in-the-model.md) says what a ledger must do in rounds, and leaves out signatures, formats, time and EVM ledgers. Batches had to keep working, and to replay as they ran.

## A round is a link with a number of its own

| option | why, or why not |
| --- | --- |
| New types for a round's vote and decision | A second copy of the checks of shares, lenders and instalments, on both sides. |
| Shares that cover all rounds so far, so that the link's end carries each peer's last vote | An id that is void and is offered again has two places, and the end may list it only once. Each check would also walk the whole slot. |
| **The round's number has the link's number and an index, under a bit that no link's number has** | `Vote`, `Certificate` and their checks serve unchanged, and no signature fits another round or the whole link. |

To an engine a round is a link of one batch that is sealed at once, so neither engine's holding or settling changed. The price is a number that JSON cannot hold, so the API gives the index beside the link.

**The end has no votes, and cannot land anything.** The model lets it settle open places by their ids. With signatures that needs the peers' votes of several rounds in one certificate.
Instead the builder sends along the decisions that the ledger may lack, and the end must then commit exactly what has landed. It can still void an open place, as after a late offer.

That left a hole, found by reading the limits against the code. A builder group could split a round, and withhold the end from the ledger that it told *void*. No two certificates would then contradict each other.
So ledgers keep each round's decision, at about 3 bytes a part and 100 a round, and `sb_getSettledRounds` serves them.

## Singles that meet a round at the cut

The model tries them again after each settling. The nodes try once more: when the last block's rounds are settled, or 300 ms into the slot. Only a late voter makes instalments, so more tries would gain little.
A new leader does not wait, since its singles may be older than they look.
The first version ran them whenever that second entry came, so after an outage one landed long after its expiry. Now they wait for the next cut if their slot is over.

An Ethereum block is closed at once and whole. Closing it in two stages would put settled parts between its singles, and give the second stage fuel of its own.
So an EVM ledger runs the singles on a copy of its holds, and puts off the whole block only if one really depends. Otherwise the copy is kept, and nothing runs twice.

## Top up, then check out

The leader runs each saved single once, when a builder first asks about losers in that slot, and keeps their effects as holds. Running only those that name the loser's keys would miss money that is passed on, and the merchant's key names nearly all of them anyway.
The model has a single that *depends* make every bundle wait that shares a key with it. Rival buyers of the last seats all depend, so it is run again with each counter at its best, and then counts only for what it would do.
An EVM ledger goes by the addresses that singles name, since running them twice would halve its capacity.

## Wrong guess: void places may keep their room

At first a void place counted against the block's caps for the rest of the slot, as it does with one link a slot. Two old stories, run with rounds, then starved healthy bundles:
one that another ledger keeps putting off came again in each round, and took the room first. A void place now gives its room back. Its weight does so only up to one block's worth, since running it was work.

## The long turns

Every round waits for the slowest ledger's thread. `examples/hot_thread` has one leader take 100,800 singles and 25,200 parts a second. These are ms of its processor time, in two alternating runs on a busy machine.

| | cut | the link's end, longest turn | votes | settling | all, µs an item |
| --- | --- | --- | --- | --- | --- |
| first version | 163, 145 | 35, 30 | 82, 85 | 49, 51 | 6.19, 6.17 |
| with the first four changes below | 141, 130 | 8, 8 | 68, 61 | 78, 74 | 6.31, 5.84 |
| and the fifth | 135, 134 | 9, 8 | 63, 61 | 74, 70 | 6.01, 5.84 |

The changes were not timed one by one, but each shows in its own column.

1. **Each round is packed for the history as it is settled.** That moves 24 ms from the end, which came right behind the cut, to settling.
2. **Singles are encoded as they are saved**, and statuses and watchers are fetched 64 at a time. That is most of the cut's gain.
3. **Staged bundles go into the log by themselves once they weigh 512.** Below that they share their round's write. That takes about 20 ms off the votes.
4. Ids and keys are hashed as words, and groups' keys are kept expanded. No gain shows here beyond the noise.
5. Smaller copies in the rules, and a linear search of the first names in a record. That is within the noise too.

So the slot's start stalls for about 143 ms where it did for 187, and the thread's whole cost has hardly changed. Two thirds of the cut is now the engine, and its profile is flat.
Of the whole thread, decoding, encoding and compressing take about 30%. Only sheets, or singles that run early, would change either much.

## Fewer bytes in the log

At full size `on-sale` came near its disk's bandwidth. Rounds had a ledger log each part's id three times beside its body: with the round, its decision and the end.
The last two now name the block's places, at two bytes each, and every replica makes the certificate whole before it checks it.
At a tenth of `on-sale`, in alternating runs, all nodes wrote 4,923 and 5,536 bytes a transaction, against 5,342 and 5,874.

## Not taken: checking a round's votes together

At three tenths of `tidewell`, rounds took the ledgers from 1.75 cores to 2.73, and Ed25519 was a seventh of all busy time. Each replica checks each peer's vote in each round.

| one check, µs | |
| --- | --- |
| as before | 70 |
| with the key kept expanded, which is taken | 52 |
| with a table of multiples for each key | 43 |
| ten together, by the library's batch | 28 |

The batch would save about 0.3 cores at full size, by those figures. But it passes some malformed signatures that the strict check refuses, if the key's owner makes them. A ledger could then land a part on a vote that nobody else would accept.
[The patch](a-ledgers-rounds-batched-votes.patch) is kept.
