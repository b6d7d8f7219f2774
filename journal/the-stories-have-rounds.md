# The stories have rounds

## The problem

Networks have rounds by default, but most stories and most of the builder's tests ran without. [With rounds, 86 stories failed](rounds-in-the-simulator.md#the-old-stories-with-rounds), and few of those had been read.
So old disks, overrides and wrong clocks were tested mainly on networks that few will run.

## Keeping a bundle pending

Most of those scenes send a bundle, set a fault up, and count on the bundle to wait for its slot. With rounds it has landed by then.

| option | |
| --- | --- |
| Lose the reads meanwhile | A story has one rule for losses, and a leader that loses calls is deposed within 300 ms. |
| Rounds of a whole slot | A lone bundle still begins one at once. |
| **Have the ledgers turn down the rest of the slot's rounds** | `close_slot`. The builder meets that at every slot's end anyway. Its next round then takes all that has waited, so chains and rivals share a round as they shared a link. |

That one call mended about 60 stories, with no assertion changed. Scenes that need a pending single call `have_singles_wait_for_the_cut`.

## What else changed

| scenes | with rounds |
| --- | --- |
| A deposed leader's close, in `lost_links` and `after_overrides` | It is cut off after 400 ms and not 500, since a round gives up on votes at about 460. In `snapshots`, the latest snapshot is at 450 ms and not 590. |
| Those that lose or forge votes and offers | They match those of rounds too. Some had passed with rounds because their fault never struck. |
| `archives` | Its buyer makes one purchase in a slot, as before. |
| `no_offer_vote_or_certificate_leaves_…` | At 100 ms each way, a first round may be void before any vote. The decision on that round, and an end that commits nothing, may leave. |
| `a_far_builders_leader_sends_no_offer_…` | Its bundle gets 6 s to land, and not 4. |
| `bundles_land_through_two_relays_…` | They get 6 s with rounds, and still 3 s without. One does not land in that time: see below. |
| The builder's floods of rivals | One rival lands in each round, so the last of a short line may have landed, and 4,700 must be left and not 4,900. |
| The builder's ledgers that are ahead | They are 1.6 or 1.9 s ahead, since one that is 600 ms ahead takes rounds. |
| A bundle with no funds and a down ledger | It must fail once that ledger is back, and not before. |

These run without rounds, since they are about a whole link: instalments, a base that is confirmed, the calls that stage for a link, a leader that is late for links, the deadlines and caps of a large link, and one check in a slot.
Two of the builder's were left without rounds only for lack of time: the share of heavy bundles, where the next slot took none, and the light sender, whose burst no longer fills several rounds.
Two known issues, a ledger that is 600 ms off and one that falls silent, exist only without rounds. Each now has a twin that passes with them.

## What they showed of rounds

No wrong answer, and no lost data.

- **Far networks are slower with rounds.** At 80 ms each way a bundle waited 3,211 ms, which it does not without rounds.
- **Through two relays at 50 ms each way, a bundle was still pending after 6 s.** Without rounds it lands within 3 s. That has [since been fixed](bugs/rounds-through-relays.md).
- A leader that runs another rule can foresee a saved single wrongly. That was known, and now has a test.
- A lead that is due to go home waits 10 s longer under load, because it waits for a moment with no open link.
- After a flood of 135,000 rivals, the builder's test stage got no answer to a call for a receipt within a second. That was the stage's own fault.

[An independent review](runs/seventh-review-of-changed-checks.md) then tightened several of these scenes, and found others whose fault no longer struck.
