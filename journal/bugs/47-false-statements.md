# Figures and statements in the documents were false

Found by: a review of the documents against the code's history.

**How it showed.** An independent check compared the documents with the history of the code, and ran some of it again. It also found eighteen limits that had been written down after a failing run, in place of a fix.

**Cause.** Figures were written by hand, once, and stayed while the code changed. Later and worse runs went into the journal alone.

**Fix.** Ten scenarios were [run again](../runs/what-the-fixes-cost.md), and every other figure now says that it is from an older build. [One table](../exceptions.md) says what became of each exception to the promises.

| it said | the truth | now |
| --- | --- | --- |
| The README's table gave five waits. | They were from older builds, with the vector code, which is not the default. | It has the default's figures, with the miss. The older ones are named as such. |
| `on-sale` was "met in three runs of three". | [Later runs](../chains.md) had 1,366, 1,283 and 1,291 ms against 1,300. | It missed in six runs of six, before the fixes and after. All are given. |
| `performance.md` has "every figure and every miss". | It lacked those runs. | The claim is gone. |
| The longest single under overload took 1,919 ms. | That was one run. With the default signatures it took 2.3 to 3.3 s. | [2.1 to 2.4 s](37-late-singles-under-overload.md), and called a miss. |
| `failed-seeds.txt` has every seed that has ever failed. | Six that had failed were left out. | [They are in](46-the-simulator-was-kind.md). Those that fail at delays beyond 20 ms are not, and it says so. |
| Scenarios bound the longest healthy single. | `overload`, `bad-disks` and `rough-weather` did not. | `overload` does, and `testing.md` names the other two. |
| With chains, "all passed". | `builder-outage` refused 16,049 bundles, and lacked the bound on that. | It has the bound, and the older runs say that they would miss it. |
| Nothing about `three-regions`. | No run of it had been reported. | One run, which met its bounds. |

The false statements about disks, homes, expiry and admission in `protocol.md`, `operations.md` and `security.md` belong to bugs 5 to 7, 21, 37, 38, 40 and 41. `protocol.md` now says, beside the promises, that the code still falls short of some.

A later check followed the README, the SDK's page and the runbooks of `operations.md` on real processes. It found [one piece of harmful advice](advice-chose-a-history.md),
a wrong exit status for `replace-host`, and no word on how to stop one replica, which several runbooks ask for. `scenarios.md` said that the attack `conflicting_programmes` lands bundles.

**Test.** None. No check compares a figure in a document with a run, so they can go stale again.

**Cost.** None.

**Left.** Capacity, the comparison with PostgreSQL, the soak and everything on many machines were not measured again. The reports of the new runs were not kept; their figures and seeds were.
