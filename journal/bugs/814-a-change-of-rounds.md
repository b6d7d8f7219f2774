# Turning rounds off failed a funded checkout, and crashed the builder's leader

Found by: an independent test of the core on real processes, and a review of the builder's panics.

## How it showed

- A buyer was topped up by a single, heard that it had landed, and checked out. The operator set `round_ms = 0` just then, and the checkout failed as `insufficient_funds`, in 12 of 15 changes.
- With slow disks and one late ledger, the same change made the builder's leader panic with "a late ledger is left out".

## Cause

The leader changed its mode whenever the log had no unended link. That is also so while a slot's first round is reading, so that round went on by the rules of the other mode, and asked a ledger that still owed an answer.

The leader also took its own mode for the ledgers'. In a whole round it assumed that no block had early singles, and failed its losers on a look that leaves those out. But the whole round began in a slot whose blocks had been cut for rounds.

## Fix

- `Rounds::follow_mode` is the only function that changes the mode, and only while no round and no link is under way. It cancels the late questions and the passes, and a first whole link waits for the next slot. A new leader begins in the mode of the link that it finds.
- The `Moment` of a look says whether it goes ahead, and the builder's mode has no say. Only two kinds of look do not. One is for a bundle that has had its cut. The other waits for a whole link's settling, and fails nothing if the ledger's answer says that it has early singles.
- The look for bundles at their last try had the same fault with no change of mode, and now goes ahead too.

No message and no entry has changed, so the fix holds in format 11, as soon as the builder's leader has it.

Three panics that a later change could have exposed are gone:

| panic | now |
| --- | --- |
| A part of a round's second read was looked up in the values of its first. | A ledger's copy keeps the values of all its reads. |
| A stage that ended without `stop_waiting` could be followed by an answer that nothing expected. | `Rounds::enter` is the only way into a stage, and stops the wait itself. No run has shown this one, so it has no test of its own. |
| An opening without the base of one of its bundles' ledgers stopped every replica, at every restart. | It is checked before it changes anything, and refused. No log that still replays has such an entry, so that needs no format. |

## Tests

`turning_rounds_off_fails_no_checkout_that_waits_for_a_cut` and `rounds_are_turned_off_during_a_slow_read_while_a_ledger_is_late` in the stories, and the builder's `a_part_of_a_second_read_is_judged_on_the_values_of_that_read` and `an_opening_that_lacks_the_base_of_one_of_its_ledgers_changes_nothing`.

The story of the panic passed at first without the fix. A draft remembers which ledgers were down, so another round must come between the late read and the change.

## Cost

Without rounds, a loser that a saved single may help now waits for one cut, as it does with rounds. Applying a round's entry goes through its bundles' ledgers once more.

## Not chosen

A ledger could widen every answer to a builder's plain look by its early singles. That would also protect an old builder during the upgrade. But a bundle would then wait for as long as early singles keep touching its account, and could fail as `held` with no part in its way.
