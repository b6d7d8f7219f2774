# Runs of the simulator and of scenarios, before archives

These records stood in the page on testing. Each is of the build that it names.

## Against a plain sequencer

`inclusion-only` is a plain shared sequencer: it includes every bundle, with no simulation and no votes. One run of each on real processes, on an older build, with
`hot-seats.toml`'s full traffic on 1.2 million accounts and 50,000 users:

| | bundles sent | half applied | `cup-final`: sold, paid for | `opera`: sold, paid for |
| --- | --- | --- | --- | --- |
| superbuilder | 91,440 | **0** | 7,000, 7,000 | 400, 400 |
| inclusion only | 91,801 | **20,381** | 7,000, 17,247 | 400, 10,526 |

    SUPERBUILDER_BUG=inclusion-only target/sabotage/superbuilder run scenarios/hot-seats.toml \
        --set network.accounts=1200000 --set network.users=50000

A second pair of runs made 20,630 and 0: [`journal/inclusion-or-execution.md`](../inclusion-or-execution.md).

## Seeds

Seeds that are still late at delays of 50 ms or more are not among them; [stories that are expected to fail](../bugs/39-failure-detectors.md) stand for those.

A seed stops telling its story whenever the simulator changes, so a bug is kept by a test that sets the story up. Each of these fails without its fix.
`failed-seeds.txt` has their full names, and [the journal](../stories-and-stalls.md) what they print then.

| the bug | seeds | where its test is | the test |
| --- | --- | --- | --- |
| Retries for a lost group cost a client its singles for a healthy ledger | 70012007, 70012799 | `verify/sim/tests/stories/lost_groups.rs` | `retries_for_a_lost_group_cost_a_client_…` |
| A replica that its group had forgotten waited in silence | 70000191, 70003837, 70007347 | `infra/replica/tests/group/loss.rs` | `a_replica_whose_admission_was_lost_unnoticed_asks_…` |
| A step of the clocks in a group's first second closed future expiries | 70013487 | `verify/sim/tests/stories/founding.rs` | `a_step_of_the_clocks_before_the_first_…` |
| Reading a replica's status after a stall made it panic | | `verify/sim/tests/stories/stalls.rs` | `a_replicas_status_can_be_read_after_a_…` |
| A leader's time fell by a millisecond | | the same | `a_leaders_time_never_falls_while_all_clocks_…` |
| A deposed leader said that it led the next term | 3, 23, 30, 39, 139, 171 | the same | `a_deposed_leader_never_says_that_it_leads_…` |
| A stall at a replica's start put its clock behind | 200000025 | the same | `a_replica_that_stalls_as_it_starts_has_…` |
| The check misdated a hold that began after the time went back | 2139 | `verify/audit/tests/check/false_alarms.rs` | `a_hold_that_began_after_the_time_went_…` |
| The check misdated a hold that began before, and ended after | 70002319 | the same | `a_hold_that_outlasted_a_step_back_long_…` |
| The check did not excuse a liar's missing part beside a pruned one | 80001431 | the same | `a_bundle_may_lack_a_liars_part_and_…` |
| The liar could not void a link after an instalment | 2159, 5263 | `verify/sim/src/liar/scripts.rs` | `a_liar_that_relents_repeats_what_its_instalment_…` |
| The liar could not void a link after it had called its own replicas retired | 951800103 | `verify/sim/src/liar/mod.rs` | `a_liar_that_relents_takes_back_that_its_own_…` |
| The fetch of blocks waited for a lying gateway, and fell behind the pruning | 951500264 | `verify/sim/src/clients/chains.rs` | `blocks_are_fetched_no_slower_for_a_lying_…` |
| A full block passed for one with room | 950900175 | `verify/sim/src/clients/sends.rs` | `a_single_that_was_on_its_way_at_a_cut_…` |
| A lying gateway mended a bad signature | 90001438 | `verify/sim/src/clients/workload/mod.rs` | `a_liar_that_flips_one_bit_cannot_mend_…` |

These long runs, and those in the next four paragraphs, are from older builds, whose simulator [excused more](../bugs/46-the-simulator-was-kind.md).

| commit | seeds | simulated hours | singles held to 2 s | longest | failed |
| --- | --- | --- | --- | --- | --- |
| cc85da7 | 60,000 from 50,000,000 | 461 | 6.1 million | 1,695 ms | one: 50009313 |
| cc85da7 | 12,000 more with `--hang-ups` | 92 | 1.2 million | 1,603 ms | none |
| cc85da7 | 8,000 more with the hunt of [`journal/failover.md`](../failover.md) | 62 | 0.8 million | 1,783 ms | none |
| 4f194fa | 10,000 from 60,000,000 | 76.7 | 1.0 million | 1,542 ms | none |
| 7c5f5a1, with liars and disasters | 10,150 from 110,000,000 | 87.0 | 1.1 million | 1,644 ms | none |

