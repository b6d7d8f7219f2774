# Wrong answers about expiry where some clocks were right

Found by: a review of known issues 8 and 17 to 20, whose expected failures showed them. The stories are in `crates/verify/sim/tests/stories/`:
`disputed_expiry.rs`, `clocks.rs`, `clock_steps.rs` and `two_voters.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A good transaction was refused as *expired* while its home, or its home's witnesses, were ahead. | Whatever was left out for its expiry got that one reason. | *Expired* needs the home's own time, and neither most gateways nor most witness groups may deny it. Otherwise the refusal is 1013, to send again in a second. | `a_good_transaction_is_told_to_come_again_…` |
| A saved single landed late on a ledger that came back behind, though gateways and archives were right. | The archives' time only refused new transactions. | It also vetoes parts, and from format 10 is logged with the cut (`Command::OwnAfter`). | `a_saved_single_does_not_land_once_…` |
| A new single landed late there, with builder groups and archives down. | The gateways' wall clocks alone are not believed. | From format 10 a gateway carries a time that it once had in common with the group forward by its uptime. No step of its clock can raise that. | `nothing_lands_…_while_the_archives_are_down_too` |
| So it did after a step back, with the gateways as wrong or unheard. | Every rule needed the gateways. | The group's own past counts together with most witness groups and most archives. | `a_ledger_that_has_stepped_back_…` |
| With all clocks 280 s ahead, a bundle failed as `expired` 280 s early. | Its life was counted from the group's time. | From format 10 it is counted from the time less the steps in doubt, if those are over 10 s and the result is a lifetime that is allowed. | `nothing_fails_as_expired_early_though_all_clocks_are_ahead` |
| A single that expired by its ledger's time, and not by its witnesses', stayed pending. | It could neither land nor fail. | While they deny its time, a ledger refuses a single that expires before its second cut. | `a_single_is_refused_or_final_within_2_s_though_it_expires_…`, `a_single_that_expires_before_its_cut_is_refused_…` |
| Two voters kept to the wrong clock while gateways and witness groups disagreed or were silent. | The archives' clocks went unused. | Any two of the three kinds choose between the two clocks, or the archives if nobody else has been heard. | four in `two_voters.rs` |

**Cost.** While clocks disagree, a transaction that has truly expired is told to come again too, and a gateway does not count it as waste.
With right clocks: for a day after the whole network was down for 10 s to 10 minutes, a bundle that cannot land fails as `expired` that much late.

**A first version** went by the gateways' time as it was first heard. Gateways that had stepped back and were then corrected held up saved singles,
and `a_correction_of_all_clocks_leaves_nothing_pending_that_has_expired` failed. Their step back is now followed.

**The checks.** The check of the record no longer excuses a refusal as expired because witnesses were ahead, a liar told a wrong time, or a second was closed.
In those cases the simulator's client now sends again, and the monitor does not time a single that got the new refusal. The old one ended its timing too.
