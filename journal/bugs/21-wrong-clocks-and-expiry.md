# One group's wrong clocks gave wrong answers about expiry

Some of what is left open here [was fixed later](expiry-where-clocks-disagree.md), and these refusals no longer say *expired*.

Found by: a review of the documents against the code's history, in stories of the simulator. The answer of `sb_simulate`: a review of the gateway and the clients.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** With only a builder group's clocks 280 s ahead, a bundle with 300 s to live failed as `expired` within 60 s. With two of a ledger's three clocks
400 s behind, a single that had been refused as expired landed five minutes late. And `sb_simulate` said that an expired bundle would succeed.

**Cause.** A group went by its own clocks alone, though it hears gateways and other groups all the time. The simulation never looked at the expiry.

**Fix.** Gateways and leaders tell the groups that they witness their time (`crates/infra/group/src/time/outside.rs`). A leader logs what most of them say with each cut and each
housekeeping, and `RunningTime::bounds` makes an earliest and a latest time of it. Nothing is saved or lands that expired before the earliest, and nothing fails as `expired`
that expires after the latest. A group never takes their time for its own. A simulation goes by the time of the bundle's ledgers.

Most gateways must agree, counted among all that the network has, and a second source with them: the group's own past, or most witness groups. So a minority changes nothing,
a builder outage leaves the protection against a step back in place, and no witness can stop the singles of a ledger whose own time has not stepped.

| option (reasoned) | why not |
| --- | --- |
| A gateway refuses by its own clock | One wrong clock would refuse good singles. |
| A group that most witnesses contradict saves nothing | Wrong clocks on the builder and the gateways would stop a ledger whose own are right. |
| A group takes its witnesses' time for its own | The same, and they could move its slots. |
| Put the time in pings | Only a leader is pinged, so a new one would begin without it. |

**Tests.** `cargo test -p sb-sim --test admitted expir` has the two stories that first showed it. `cargo test -p sb-sim --test stories clocks` adds reboots, a builder outage,
the simulation, and witnesses that are all wrong.

**Cost.** One more message on the wire, twice a second from each witness to each replica. Four times in each cut and housekeeping entry, and one in the checkpoint.
A ledger that has had an outage in the last day refuses good singles if most gateways are ahead, and most builder groups lie or were founded ahead.
So does one that was ahead together with most gateways since its founding or for a day, until theirs are put right too.

In the simulator, 420 seeds with `--wrong-clocks` passed, and on real processes `checks/independent/run BINARY --seed 70126 --only clocks` kept every safety promise.

## An independent attempt to break it

It gave the witnesses wrong clocks and the groups right ones, and the reverse, and found three flaws. Each has a story in `stories/clocks.rs` that failed before its fix.

| flaw | fix | story |
| --- | --- | --- |
| Two machines of three went ahead, one of them with the only gateway. When the other was put right, that one wrong clock had every single refused. | A step forward is not taken as agreed with the gateways until most witness groups bear it out. | `one_wrong_clock_is_outvoted_though_…` |
| With all groups 100 s behind and the gateways right, a bundle landed 25 s after its expiry. Only singles were checked when they landed. | A ledger vetoes a part that has expired by the earliest time. | `a_bundle_does_not_land_late_…` |
| Witnesses that were ahead made a builder group with right clocks fail a bundle as `expired`, up to 10 s early. | The 10 s of slack apply only to what has expired by the group's own time. | `witnesses_that_are_ahead_take_nothing_off_…` |

The first has a cost. For a day after an outage that no builder group ran through, a ledger that steps back can land a single late by up to that outage's length.
By reading, no reading of a witness can overflow, be passed off as another's, or close a second, and no bundle expires while it is linked or in doubt.

## A ledger that was founded behind landed singles late

**How it showed.** A ledger was founded 100 s behind, while the gateways and the builder group were right. It saved a single 25 s after its expiry. This was known, and was not among the known issues.

**Cause.** A group listened to its witnesses only once its own time had stepped. A ledger that is founded behind sees what a right one sees when all its witnesses were founded ahead, and promise 5 had been put first.