With chains and the tightened checks, 10,000 seeds from 420,000,000 passed, after 8 of the 20,000 before them had [failed](../tighter-checks.md). So did 1,000 with `--wrong-clocks` and 2,000 with
`--faults veto,cut,kill,crash-at-point`. Of 2,500 with five changes each, two were late, and they now pass.

On the way to 7c5f5a1, 11 of 50,000 other seeds failed. [Their causes](a-hostile-look.md#what-the-fixes-broke) are recorded. Checks that excused too much have since been [tightened](../tighter-checks.md).

In 50009313 a bundle waited 5.8 s for a ledger whose time was off, and [that did not say so](../bugs/bugs-found.md). The seed passes
because its clocks really were wrong, so that rule 8 excuses the wait, which is as long as before.

**Where the 2 s end.** Seeds draw delays of up to 20 ms each way. With `--delay-ms 50`, 8 seeds of 400 had a single past 2 s, and with 100, 125 of 400.
They broke nothing else. The longest seen at 20 ms was 1,870 ms, and two leaders of five that each turn slow and then die could by reasoning pass the bound.

## Runs on real processes

    superbuilder run scenarios/NAME.toml --report NAME.json && bench/summarise NAME.json

**Every run on this page is from an older build.** Four scenarios have [later runs](what-the-fixes-cost.md#at-format-7) than those below, three of each. `tidewell` and `builder-outage` met their bounds, `federation` missed one once, and `on-sale` missed every time.

The latest of all of them together, at `0aafaae`: one run of each at full size, alone on an EPYC whose host was busy, with `libsecp256k1`. None had a violation or lost anything. **`builder-outage` missed one bound, and `federation` five.**
`tidewell` met its bounds in three runs of three, and **`on-sale` missed in all three**. **`overload` missed too.** [performance.md](../../docs/performance.md) has the present figures.

| scenario | longest healthy single, ms | longest bundle, ms | singles refused | bundles refused |
| --- | --- | --- | --- | --- |
| `hot-seats` | 1,048 | 1,083 | 0 | 0 |
| `slow-ledger` | 1,023 | 5,081 | 0 | 0 |
| `builder-crash` | 1,032 | 1,292 | 0 | 0 |
| `builder-outage` | 1,044 | 23,170 | 0 | **248** |
| `bad-disks` | 1,030 | 9,119 | 2,987, none on a healthy ledger | 0 |
| `rough-weather` | 1,433 | 13,633 | 0 | 3,487 |
| `federation` | **2,950** | 6,713 | **40,618** | **23,890** |

[The journal](what-the-fixes-cost.md) has their seeds. **All the runs below are from still older builds**, and were judged by the bounds of their day.
`builder-outage` then had none on refused bundles, so a run of it that refused any would fail now.

### Before the hostile look

In this series, at full size, every run met all its bounds, with no violation and nothing lost or unchecked. None was repeated to get there. [An earlier series](#earlier-runs) had misses.
On the Xeon, with the vector code, four networks shared the machine and its disk. The EPYC, with `libsecp256k1`, ran one at a time, at d2e2802, one small change to the builder earlier.

| scenario | on | longest healthy single, ms | longest bundle, ms | refused |
| --- | --- | --- | --- | --- |
| `slow-ledger` | Xeon, 4f194fa | 1,125 / 1,079 / 1,072 | 5,085 / 5,184 / 5,413 | 0 |
| | EPYC | 1,020 / 1,020 / 1,018 | 5,062 / 5,073 / 5,062 | 0 / 0 / 1 |
| `builder-crash` | Xeon, 4f194fa | 1,099 / 1,086 / 1,131 | 2,165 / 2,128 / 1,493 | 0 |
| | EPYC | 1,020 / 1,019 / 1,030 | 1,389 / 1,249 / 2,028 | 0 |
| `builder-outage` | Xeon, 4f194fa | 1,053 / 1,019 / 1,024 | 24,045 / 23,131 / 23,141 | 0 |
| | EPYC | 1,022 / 1,021 / 1,016 | 23,122 / 23,287 / 24,074 | 0 |
| `bad-disks` | Xeon, 4f194fa | 1,189 / 1,138 / 1,209 | 9,141 / 9,234 / 9,164 | 0 / 2,035 / 451 |
| | EPYC | 1,018 / 1,115 / 1,022 | 9,096 / 9,115 / 9,083 | 0 |
| `rough-weather` | Xeon, 4f194fa | 1,380 / 1,371 / 1,447 | 15,072 / 15,195 / 14,501 | 3,396 / 3,381 / 4,554 |
| | EPYC | 1,443 / 1,350 / 1,415 | 14,588 / 14,484 / 15,415 | 3,466 / 3,334 / 3,325 |
| `soak`, 30 minutes | Xeon, 4f194fa | 1,224 | 7,254 | 0 |

The soak had 471 faults and 14,450,532 transactions checked. Its memory grew by 3.6% from the second quarter to the last, and its longest Raft log was 37 MB.
`tidewell`, `hot-seats`, `cut-off-leaders` and `builder-skew` met their bounds on both machines too.

Those runs used a driver that backed off further between attempts, and so was a gentler load. That was undone at 6d4d415, and the five ran again on the Xeon,
four networks at a time. All met their bounds. The soak and the other scenarios were not repeated.

| scenario | longest healthy single, ms | longest bundle, ms | refused |
| --- | --- | --- | --- |
| `slow-ledger` | 1,036 / 1,098 / 1,056 | 5,081 / 5,110 / 5,077 | 0 |
| `builder-crash` | 1,166 / 1,046 / 1,043 | 2,065 / 1,944 / 1,392 | 0 |
| `builder-outage` | 1,080 / 1,076 / 1,145 | 24,016 / 25,067 / 23,929 | 71 / 0 / 0 |
| `bad-disks` | 1,130 / 1,097 / 1,102 | 9,099 / 9,116 / 9,105 | 175 / 0 / 8 |
| `rough-weather` | 1,376 / 1,428 / 1,448 | 15,911 / 15,569 / 14,227 | 4,399 / 4,483 / 3,298 |

### With chains

One run of each at full size on a Xeon, with `libsecp256k1`. None had a violation. All passed, but `builder-outage` only for lack of that bound ([reports](reports/chains)).

| scenario | commit | longest healthy single, ms | longest bundle, ms | singles refused | bundles refused |
| --- | --- | --- | --- | --- | --- |
| `attacks` | 9ea80da | 1,085 | 1,270 | 0 | 0 |
| `more-attacks` | d28470c | 1,092 | 1,124 | 0 | 0 |
| `slow-ledger` | d28470c | 1,032 | 5,097 | 0 | 0 |
| `builder-crash` | d28470c | 1,029 | 1,279 | 0 | 0 |
| `builder-outage` | d28470c | 1,041 | 23,067 | 0 | 16,049 |
| `builder-skew` | d28470c | 1,023 | 1,091 | 0 | 0 |
| `bad-disks` | d28470c | 1,034 | 9,165 | 297 | 0 |
| `rough-weather` | d28470c | 1,366 | 13,538 | 0 | 3,417 |
| `cut-off-leaders` | d28470c | 1,193 | 2,034 | 0 | 0 |
| `failover-at-peak` | d28470c | 1,193 | 5,477 | 0 | 0 |

At d28470c, as at 8c0f706, `attacks` could not start: its four large blocks took longer to prepare than the 30 s for which a client tries. It now tries for 60 s.

### After the hostile look

At full size on the EPYC, with `libsecp256k1`. No run had a violation. [`journal/runs/reports/hostile`](reports/hostile) has the reports of these.

| scenario | commit | verdict | longest healthy single, ms | longest bundle, ms | singles refused | bundles refused |
| --- | --- | --- | --- | --- | --- | --- |
| `attacks` | 8a48f8a | passed | 1,128 | 1,360 | 0 | 0 |
| `more-attacks` | 8a48f8a | passed | 1,074 | 1,299 | 0 | 0 |
| `builder-outage` | 8a48f8a | passed | 1,171 | 23,180 | 0 | 15,993 |
| `slow-ledger` | 84bbd03 | **failed** | 1,439 | 5,595 | 2,676 | 0 |
| `builder-outage` | 84bbd03 | **failed** | 1,821 | 26,580 | 7,253 | 19,846 |
| `rough-weather` | 84bbd03 | **failed** | 1,530 | 15,158 | 13 | 5,124 |
| `more-attacks` | 44dba1f | **failed** | 1,036 | 1,108 | 0 | 0 |
| `slow-ledger` | 44dba1f | passed | 1,019 | 5,058 | 0 | 0 |
| `builder-crash` | 44dba1f | passed | 1,022 | 1,282 | 0 | 0 |
| `builder-outage` | 44dba1f | passed | 1,041 | 23,453 | 0 | 5,269 |
| `bad-disks` | 44dba1f | passed | 1,021 | 9,117 | 0 | 0 |
| `rough-weather` | 44dba1f | passed | 1,413 | 15,165 | 0 | 3,466 |

The runs of 44dba1f had the machine to themselves. Those of 84bbd03 ran three at a time, while its host took away about a third of the processor time. Three of those six failed: two missed bounds,
and in `rough-weather` a builder replica panicked, which 44dba1f mends. A run of `attacks` beside a build had about 3,200 refusals, and was stopped.
[What is known of the two that missed bounds](starved-machines.md) left the singles that `builder-outage` refused unexplained at the time.
`more-attacks` floods subscriptions from 64 addresses as well, and failed because 97 of the driver's requests for receipts did. Subscribers now [share their reads](../shared-reads.md), and no receipt has failed since.
`builder-outage` now allows no refused bundle; the runs above are from before [that was fixed](../bugs/36-refused-after-an-outage.md).

### Earlier runs

Every run of this series is listed, each at the size in its file and from a fresh seed. **None broke a promise that the check judges, lost anything or left anything unchecked**; those in bold
missed a bound on time. The 32-core machine was busy with other work, and up to four of these networks shared it and its one disk.
[`journal/runs/reports/faults`](reports/faults) has trimmed reports of the soaks and of the misses.

| scenario | commit | bounds, run by run | mean load average | longest healthy single, ms | longest bundle, ms |
| --- | --- | --- | --- | --- | --- |
| `slow-ledger` | e5e1813 | met | 38 | 1,066 | 5,115 |
| `slow-ledger` | 7fc417a | **missed** / met / met | 94 / 59 / 70 | 1,370 / 1,086 / 1,073 | 5,100 / 5,184 / 5,164 |
| `slow-ledger` | 1652fa4 | met / met / met | 35 / 54 / 59 | 1,052 / 1,100 / 1,112 | 5,045 / 5,141 / 5,069 |
| `builder-crash` | e5e1813 | met | 31 | 1,088 | 2,074 |
| `builder-crash` | 7fc417a | met / met / **missed** | 145 / 76 / 61 | 1,082 / 1,284 / 2,166 | 2,347 / 2,096 / 5,288 |
| `builder-crash` | 1652fa4 | met / met / met | 36 / 58 / 49 | 1,078 / 1,107 / 1,023 | 2,051 / 2,079 / 2,031 |
| `builder-outage` | e5e1813 | met | 44 | 1,058 | 24,032 |
| `builder-outage` | 7fc417a | met / met / met | 75 / 134 / 156 | 1,086 / 1,285 / 1,079 | 23,270 / 24,480 / 23,315 |
| `bad-disks` | e5e1813 | met | 63 | 1,067 | 9,517 |
| `bad-disks` | 7fc417a | met / met / met | 133 / 110 / 113 | 1,062 / 1,088 / 1,296 | 9,218 / 9,099 / 10,235 |
| `rough-weather` | e5e1813 | met | 50 | 1,439 | 14,831 |
| `rough-weather` | 7fc417a | met / met / met | 126 / 149 / 108 | 1,361 / 1,402 / 1,453 | 14,857 / 15,218 / 14,520 |
| `hot-seats` | 7fc417a | met | 75 | 1,056 | 1,062 |

At de2f4c7 the five fault scenarios ran once more each, up to three at a time, and all met their bounds.

At 7fc417a, `slow-ledger` had a healthy bundle of 2,035 ms against 2,000. `builder-crash` had a single of 2,166 ms against 2,000, a bundle of 5,288 ms against 2,400 and a
gap of 1,655 ms against 1,500, and fsyncs of over a second. Both came while another network was writing its genesis to the same disk, which
[held up every log on it](../bugs/bugs-found.md). The runs marked 1652fa4 are of 21df0b5 with that commit's fix.

`soak.toml` is 30 minutes at 8,000 tx/s on 50 million accounts, with 471 faults:

| commit | files on | mean load average | transactions checked | longest healthy single | memory, last quarter over second | longest Raft log | bounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cac08b2 | tmpfs | 80 | 14,453,727 | 2,400 ms | +3.3% | 34 MB | **missed** |
| e5e1813 | ext4 | 71 | 14,453,203 | 1,883 ms | +3.8% | 34 MB | met |

The two overlapped. In the first, 57 singles of one second on one ledger took over 2 s from being sent. No fault was on it; two more networks had been started three seconds before, at
a load average of 130. That is the likely cause, not a proven one, and nothing was changed for it. Memory rises with the state: the traffic adds about 2,300 keys a second.
The ledgers' peak, 13.4 GB, is 89 bytes an account a replica.

Seconds from a replica's start until it was in good standing and had caught up, over both soaks and the runs at 7fc417a:

| after | replicas | longest | target |
| --- | --- | --- | --- |
| a kill or a crash, also of every group at once | 428 | 5.5 | 10 |
| damaged files | 37 | 4.7 | 10 |
| an old disk | 40 | 7.3, of which 7 waiting for a peer that was cut off | 10 |
| an empty disk | 54 | 5.3 | 30 |
