# What the fixes cost in time

The newest runs are [at the end](#at-format-7), and are worse. First, `bc5612f`, from before the fixes of bugs 1 to 46, against `1bd6431`, which has the first fix of each. One 32-vCPU EPYC ran nothing else, though its host had other tenants.
Signatures were checked by `libsecp256k1`, the default, and each run drew its own seed. Every run is here, and none was repeated.
**None had a violation, lost a transaction or left anything unchecked.**

- `tidewell` met every bound in all six runs, and shows no cost.
- **`on-sale` missed its bundles' p99 of 1,300 ms in all six, on both commits.** One run of each was overloaded, and refused bundles by the hundred thousand.
- The medians of the two commits are 20 ms apart on `on-sale`, which is far less than the runs of one commit differ. So three runs show no cost there, and cannot rule one out.

## The two commits, alternately

Waits are in ms. The runs are in their order. Bold marks the bounds that the two overloaded runs missed.

| `tidewell` | `bc5612f` | `1bd6431` |
| --- | --- | --- |
| bundles' p99 (bound 1,100) | 1,019 / 1,020 / 1,019 | 1,024 / 1,018 / 1,019 |
| longest bundle | 1,040 / 1,052 / 1,040 | 1,046 / 1,037 / 1,038 |
| singles' p99 | 1,001 / 1,000 / 1,000 | 1,002 / 1,000 / 1,000 |
| longest single | 1,039 / 1,022 / 1,017 | 1,021 / 1,018 / 1,019 |
| bundles' acknowledgements, p99 (bound 50) | 39 / 39 / 38 | 40 / 39 / 39 |
| refused | 0 | 0 |
| CPU, µs a transaction | 476 / 452 / 461 | 533 / 457 / 462 |
| ledgers' memory, GB | 12.9 / 12.9 / 12.9 | 12.8 / 13.0 / 13.1 |
| seed | 2734923607 / 2581997047 / 447606426 | 2282831600 / 3516609140 / 919522019 |

| `on-sale` | `bc5612f` | `1bd6431` |
| --- | --- | --- |
| bundles' p99 (bound 1,300) | **2,863** / 1,301 / 1,387 | 1,359 / 1,367 / **3,749** |
| that of the worst 5 s (bound 1,500) | **3,118** / 1,326 / 1,455 | 1,407 / 1,394 / **3,932** |
| longest bundle | 3,335 / 1,391 / 1,525 | 1,470 / 1,468 / 4,313 |
| singles' p99 | 1,172 / 1,040 / 1,044 | 1,038 / 1,039 / 1,110 |
| longest single (bound 2,000) | 1,377 / 1,089 / 1,170 | 1,091 / 1,084 / 1,350 |
| bundles' acknowledgements, p99 | 1,068 / 162 / 207 | 220 / 222 / 2,156 |
| bundles refused (bound 0) | **142,979** / 0 / 0 | 0 / 0 / **292,137** |
| singles refused (bound 0) | **2,136** / 0 / 3 | 0 |
| seats sold, of 600,000 (bound: all) | all | all / all / **551,676** |
| CPU, µs a transaction | 332 / 293 / 303 | 295 / 298 / 316 |
| seconds that the vCPUs waited for the host, over both scenarios | 42 / 6 / 20 | 9 / 11 / 59 |
| seed | 529067820 / 2980729559 / 604498884 | 3943027621 / 1474727885 / 34537900 |

The two overloaded runs are those in which the machine waited longest for its host. That is the likely cause, and was not proved.
The last pair of runs also took 224 s in all, where the others took 159 to 170. That was not traced.

## The other scenarios

One run of each at `1bd6431`, on another machine of the same kind. **Each met all its bounds.** *Healthy* is [as the report defines it](../../docs/reference/scenarios.md#the-report).

| scenario | longest healthy single | longest single | bundles' p99 | longest bundle | singles refused | bundles refused | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hot-seats` | 1,041 | 1,041 | 1,020 | 1,047 | 0 | 0 | 2757922360 |
| `slow-ledger` | 1,032 | 4,027 | 4,273 | 5,055 | 0 | 0 | 487755051 |
| `builder-crash` | 1,017 | 1,017 | 1,026 | 1,255 | 0 | 0 | 1223454647 |
| `builder-outage` | 1,064 | 1,064 | 22,330 | 23,701 | 0 | 0 | 18805976 |
| `bad-disks` | 1,028 | 8,532 | 8,319 | 9,096 | 0 | 0 | 124814430 |
| `rough-weather` | 1,428 | 1,428 | 12,581 | 13,607 | 0 | 3,441 | 2021759281 |
| `federation` | 1,124 | 4,066 | 1,531 | 5,191 | 0 | 0 | 1926620062 |
| `three-regions` | 1,100 | 3,988 | 1,341 | 5,299 | 0 | 0 | 1778820998 |

`overload` has [its own runs](../bugs/37-late-singles-under-overload.md), and misses its bound. Capacity, the soak, the attacks and the other scenarios were not timed here.
What a fix costs in availability, or on disk and on the wire, is in its own file.

## After the later fixes

Since then a leader [waits for its followers' digests](../bugs/a-leader-that-diverges.md) before it answers, and [every answer carries a signed mark](../bugs/05-old-disks.md). The same kind of machine ran
`bc5612f` and `b2978b9` alternately. No run had a violation or lost a transaction, and none was repeated.

| | `bc5612f` | `b2978b9` |
| --- | --- | --- |
| `tidewell`, bundles' p99 (bound 1,100) | 1,017 / **1,260** / 1,018 | 1,025 / 1,025 / 1,023 |
| `tidewell`, CPU, µs a transaction | 463 / 622 / 450 | 518 / 510 / 497 |
| `on-sale`, bundles' p99 (bound 1,300) | **3,707 / 2,421 / 1,340** | **2,146 / 3,636 / 3,496** |
| `on-sale`, bundles refused (bound 0) | **121,234 / 768,213** / 0 | **26,809 / 95,069 / 84,811** |
| `on-sale`, singles refused (bound 0) | **9,096 / 21,484** / 0 | 0 |
| seconds that the vCPUs waited for the host | 49 / 1,028 / 20 | 25 / 26 / 25 |

- `tidewell` pays about 7 ms and a tenth more CPU.
- **`on-sale` has most likely become worse.** The one run of `bc5612f` on a host as quiet refused nothing. Its two others were contended, so the runs do not prove it.
- Each pair of runs of `b2978b9` took about 50 s longer than those of `bc5612f`, though the nodes were ready as soon. Some other runs of both this build and older ones did too. That was not traced.

One run of each other scenario at `f150f90` is in [`docs/internals/testing.md`](older-checks.md#runs-on-real-processes). Their seeds, in that order: 2513694371, 3221894833, 2753222989, 3715695685, 235115037, 4021150054 and 413696999.
**`federation` missed two bounds**: healthy bundles' median was 756 ms, and 533 were refused. It was then run alternately from before and after those two fixes, on a busier host. All six runs missed, so they do not tell what the fixes cost it.

| `federation` | `101e9c2` | `6ca8e89` |
| --- | --- | --- |
| healthy bundles' median | 1,238 / 891 / 776 | 897 / 836 / 847 |
| their p99 | 16,475 / 5,356 / 1,575 | 5,903 / 1,574 / 5,339 |
| healthy bundles refused | 15,857 / 3,715 / 1,226 | 4,244 / 5 / 3,177 |
| healthy singles refused | 35,823 / 1,048 / 0 | 0 |
| seconds that the vCPUs waited for the host | 442 / 284 / 4 | 67 / 72 / 84 |

[A storm of marks](../bugs/a-storm-of-marks.md) was one cause of those refusals.

## After the fixes for overrides and faulty leaders

Every replica now [repeats votes, certificates and failures](../bugs/a-leader-that-diverges.md). The same kind of machine ran `bc5612f` and `0aafaae` alternately.
The mends that the attempts to break those fixes led to came later, and were not timed. No run had a violation or lost a transaction, and none was repeated.

| | `bc5612f` | `0aafaae` |
| --- | --- | --- |
| `tidewell`, bundles' p99 (bound 1,100) | 1,019 / 1,019 / 1,019 | 1,028 / 1,027 / 1,029 |
| `tidewell`, CPU, µs a transaction | 455 / 439 / 447 | 535 / 513 / 528 |
| `on-sale`, bundles' p99 (bound 1,300) | **1,811 / 1,313 / 1,329** | **1,462 / 1,520 / 3,131** |
| `on-sale`, bundles refused (bound 0) | **17,083** / 0 / 0 | 0 / 0 / **91,098** |
| `on-sale`, singles refused (bound 0) | **4,109** / 0 / 0 | 0 |
| seconds that the vCPUs waited for the host | 8 / 2 / 33 | 10 / 5 / 23 |

All the fixes together cost `tidewell` about 9 ms and 18% more CPU. They cost `on-sale` 150 to 200 ms in the runs that refuse nothing.

One run of each other scenario at `0aafaae` is in [`docs/internals/testing.md`](older-checks.md#runs-on-real-processes). Their seeds, in that order: 112501474, 2250392358, 2055864511, 4129611261, 1483114077, 3652274948 and 3393280106.
That host was busy: the vCPUs waited for it for 113 s in the first three, 67 s in the next three, and 325 s in `federation` and `overload`. **Three scenarios missed.**

- `builder-outage` refused 248 bundles. That was not traced.
- `federation` missed five bounds, among them the 2 s for singles (2,950 ms). It had met all in three runs of three on a quiet host, before the fixes for backups, lost parts and faulty leaders.
- `overload` (seed 574671006) had a single of 2,679 ms, and applied 1,239,506 singles where its bound is 1,310,000.

After the mends, two scenarios ran three more times, on a host that was as busy (257, 436 and 246 s of waiting). **All six runs missed one bound each.** None had a violation, or refused a single.
`builder-outage` refused 8,639, 138 and 71 bundles. That was [traced and fixed](../bugs/36-refused-after-an-outage.md#a-new-leaders-first-second) later. `federation` refused nothing, but its healthy bundles' median was 781, 883 and 805 ms, against a bound of 750.

Some runs take about 50 s longer than others. One that was watched spent them waiting for its last outcomes. By reading, the driver asks after a send that had no answer until that has expired.

## At format 7

`bc5612f` and `17f7007` alternately, on the same kind of machine. All six runs met every bound. `on-sale` and `federation` were timed later, below. The fixes of format 8 have not been timed.

| `tidewell` | `bc5612f` | `17f7007` |
| --- | --- | --- |
| bundles' p99 (bound 1,100) | 1,022 / 1,022 / 1,019 | 1,035 / 1,025 / 1,029 |
| CPU, µs a transaction | 510 / 518 / 472 | 606 / 505 / 529 |
| seconds that the vCPUs waited for the host | 2 / 24 / 2 | 34 / 3 / 5 |

That is about 7 ms for all the fixes together. `builder-outage` has [its own runs](../bugs/36-refused-after-an-outage.md#a-new-leaders-first-second).

### `federation` and `on-sale`

`bc5612f` and `09b39de` alternately, on a quiet host: the vCPUs waited for it for 3 to 16 s in each pair of runs. No run had a violation or lost a transaction, and none was repeated.

| | `bc5612f` | `09b39de` |
| --- | --- | --- |
| `federation`, healthy bundles' median (bound 750) | 671 / 658 / 663 | 736 / 735 / **757** |
| `federation`, longest healthy single (bound 2,000) | 1,123 / 1,075 / 1,072 | 1,104 / 1,104 / 1,124 |
| `federation`, CPU, µs a transaction | 508 / 462 / 478 | 574 / 586 / 611 |
| `on-sale`, bundles' p99 (bound 1,300) | **1,363 / 1,312 / 1,330** | **1,521 / 1,429 / 2,559** |
| `on-sale`, bundles refused (bound 0) | 0 | 0 / 0 / **30,219** |
| `on-sale`, singles refused (bound 0) | **1** / 0 / 0 | 0 / 0 / **726** |

The fixes cost `federation` about 75 ms and 22% more CPU, which leaves it at its bound: one run of three missed it. It refused nothing.
They cost `on-sale` 120 to 160 ms in the runs that kept up. One run of three did not keep up, as at `0aafaae`.

## At format 8

`09b39de` and `d53b5750` alternately, with `tidewell.toml`. All six runs met every bound, and refused and lost nothing.

| | `09b39de` | `d53b5750` |
| --- | --- | --- |
| bundles' p99 (bound 1,100) | 1,029 / 1,038 / 1,024 | 1,048 / 1,037 / 1,027 |
| singles' p99 | 1,002 / 1,005 / 1,001 | 1,008 / 1,004 / 1,002 |
| CPU, µs a transaction | 538 / 604 / 476 | 624 / 604 / 511 |

The differences are within the spread of the runs. No other scenario was timed against the older build.

## The commands

In a checkout of each commit, and then in each in turn, three times:

    cargo build --release -p superbuilder
    for name in tidewell on-sale; do
        target/release/superbuilder run scenarios/$name.toml --report $name.json; bench/summarise $name.json
    done

The other scenarios run in the same way. `--set seed=N` repeats a run's traffic.
