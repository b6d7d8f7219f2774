# A review of the checks that changed for overlapping rounds

A check may change only if it was itself wrong, and then only into one as strict. This is a reading of every change to an existing check from `1f7fb556` to `ede740a3`, the time in which [rounds came to overlap](../rounds-that-do-not-wait.md). Nothing was run.

## Weaker, worst first

| check | what it no longer catches | remedy |
| --- | --- | --- |
| The audit's `is_true_on_evm` takes nearly any reason of a raw transaction if it was true since those bytes were *first* sent. Only a revert had that right. | A stale `insufficient_funds`, `rule_broken` or `state_full` for a repeat. It passes in format 11, which remembers none of them, and in any format if the first sending never failed. And the audit took only the kind half of the new rule: bytes that fail for lack of ether and land when sent again (120) still pass, since `eth_call` forbids that only after a revert. | Add an allowance `before_format_12`. Reach back only without it, and only to a sending that failed for that reason or whose outcome is unknown. Forbid a landing after every failure that stands. Add a forgery of each to `evm_audit.rs`. |
| `payAtOnce` also accepts *nonce too low*. | The return of bug 204. Estimates now vary, so the two payments have the same bytes in one run of 512. No other test on real processes expects *another call has just landed these same bytes*. Only the gateway's `only_one_of_two_calls_that_overlap_gets_the_hash` does. | Keep it, and pay again with a gas limit of 21,000, against the old pattern alone. |
| Known issue 14's expected failure now passes, and rightly: it showed a wrong MTU. | The issue stays open for links that flap, with no test that shows it. `a_single_is_in_time_however_the_link_of_its_ledgers_leader_flaps` passes on its six seeds. | Find a seed of that story that fails and mark it so, or close the issue. |
| `a_ledger_with_slow_reads_or_votes_holds_up_no_other_bundle_and_lands_its_own`, which replaces two tests | Beside votes of 140 ms, the slow ledger's own bundles may take 440 ms in the first 4 s, where 400 was the bound. All else in it is far stricter. | Keep 400 for that case. |
| The simulator's `is_calm` is false with a slow ledger. | A slot that a *healthy* ledger misses, in those seeds without faults that now draw a slow ledger: about a tenth of those with rounds. | Excuse only the slow ledger from `missed_slot`. |

## Not weaker

| check | verdict | why |
| --- | --- | --- |
| Known issue 15's expected failure runs 40 seeds, and not one. | as strict | It claims more, and one late single satisfies it, as before. But it guards nothing, and the new test beside it bounds only the median of seed 0's five phases. If all five are now in time, assert that. |
| The EVM fuzzer's `FailedBefore` | stricter | The same step must have failed for the same reason in format 12, and may never land afterwards. But `single` sends only reverted steps again, and no tally demands *refused for an earlier failure*, so the new rule may hardly be tried. Send failed steps again too, and demand a count. |
| The model's reader, with two stories and two bugs | pointless | It modelled O11, which [was unsound](../reading-busy-keys.md) and is gone from the nodes. The rule that replaces it is still checked in every state as `NoReaderSeesHalf`. The pause is in no model, but no promise rests on it. The design's tables still list the four. |
| builder, `stragglers`: a late read | stricter | The others wait 20 ms where 40 were allowed, and its own 40 where 60 were. To wait for a late read was a rule that is deleted. |
| builder, `rounds`: the order of offer and decision | as strict | It is still exact. The old order was R2, which is deleted. |
| builder, `starvation`: a cut of 5,000 ms, and not 900 | as strict | A read at 900 ms now gets its round, so that ledger was no longer paused. Both assertions stand, and the second fails unless the queue fills. |
| `stories/rounds/steps`: the unanswered read | as strict | The first bundle now has a round of its own, and the second must still be pending. Its comment still speaks of a round that reads again. |
| `stories/rounds/stragglers` | pointless, and replaced | That a check waits for the last decision was deleted with O9. The rule in its place, one check at a time, is asserted. |
| `a_part_of_a_second_read_is_judged_on_the_values_of_that_read` | pointless | No round reads twice. |
| The simulator's `bundle_waits` | stricter | A healthy network's bound is as it was. The further 300 ms apply only beside a slow ledger, which no seed had. |
| The simulator's line and host | as strict | They drop copies and abandoned messages as the real host does. A dead process's messages now vanish from a line, which no older story meets. |
| The expected failures of 701, 718, 820, 834, 836, 842b, 871 and 877 | stricter | They must pass, with the same bounds. |
| Those of 55, 120, 817, 819 and 837 | stricter | The old case must pass, and what is left has a new expected failure. |
| That of 821 | stricter | The sale must be refused, and the last seat be readable. |
| The estimate of a plain payment, `garbled`, `progress`, and the stages of tests | as strict | They follow a new format, field or argument. |
| Scenarios' bounds, `checks`, and the list of deliberate bugs | as strict | None was changed or removed. |

## What was mended

Four of the five. The nodes pass each as they are.

- **The audit** reaches back only to a sending that failed for the same reason or whose outcome is unknown, and in a run of format 11 only for a revert. In a run of format 12 it forbids a landing after every failure that stands. `evm_audit.rs` has a forgery of each.
- **`payAtOnce`** also pays with a gas limit of 21,000, and then accepts only *another call has just landed these same bytes*.
- **The builder's test** has its 400 ms again.
- **The simulator** excuses only the slow ledger from a block in every slot.

Known issue 14 still has no expected failure: the story of the flapping link passed on seeds 1000 to 1179 too. That and the rest are under [checks that are still kind](../open.md#checks-that-are-still-kind).
