# One ledger that was cut off stopped all pruning of links

Found by: a review of the nodes and the operator's tools, on real processes, which tried a weakness that `security.md` listed.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

## How it showed

On real processes with a retention of 3 s, one ledger was cut off with a link open. A later link between two healthy ledgers was still kept after 40 s.

## The cause

A builder group keeps a link until its ledgers have settled it. Its shelf is pruned from the start, so that one link kept all later ones.

## The fix

When a ledger has not settled its links within 5 to 10 s, the leader reads them from the shelf and logs them. They are then **set aside** in the checkpoint's head until that ledger
has settled them, and the shelf is pruned past them. A ledger that is cut off gets no new links, so these are few.

## Tests

    cargo test -p superbuilder --test operations keeps_only_its_own_links
    cargo test -p sb-builder --test builder pruning

The second also replaces the leader, and checks that the late ledger's own link stays until it is back.

## What it cost

One log command, and two fields in the builder's checkpoint. Nothing is set aside without a retention, or while all ledgers keep up.

## An independent attempt to break it

It found no way in which an honest group prunes a link that a ledger lacks. But one link that stayed open, as after an override, had all the later links of that ledger set aside, until the room was full.
Of a ledger that has shown their blocks, only the links that it lists as open are now set aside (`a_link_is_kept_for_as_long_as_a_ledger_lists_it_as_open`).

## A ledger that lied filled the room

About a million bundles or a thousand links can be set aside. A ledger that took links and never reported them settled filled that room, and pruning then stopped as it did before.

Only the links of its last 10 s are kept for an honest ledger. So one with over 64 now counts as down, but for turns of three slots. The pause between them is the square of the excess, in slots,
so it would take years to fill the room. Nothing is pruned sooner than before.

`a_ledger_that_takes_links_and_never_shows_their_blocks_…` was an expected failure, and passes. Two more tests have a liar that is mended, and an honest ledger that is often down.
The cost is that such a liar's own bundles wait or expire.

An independent check found that a ledger which had claimed heights that it would not reach stayed slowed for good, even once it was mended, and that those links were never pruned. A ledger that is overridden on an old backup leaves such links too.
Now, once a ledger has shown a later link as settled, its next list counts for the earlier ones whatever their heights. That list is made after they were decided, so it has each that the ledger has voted for and not settled.
The test is `a_ledger_that_never_reaches_the_heights_of_its_old_links_is_rid_of_them`.

Another independent check found an honest ledger that was slowed. An overridden ledger is cleared only after all the others, so while another is down it takes links and can show none settled.
Once it was cleared it counted as down until the next release, up to 5 s later. It is now asked as soon as it is cleared, which costs one more round of calls
(`a_busy_ledger_that_is_cleared_late_…`, in which a bundle had waited 3.8 s). One that loses many blocks, twice, is not slowed (`a_busy_ledger_that_has_lost_many_blocks_…`).
It is slowed if it loses them before it is cleared: see the last section.

## An attempt to break the letting go of unreached heights

In one history of a ledger the rule changes nothing, since heights rise with the links. So the attacks were overrides.

- A ledger is overridden on a replica that is 200 s behind, with a retention of 40 s. Its certificates and restored parts are held up, the builder group restarts or loses its leader, and one link stays open while later ones settle.
  In 24 stories no ticket was missing, and the last lost link was pruned in the end (`STORY_SEEDS=0..24 cargo test -p sb-sim --test stories the_links_of_lost_blocks`). Without the rule it was still kept, in 4 of 4.
  With a retention of 4 s and purchases that were 200 s old, tickets were missing with the rule and without it. That is the known case of parts that the others have pruned.
- A link whose height has been lowered is kept while it is listed as open, also across a restart (`an_open_link_is_kept_though_…`).
- **The rule widens that known case.** A ledger is overridden on a replica that is far behind, and gets a lost ticket back. It is then overridden again, on a disk of the history that was given up, which has that ticket open.
  If the purchase is older than the retention by then, its link is pruned, and the ticket is missing. Without the rule the same story ends whole, since the link was kept until the new history had as many blocks.
  That only put the loss off: if the first survivor was 0 or 5 s further behind and not 200 s, the ticket is missing without the rule too. So the rule stays. See [the next section](#a-second-override-on-a-disk-from-before-the-retention).
  Expected failure: `a_second_override_on_the_history_that_was_given_up_…`.

## A second override on a disk from before the retention

**An attempt that failed.** On the branch `keep-the-links-of-a-given-up-history`, a builder group keeps for good each link that a ledger has not shown as settled when it is overridden. The expected failure then passes.
But the ticket is missing again if the given-up history runs for 6 s after that disk was copied, since it then shows the link as settled (`a_second_override_settles_an_open_part_that_was_settled_before_the_first`, on that branch).
And those links are never pruned, which `the_links_of_lost_blocks_are_kept_...` shows. So it mends one timing, and breaks the retention.

**No design that prunes can mend them all.** The first override does not matter. Any part was open on its ledger's disks for a moment, and nobody can know whether a copy of such a disk exists.
Take two runs with such a copy. In one the purchase is committed. In the other it is void, and the buyer gives the shop as much by a single. After the retention, the ledger is overridden on the copy.
The other groups then have the same balances in both runs, and have pruned the rest, so the ledger must end the part in the same way. That is a payment with no ticket in one run, or a ticket that was never bought in the other.
`nothing_is_left_to_say_how_a_part_has_ended_...` tells both runs. To tell them apart, some group must keep a record of every decision for ever, and the bodies too for the parts that came after the copy.

That is what no retention means, and it is the default. With none, or with one that is longer than the purchase is old, the same story ends whole (`a_second_override_within_the_retention_...`).

## What is left

- After a restart of the builder group, a ledger that is not cleared can show no link settled, so it is not slowed. A liar can keep that up by never showing its marks.
  Slowing it would also stop an honest ledger whose marks the group cannot check. Expected failure: `a_ledger_that_never_shows_its_marks_after_a_restart_…`.
- An honest ledger that takes over 64 links while it is not cleared (100 at slots of 200 ms), and loses their blocks before it is cleared, is slowed. No list of its reaches their heights, and it gets no later link until its next turn.
  With 200 links, that turn can be 10,000 slots away. Its bundles wait or expire meanwhile. It ends sooner if the ledger has as many blocks again. No fix was tried.
  Expected failure, on the builder's test bench: `a_busy_ledger_that_loses_many_blocks_before_it_is_cleared_goes_on_…`. Two tests beside it pass: one turn ends it, and a loss of 100 blocks does not slow it.
- 64 links of about 15,000 bundles fill the room too, and by reading so do about ten liars. Expected failure: `a_ledger_that_takes_very_large_links_and_never_shows_their_blocks_…`.
  Its links have 16,000 bundles. With 12,000 it passes. No fix was tried.

No link is lost in these cases.

A later attempt ran a retention of 3 s beside a ledger that lost its offers, votes or certificates at random (`a_ledger_that_is_faulty_in_ever_new_ways_…` in `stories/random_faults.rs`). In 200 stories no hold stayed and no bundle was split.
