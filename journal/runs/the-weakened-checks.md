# The weakened checks, and what became of them

A review of the history up to 0.4.0 found 24 checks that had been loosened, narrowed or deleted, several after a failing run. Restoring them found two bugs: [722](../bugs/722-a-new-leader-cut-too-soon.md), which is fixed, and [950](../bugs/950-a-backlog-fills-a-thin-line-without-rounds.md), which is open.

## The 24

| | what had been weakened | state | now |
| --- | --- | --- | --- |
| 1 | A single that a lie overtakes has 2 s from its expiry. | partly | One story enforces that bound, and an expected failure shows the promised one. The product is unchanged: known issue 18. |
| 2 | `sb_getSeat` could show the next block's time. | restored | It had been, with the fix of 818. |
| 3 | Once-failed seeds ran without rounds. | restored | Each also runs with rounds of 40 ms. The 60 with options passed at once. |
| 4 | Stories of clocks and disks turn early singles off. | replaced | They need a pending single, and stay. `rounds/struck_singles.rs` strikes an early one with wrong clocks, a disputed expiry, an outage, and lost and old disks. The model check still has no early singles. |
| 5 | Some tests ran only without rounds. | partly | `lost_decisions`, `instalments` and `gathering` run both ways. Held bundles, hidden blocks and the EVM crowd have twins with rounds, as the false base had. Those of `load`, `failover` and `sites` assert a whole link's deadlines, and stay. So does the light sender: with rounds, a burst of 40,000 landed in the same tick as it. |
| 6 | Most stories ran only with rounds. | partly | The other 665 were told once without. 656 passed, seven assume rounds, one had a bound for rounds, and one showed 950. CI now repeats 31 files, and not 16. |
| 7 | Four bounds were raised for rounds. | left | Each records a cost of rounds, and holds as before without them. |
| 8 | No test had a ledger late for 3 to 11 slots. | restored | A chain outlasts each of 2 to 12, both ways. |
| 9 | The tests of batches were deleted. | obsolete | The upgrade now begins at 0.4.0, whose builder makes none. |
| 10, 11 | Known issues 89 and 120 had no full expected failure. | restored | They had been, with their fixes. |
| 12 | The split test asserted only the alarm. | restored | It had been, with the fix of 717. |
| 13 | The audit's pace had 96 ms more. | restored | That is gone, and the staircase runs four seeds. |
| 14 | Waits in rounds are tight only while nothing is amiss. | left | Seeds keep 3 s under faults. Stories hold healthy bundles to 600 ms at each step of a round. |
| 15 | `in_doubt` is excused for most of a storm. | left | |
| 16 | No bundle was timed in format 10 after a pause of archives. | obsolete | No node runs that format. The excuse that is left now needs the leader to say that bundles wait. |
| 17 | One round relaxes the audit of a whole run. | left | It needs each block to say whether it took rounds. |
| 18 | The independent check sets aside a given-up time, and `releases` judges no waits. | left | A second reading found that an id which is first told in that time is still checked by `what_was_given_up_is_not_denied`. |
| 19 | The refusal 1015 was accepted at any time. | partly | The simulator tells the audit when a closing began. Reads of a spent ledger are still dropped. |
| 20 | No node runs in format 9. | left | Specimens replay it. |
| 21 | `drive` allowed format 10's answers. | restored | It allows those of 11 and 12. |
| 22 | `bench/shop.mjs` sent 3 heavy bundles at once, and not 100. | partly | [The refusal for 30 s](../bugs/a-heavy-bundle-was-refused-for-30-s.md) is fixed. It sends the 8 that showed that, and passed once. |
| 23 | A shallow clone leaves the upgrade check out. | left | The run's last line says so. |
| 24 | A step of the clocks between a cut and its end became a freeze. | replaced | A new test has the step. It restarts the replica, since a running one takes a step only after 20 s. |

## False alarms

| check | its error | now |
| --- | --- | --- |
| The copy of `eth_` blocks | It believed a deposed leader, and copied nothing without a leader. | It drops a block only by the newest term's leader. |
| The audit | It dated a raw transaction by its wallet's resend. | It takes the first sending by anyone. |
| The simulator's audit | It ran on chains whose fetching had timed out, and so named *saved* and *never half*. | The fetch goes on while it advances, and has no line. |
| The simulator's operator | Its commands were dropped if the leader was in a stall, which one always was. | They wait behind short stalls. |
| The wait of singles | It timed a ledger that an override had fenced, while that waited for consent. | **Looser:** not while a replica carries an override out. |
| The wait of bundles | It timed those that rule 8 refuses. | **Looser:** they are excused as singles are, and an expected failure shows it. |
| The wait in rounds | Stalls had 100 ms, however many `--stall-one-in` asked for. One bundle took 480 ms of 468. | **Looser** only beyond the rates that seeds draw. |
| The EVM fuzzer | It wanted all of the revert data. | It wants the first 256 bytes. It also sends failed steps again. |
| `no_part_lands_late` | Parts had to run in the order of their blocks. | **Looser:** only a part that was final before the other was sent. |
| `evm.py` | The answer 2001 to a repeat was a late single. | It counts as landed, if it has the hash and the receipt exists. |
| `releases` | A receipt's seal had to outlast a restore that kept its outcome. | One that was sealed in the time given up need only be genuine. One record had 17 such alarms, and now has none. |

The first two were found in five seeds of 0.4.0, and proved there. Newer code redraws those seeds.

## Seeds

2,075 fresh seeds, in all modes of `scripts/sweep`, had five failures. All were false alarms of the table above, and all five pass on the same nodes once those are mended.

One seed in ten now has a line of 20 or 100 Mbit/s, and one in 17 has slots of 1.5 to 3 s. 40 seeds passed with each of 20 Mbit/s, 1.5 s and 3 s. So did 270 more with the stricter checks, 120 of them with faults on the archives.

Seed 3227916487 needs 430 and 455 bytes a ms on average, in the two directions, and passes on a wide line. So a line of 500 is an overload. With whole chains its audit finds nothing, and it only fails to come to rest. The four other seeds that were late on that line were not recorded.

## Second readings

| change | verdict |
| --- | --- |
| `history_that_no_replica_has_any_more_is_not_called_well` removes stream 12. | Right: that is the first of the headers, and 16 of the own sections. |
| The simulator's seals | As strict. A gateway takes only files that the operator gave out. Replicas and archives still take any. |
| The longer queue in `a_singles_refusal_does_not_wait_…` | As strict. Its last assertion fails unless the bundle is still queued. |
| The test of pairs follows an owner's advice, and ships the newest file. | As strict. It has the same deadline, and must come to the same end. The file is shipped only to a host whose own lacks the new replica. |