**Fix.** Safety is put first. Every group refuses what has been expired for a second by most gateways and by most witness groups, less the steps that those doubt. It fails nothing sooner.
Test: `a_ledger_that_was_founded_behind_takes_no_expired_single_and_every_good_one`. Witnesses that merely step ahead still cost no single: `no_clocks_but_its_own_cost_a_ledger_a_single`.

**Cost.** A right group refuses good transactions while most gateways are ahead, if most of its witness groups were founded ahead, have been so for a day, or lie. That used to take an outage of its own too.
Expected failure: `a_ledger_takes_good_singles_though_its_witnesses_have_always_been_ahead`. The simulator's excuse for such refusals no longer asks for an outage.

**An independent check** met that cost in `no_liar_closes_the_way_back_from_wrong_clocks`, seed 8, once another change had redrawn it. The gateways were 8 s ahead, the builder group lied about its time, and a right ledger refused a good single.
The fix stays, since the bug was worse and needs no liar. A ledger whose clocks stand still through an outage sees no step either, and took expired singles though all its witnesses were right
(`a_ledger_whose_clocks_stood_still_in_its_outage_…`). One whose virtual machines are paused sees just what the liar's victim sees. Expected failure: `…though_the_builder_group_lies_that_the_gateways_are_right`.
The simulator now excuses such a refusal, but only for 3 s after the only builder group has told that ledger a time that is ahead, and only as far as both that lie and most gateways' clocks go.
[An attempt to do without the excuse failed](../runs/review-of-changed-checks.md#the-excuse-for-a-liars-time).

## A tie about the slots

**How it showed.** A builder group and one ledger of three were a second ahead, and the two right ledgers got no bundles ([seed 965500073](../runs/five-seeds.md#a-sixth-seed-965500073)).

**Fix.** With an odd number of ledgers, the group gives up its own time if the middle ledger and most gateways are on the same side of it. That moves only the moment at which it begins a slot.
Test: `right_ledgers_take_bundles_though_the_builder_group_is_off_together_with_a_third_ledger`.

**Cost.** Wrong gateways break a tie the wrong way, as with three wrong ledgers of five and a right builder group. The simulator now excuses that too.
Expected failure: `right_ledgers_take_bundles_though_the_builder_group_is_ahead_with_a_third_ledger_and_the_gateways`.

## What no design can do

A node knows its own wall clock, its uptime since its start, its disk, and what other nodes say. In each row below, the group has just the same of all that in both histories.
So it acts the same in both, and one of them goes wrong. Where one side is a refusal or a wait and the other a wrong outcome, the group takes the refusal or the wait.

| one history | the other | what gives way |
| --- | --- | --- |
| All machines restart at once. A single is good. | All are off for a minute, and boot a minute behind. It has expired. | It lands late. The only other choice is to take nothing after any restart. |
| All are off for 280 s. A new bundle has 20 s to live. | All boot 280 s ahead. It has 300 s. | It fails early. The only other choice is that nothing ever expires after an outage. |
| A ledger is off for 30 s with the builder down, and the gateways go a minute ahead. | It is off for 90 s, and boots a minute behind. | A single lands late. **This one is a choice.** [To believe the gateways alone](#believing-the-gateways-alone) stops the singles of healthy ledgers. |
| A ledger boots an hour ahead. | All are off for an hour, and its witnesses boot an hour behind. | Good singles are refused. |
| Its witnesses were founded ahead. | It was founded behind. | Good singles are refused. |
| Of two voters one is slow, and no witness is heard. | The outage was shorter, and the other is fast. | [It may follow the wrong one](29-two-voters.md). |
| All are off for an hour. | All boot an hour ahead. | [What has expired stays pending](41-expired-stays-pending.md). |

An expiry in a client's transaction is no evidence of the time, since anyone can sign any expiry.

## Two attempts that failed

Two cases are not of that kind. The branch `clocks-attempts` has an attempt at each, turned on by an environment variable.

- **A ledger that is up to 2 s off begins its slots by its witnesses' time** (`SHIFT_SLOTS`). A ledger that is 600 ms off then takes bundles. But witnesses that are 500 ms behind put off a right ledger's cut,
  and a single landed after its expiry. The branch has that story. Judging expiry by the ledger's own time at the cut might mend that, and was not tried. Others could still move its cuts.
- **A group doubts the time of its founding for a day, and retires no id until then** (`DOUBT_FOUNDING`). A network or a ledger that was founded ahead then takes good singles later.
  But every new group kept its statuses beyond their retention, which failed two stories. By reading, it would not say *never* in its first day either, so no client could give a bundle up.

## Believing the gateways alone

A ledger that comes back behind does hear the gateways' right time. It wants a second source, and a builder group that was off too is none: it doubts its own step.
The branch `believing-the-gateways` has two attempts to do without, chosen by `BELIEVE_GATEWAYS`. Each ran the 69 stories of `cargo test -p sb-sim --test stories -- clock two_voters`.

| it refuses what has expired by most gateways | what that mended | what it broke |
| --- | --- | --- |
| while most witness groups are silent (`if-alone`) | The single is refused while the builder is down. It still lands late if the builder is back. | A builder outage stops a right ledger's singles while the gateways are a minute ahead: `a_builder_outage_costs_no_single_while_the_gateways_are_ahead`. |
| always (`always`) | Both. | That story and five more. One wrong clock stops a network with one gateway, a glitch of 14 s costs refusals, and `no_clocks_but_its_own_cost_a_ledger_a_single` fails. |

Neither was kept. The first only puts the late landing off, and both break promise 5.
No rule keeps both promises. A ledger that is off for 90 s and boots a minute behind hears just what it hears after 30 s, if its witnesses have restarted a minute ahead. It must refuse the single in one, and land it in the other.

## What is left

- **With most gateways' clocks wrong too, or out of reach, both wrong answers remain.** That is the case when most hosts are wrong and each runs one of everything.
  If all machines are off for a minute and boot a minute behind, every node sees exactly what it sees after an instant restart, when the single must land. So no design tells them apart
  without a clock from outside. Expected failures: `nothing_lands_after_its_expiry_though_all_clocks_are_behind` and `nothing_fails_as_expired_early_though_all_clocks_are_ahead`.
- A ledger that comes back behind by less than its outage lands singles late, unless a builder group has run through that outage. So does one that is founded behind while no builder group is heard.
  Expected failure: `nothing_lands_after_its_expiry_on_a_ledger_that_comes_back_behind_while_the_builder_is_down`, and `…_after_an_outage_of_the_builder_too`.
- **The two refusals under Cost remain.** In each, the ledger sees just what it sees when its own clocks have gone behind, and then taking the single would land it late. A refusal is the safe side.
  Expected failures: `a_ledger_that_has_had_an_outage_takes_good_singles_though_…` and `a_ledger_that_was_founded_ahead_with_the_gateways_…`.
- **A network that was founded ahead refuses what expires in the seconds that it ran through**, even once every clock is right. Seed 910800046 showed it: founded 45 s ahead, it had
  said *never* of some ids, which closes their seconds. Nothing showed it that its time was wrong, and opening a second again would let such an id land, or an old one land twice.
  Expected failure: `a_network_that_was_founded_ahead_takes_good_singles_when_the_true_time_catches_up`. The simulator excuses only that refusal, of those seconds, by a group that was founded ahead with most gateways.
- **While most gateways are behind, a ledger that has had an outage keeps an expired single pending**, past the 2 s. Seed 911400011 showed it. The ledger sees what it would if it had come back at once with its clocks
  ahead, when `expired` would be false. Expected failure: `a_single_that_expires_before_its_cut_is_refused_while_the_gateways_are_behind`.
  It needs no outage if the builder groups are behind too: `…while_all_its_witnesses_are_behind`. The simulator excuses only an expired single, in these two cases.
- **A second reader** found both excuses too kind. One covered seconds that the group had not yet run through. The other covered any ledger, and so hid the case with no outage. Both are now as narrow as the known issues.
- A group that is ahead still refuses good transactions as *expired*. A refusal saves nothing, and [is not final](steps-back-and-what-was-saved.md#is-a-refusal-as-expired-a-wrong-answer).
- A bundle from a wallet that is as far ahead as its home, by more than the longest lifetime, fails as `expired` when the life that the wallet meant is over.
