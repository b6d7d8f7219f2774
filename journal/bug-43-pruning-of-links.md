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

## What is left

By reading: about a million bundles or a thousand links can be set aside. A ledger that lies, by taking links and never reporting them settled, can fill that room, and pruning then stops as it did before.
