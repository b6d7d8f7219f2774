# One ledger that was cut off stopped all pruning of links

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

## What is left

About a million bundles or a thousand links can be set aside. A ledger that lies, by taking links and never reporting them settled, can fill that room, and pruning then stops as it did before.
No link is lost by that. `a_ledger_that_takes_links_and_never_shows_their_blocks_...` is an expected failure, and passes with 900 links. The cure would be to give such a ledger no more links. That was not tried.
