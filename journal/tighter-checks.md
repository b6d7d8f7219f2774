# Seven checks that excused too much

## The problem

A review planted errors, and the checks let them through. Each excuse had been added to mend a false alarm, and covered more than its cause.

| the check excused | now | test |
| --- | --- | --- |
| any failure that blamed the lying group | only one that blames a step on that ledger. `expired`, `cancelled` and a builder's `held` must still be true | `a_liar_is_taken_at_its_word_…` |
| any step back of a ledger's time, in a seed with a liar or with clock jumps planned | only as far as that ledger's clocks were wrong, at that time | `a_ledgers_time_goes_back_only_…` |
| a `held`, by any hold dated after the point that the time went back to | the time must also reach that date again, after the single was sent | `a_hold_is_over_if_…` |
| a `held` near the cap, whenever a part was open | the single must succeed, grow the state, and fit or not by the fate of the open parts | `a_single_is_held_near_the_cap_only_…` |
| a wrong time until the storm's end, if clock jumps were planned | only jumps of the same clocks prolong it | `only_jumps_of_the_same_clocks_…` |
| a group with one wrong clock, and all singles if a gateway's was wrong | it takes a majority of the group's own | `one_wrong_clock_of_three_…`, `a_ledger_is_timed_unless_…` |
| a ledger that held up whatever changes its state: timed bundles changed nothing under a cap or after wrong clocks | every timed part changes the state | `every_timed_part_changes_the_state_…` |

## Choices (reasoned)

**Steps back are judged by the clocks that were set**, and not by slot offsets, which a liar can raise for everyone. The simulator logs every move of a wall clock, and works out each group's
periods of wrong time from that log. Those periods also replace the 3 s that every group was allowed for expiry whenever jumps were planned. `report --renumbered` has no such log, and still accepts any step.

**Room under the cap is worked out key by key**, as the least and the most that the state's size can be over the fates of the open parts. Trying every combination of fates would be exponential, and
stricter than the ledger, which also bounds each key by itself. It needs the past of every key, so it is kept only for a ledger on which something failed as `held` and whose cap the traffic could reach.

**A timed part under a small cap** must change the state, need no room, and wait for nothing.

| option | why not |
| --- | --- |
| A transfer between two accounts of its own | A marketplace has no such step: listing and buying both create keys. |
| Create something, and accept `state_full` | Near the cap it waits for other open parts, so its time says nothing. |
| **Revoke one spare account's grant and give it to another** | Chosen. It works on every kind of ledger. The opening state has 80 spare grants (later 200), and the cap is larger by their size. |

## Measured

- The four tests of the audit plant 19 errors. The old audit passed every one.
- With a small cap in 40 seeds, ledgers were made to fail a quarter of their singles as `held`. The old check caught 944 of 2,513, and the new one 1,583 of 2,463. Room under the cap excused 45 of the rest.
- With a small cap in 20 seeds, ledgers near it were made to hold up every part that changes something. All 20 passed with the old timed bundles, and 17 fail with the new.
- To look for false alarms, 400 seeds had a small cap, three times the traffic, and singles that fail as `held` at once instead of waiting a slot. Of 993 such failures, 397 were justified by room alone. No seed failed.
- Nor did 1,500 ordinary seeds from 150,000,000, 300 with `--wrong-clocks` from 1,000, or 200 with each `--liar` from 151,000,000.

## What is still too kind

- A `held` is excused by any open part that shares a key with the single, even if both only add to it or read it. By reasoning, that is most of the planted failures that were not caught.
- While any group has most of its clocks wrong, no bundle is timed, even between other groups.
- A ledger's time going forward is not compared with the clocks.

## Five of 10,000 seeds

The first 10,000 fresh seeds under these checks (from 400,000,000) had five failures. None was a wrong answer.

| seeds | what happened | whose error | the change |
| --- | --- | --- | --- |
| 400002677 | After all three disks were harmed, every replica waited for "a peer's checkpoint", and none said what to do. | the product's | A replica that fetches, has no leader and lacks an answer names the override. |
| 400003640 | With a retention of 1 s, the last block that the check fetched was pruned, so it took the chain for empty. | the check's | It fetches on until it has a block, and each *pruned* that it is told is held to the retention. |
| 400001390, 400004726 | A gateway that had missed a builder group gave a timed bundle to a lying one, and the client only waited. | the client's | It sends again, as after any answer that it does not believe. The bundle is still timed. |
| 400008511 | A lying gateway passed on a single after it had been refused, which filled a block of four. The next refusal was true. | the check's | Such a single counts as wanting room if the liar did send it within the last two slots. This excuses more, but only with a lying gateway and a small block. |

The next 10,000 (from 410,000,000) had three, all errors of the simulator.

| seed | what happened | the change |
| --- | --- | --- |
| 410000038 | Two lies in a row dropped a lender from a vote, and the liar then had to refuse its own certificate. The check, lacking its blocks, also reported a half. | The true lenders are put back after each lie, from the honest message. |
| 410002483 | Timed bundles must not contend, but the ring of 80 grants had come round to one that was still pending, behind a ledger with tiny blocks. | The ring has 200, more than one lifetime can use. |
| 410009971 | The simulator's operator waited 18 s for a stalled ledger, and meanwhile the announced share was refused, as it must be. The real command would have put the share off. | The 3 s of a bundle of that share count from the end of the announcement. A first version dropped it for good, which a review found too kind. |
