# An independent test of the last changes before 0.4.0

Someone who wrote none of them read the riskiest changes from 4fe36d3e to 3144a521, and tried them. The question was whether any loses data, gives a wrong answer, splits a bundle, makes replicas diverge or panics.

## What it found

- **One wrong answer, which had been suspected.** A screened backlog failed purchases [for a cart that had ended](../bugs/an-ended-cart-kept-its-seat.md#the-same-in-a-screened-backlog). The tester fixed it in 10fc714b, and nobody else has reviewed that.
- **Two false alarms of checks, which are left as they are.**
  - `evm.py` exits with 2 if a killed gateway's raw transaction is sent again before its cut. `singles_take_2_s` counts the documented *another call has landed it* as late, though it was true and took 0.23 s.
  - The judge of `sb-evm-fuzz` keeps all revert data, and a verdict only 256 bytes. So seeds 2007175, 2036083, 2153782 and 2291245 fail.
- **A limit that is not new.** With 500 ms more for each write on all of one ledger's disks, none of its 19 bundles landed within 8 to 20 s. The builder of 4fe36d3e does the same.

## What was run

The tests in the first five rows were written for this, and are not kept.

| | on | result |
| --- | --- | --- |
| 320,000 random EVM histories, each rehearsing on a state whose slots, balances and size were changed at random | b5744774 | A million replays, each equal to a fresh run. Four histories ended at the false alarm. |
| 44 contracts in hand-written bytecode, as raw transactions, singles and parts, rehearsed on one state and run on another | 10fc714b | 330,000 cases and 154,000 replays, all equal. It caught two of three flaws that were planted in `leeway.rs`. It missed the removal of the rule on zeros that are stored in mid-run. |
| 600 stories of repeated and rival raw transactions, with the leader killed, paused or delayed | 10fc714b, 3144a521 | Each of 2,715 answers agreed with what had landed. |
| 1,000 stories of listing, buying out and delisting by early singles and bundles, with restarts of the leader or the whole ledger | 10fc714b, 3144a521 | Every audit passed. |
| A small ledger with 30 to 400 ms more for each write, beside a steady load | 10fc714b | All its bundles landed, the slowest in 5.6 s. |
| `evm.py --seed 77`, all stories, on real processes | b5744774 | No safety promise broke, and no node logged an error. It gave the false alarm. |
| `sim --evm true`, 120 seeds from 77000000 | 3144a521 | All passed. |
| `sim --faults pause cut kill hard-of-hearing wipe roll-back --round-ms 40`, 120 seeds from 78000000 | 3144a521 | All passed. |
| `sim --changes leave`, 12 seeds from 900 | b5744774 | All passed, and in each the ledger left. |

## What was only read

- A round that goes on without a ledger fails nobody by its own reads. Each failure still comes from a later look.
- A leader that falls quiet commits and confirms nothing more. No test was aimed at it beyond the seeds above.
- The announcement of a loss is put off only while some peer's log grows, which ends once the group has stopped.
- cca8adfe and 78905994 weaken no check. The first only makes the simulated operator wait longer, and the second only tightens or adds bounds.

## What was not done

The new signature code and the gateways' rules for overload were not examined. Nothing ran under overload, on several machines, or beside nodes of 0.3.0.
