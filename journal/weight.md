# Weight

## The problem

Every bound counted bundles or bytes. A step of 64 numbered seats has the bytes of any other and thirty times the keys, and finding a key among a
part's own took a search. 3,000 bundles of about 1,000 keys, from a key with no money, stopped all bundles for 590 s with 755 elections; 10,800 made a
read of 272 MB, on which each new leader aborted. A `Look` could repeat one key a million times. And 135,000 bundles that wait for each other filled the
draft, so that no bundle on any ledger landed in 80 s. All four were seen on real processes.

## The unit (reasoned)

| option | why not |
| --- | --- |
| Ask the rules for the keys | Exact, but it hashes every key at each queue, and a gateway or builder will not always have a ledger's rules. |
| One unit for each key or 64 bytes | The first draft: a payment weighs 5 and a seat 1. But a seat is hashed, read and written, and costs about what a whole payment does. |
| Two measures, keys and bytes | Every queue would need two bounds. |
| **One for a step, a seat, or two accepted names** | Chosen. It is read off the signed fields, and a bound reads as "so many ordinary steps". |

The bounds that counted bundles were doubled, so that they mean the same for a checkout of two steps. For Tidewell's mix of 2.65 steps they are a quarter tighter.

## Who is refused (reasoned, then measured)

A bound by weight alone makes the attack *cheaper*: 1,600 transactions of 200 fill a block, and everyone is refused. Keys, connections and
on loopback addresses are free, so a share for each sender does not help. What a stranger cannot fake is being light. So one that weighs *n* times the ordinary is
taken only while heavy ones fill less than 1/*n* of the queue (`Load`).

- A fixed quarter for all heavy ones was the first idea. It lets the heaviest take the whole quarter from a family that buys six seats, with 400 transactions.
- At a builder the rule counts what was *taken in this slot*, not what is pending. Otherwise 25 heavy bundles that wait for a ledger that is down would shut out heavy ones everywhere.
- **A wrong guess:** "ordinary" was first 4 for singles too. 3,200 singles a second of 16 `create-event` steps were then all taken, the cut took about 130 ms on
  8 cores, and honest bundles' p99 rose to 1,233 ms in the worst second. At 4 steps each, a whole block of new keys was within reach. A single's ordinary weight is now 1.

## Bundles that wait for each other

They are valid, acknowledged and free, and only one of a line lands in a slot. Chains will land most of them; this only contains them.

| option | why not (reasoned) |
| --- | --- |
| Refuse new bundles for a ledger with 48,000 waiting | What was there. It is the attack's goal. |
| Try them again less and less often | The line still fills to its bound of pending bundles, and then everyone is refused for ten minutes. |
| Refuse a bundle whose keys have a long line | 10,000 keys with 64 each fill the line just the same. |
| Fail the oldest, or the newest | Either way an honest bundle that needs one slot's wait is as likely to go as the flood's. |
| **Give them a bound of their own; beyond it fail those furthest back in their own account's line** | Chosen. |

A line that lasts must spend from one account, whose signature each bundle has. A flood from many accounts has short lines, which drain by themselves. The reason, `held`,
was true when they were simulated, so promise 8 holds. They fail at the next slot's start, so that the losers of the last seats still hear `sold_out` first.
A gateway counts `held` as waste, and `expired`, which it had counted as useful, as nothing either way.

## Messages

A bound on bytes does not bound decoding: 30 MB of empty names are 700 MB in memory, while a block of 100 MB is one string. Decoding large messages on
another thread would keep the memory, and add a hop to each honest read. So the decoder counts pieces and gives up (`wire::decode_within`). Only a message that is long enough to pass the count pays for counting.

## Measured

Each attack of `scenarios/attacks.toml` beside Tidewell's traffic, with 3 million accounts, everything on **one machine of 8 cores** (EPYC, vector signatures), one run each,
before the ordinary single was lowered to 1. [`docs/internals/testing.md`](runs/older-checks.md#after-the-hostile-look) has the whole scenario.

| attacks, one after another | honest refused | longest single, ms | bundles' p99 in the worst 5 s, ms | elections |
| --- | --- | --- | --- | --- |
| heavy bundles, singles and simulations; new events; dust | 0 | 1,101 | 1,179 | 0 |
| conflicting programmes and transfers, 15,000 a second | 0 | 1,075 | 1,315 | 0 |
| all twelve at once, with the 8 cores saturated | 2,181 | 1,746 | 2,105 | 0 |

Of 9,983 heavy bundles 280 were taken. Of 133,694 conflicting ones that were taken, 122,409 failed as `held`.

At full size on 32 cores the whole scenario meets its bounds. Heavy bundles also had to be kept from closing a ledger, and from filling its candidate: see [what the fixes broke](runs/a-hostile-look.md#what-the-fixes-broke).

## What is left

- A slot's steps are still each one turn of a thread, of about a microsecond for each unit. Only ordinary transactions can fill them, at over 100,000 a second on one ledger; a turn can then pass 200 ms.
- Another group can send the largest lawful message again and again. Each costs up to about 100 ms of the receiver's thread (reasoned).
- Heavy transactions can crowd out heavier honest ones, which are told to try again.
