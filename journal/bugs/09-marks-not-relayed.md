# A leader that was reached through its followers had no witnesses

Found by: a review of the replicas and their storage.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** A leader that is cut off from gateways and other groups keeps the lead, and serves through its followers. A single that
was applied 20 s before the disks went back read *unknown* afterwards, though every witness had kept running. And a group that had gone
back was served for a minute by the very gateway that held its mark.

**Cause.** Marks went only directly between a leader and its witnesses.

**Fix.** Followers pass their leader's marks on to the witnesses, and pass back the marks that they are shown.

An attempt to break that found two more ways, which are closed too.

- The *witness's* leader can be the one that is cut off. It then kept no marks, and its group later vouched for old disks. Its followers now pass marks on to it, and it answers by the same route.
- Followers passed on forged marks, for which the leader ignored them. So one faulty witness silenced all the others. A follower now checks a mark first.

**Tests.** `cargo test -p sb-sim --test stories -- old_disks witnesses`: `what_a_gateway_has_relayed_for_20_s_…`,
`a_group_that_has_gone_back_stops_once_its_followers_reach_a_witness`, `a_witness_whose_leader_is_reached_through_its_followers_keeps_marks`
and `forgeries_do_not_keep_a_leader_from_hearing_…`. The last two fail with the first part of the fix alone.

**Cost.** With groups of three, a mark takes three small messages to a gateway in place of one, and 15 to a witness group in place of three, twice a second.

**A second attempt to break it** followed marks through deposed leaders and through followers that are behind, by reading, and ran 400 seeds of
`superbuilder sim --disaster`. No group went on behind its witnesses.
