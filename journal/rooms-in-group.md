# Folders in `group`, and one struct for rollbacks

## The problem

`group` had grown to 12,000 lines with 27 modules at its top. Its `server.rs` had 1,013 lines, and mixed dispatch with marks, warnings and start checks. Rounds, sheets and changes of keys all pass through it.

## What was done

The files went into folders by job. One `Rollback` took the defences against old disks, and one function in `time/` judges a save by the time. `server/mod.rs` has 382 lines, and only dispatches. The import circles of `replica` and of the node's public port were cut by moving types.

## How it was shown to change nothing

`sim --traces` prints a checksum of every message and its time. The moves alone were applied to the commit before them, and seeds 0 to 499 gave the same traces with release builds of both.

Two things broke the first comparison, though neither changes what a node does:

- One move read the clock once more in each turn. The simulator may stall a node at any reading, so the dice shifted. The order of readings was put back.
- The simulator's liar sorts messages by the names of their variants, so renaming `Swear` to `Answer` redrew its lies. The comparison kept the old name for serialisation, which the release does not.
