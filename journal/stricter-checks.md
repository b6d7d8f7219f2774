# Checks that could hide a loss

**The problem.** A review of the checks, before the slot is changed again, found places where they would pass a real loss or a wrong answer, and one where they cried wolf.
Each was made stricter, and then shown to catch something that it had passed. None found a bug in the nodes.

| check | what it passed | now | shown by |
| --- | --- | --- | --- |
| Seeds | Half had later batches, but none a bulk of several, which takes 12,288 bundles in a slot. | `--rush`, with a fault between two such batches. CI fails unless 12 of its 16 seeds get there. | The point `mid_bulk`, which no ordinary seed has the load for. |
| The model check | No chain met a reordering or a second builder group. | Three more scenarios, of 0.9 to 5 million states. | Two new deliberate bugs, `name-lender-as-offered` and `lend-across-groups`. Each needs just what was missing. |
| A bundle's `held` | Any open part on any of its keys, even its own void one. | The part must leave a step in doubt, and not be a void one of its own home. | `audit/tests/check/holds.rs` |
| A single's `held` | Any conflict on a cell, and any shared key near the cap. | It must end differently in two fates of the open parts. | The same, and `excuses.rs` |
| `too_busy` | Eleven open parts anywhere on the ledger, or many singles of any kind. | Only the parts that bear on each single count. | The same |
| `unprotected` | A list that called itself incomplete could omit anything. After a fork it always does. | It may omit only what a harmed or unreachable gateway told. | A mutation that keeps one of 27 listed singles. |
| `restores` | After the first restore, every unknown id is in doubt for ten minutes. In 14 of 15 stories no denial could have shown. | Each story is also told on a network of its own. | 12 of 15 then gave up 26 to 2,764 ids that could be denied. The other three gave up none that was told. |
| The report | It called a transaction lost when a starved driver had only stopped waiting. | It asks again, about unacknowledged ones too. What is final is `late`, and still fails the run. | A driver that was frozen for 122 s as its traffic ended. Two bundles that had taken effect were found `late`. Until then they counted as refused. |

## What was tried

- **A rush of separate sends** took over 100 s a seed and was stopped. The simulator's clients look at every open call in each millisecond of a gateway's fault. In arrays, a seed takes 20 to 30 s.
- **A rush among the seed's own faults** reached a bulk of several batches in one seed of three. So the first fault now waits for that bulk.
- **A smaller least batch for the simulator** would have been cheaper. It was not chosen, since seeds would then run another builder than users do.
- **Knowing the chains.** A block does not say which part borrowed from which. The audit takes every subset of the open parts for a possible fate, and every earlier credit for a possible loan. Both only excuse.

## False alarms

There were none in 276 seeds: 120 ordinary ones, 110 with crashes, pauses and cuts alone, 30 with a long outage, and 16 with a rush. They had 214 failures as `held`, and at least one as `too_busy`. The new tests add about nine minutes of one core to CI.
Seeds never have a bundle that fails as `held`, and seldom a single that is `too_busy`. Two stories in `held.rs` make the nodes give those, and the audit believes them.

**One was raised, by a story that was told alone.** A ledger that is added after a restore doubts unknown ids too, as the manual says. The check had not allowed for that, and now does.

## What is still excused

[The fine print](details/checks.md#held-and-too_busy) lists it. On an EVM ledger, `held` still needs only a shared footprint, and `too_busy` is believed.
The trials `old_history` and `retention` still tell several restores on one network.
