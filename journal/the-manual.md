# A short manual, with its fine print in the journal

**The problem.** The README and `docs/` had 48,000 words without the API's page. Each fix had added its exception to the rule that it touched, so one rule had over 500 words,
most of the README was known issues, and one limit was often told in four places.

| option | verdict |
| --- | --- |
| Compress every page, and keep every fact in it | The pages had been written that way, and needed decoding. |
| Delete the exceptions, since the tests have them | It loses reasons and limits that still hold. |
| **State each rule's invariant in the manual, and move its exceptions here, word for word** | Chosen. The manual has under half the words. The price is that nothing keeps [`details/`](details) current. |

The aim was 14,500 words, and it was missed: there are about 23,000. About 7,000 are pages that the plan lacked: actions, configs, scenarios, changes, security, the indexer, and two on EVM ledgers.

**What was untrue, and is mended.**

- That the promises hold under any mix of old disks and wrong clocks. Known issue 2 is such a mix, and now stands beside the promises.
- That gateways hold no state. They keep marks and notes.
- That CI runs 400 seeds. It runs over a thousand.
- That a checkpoint's signature does not cover history. It has since [the hash tree](false-history.md).
- That a network needs more room once `decided_ms` passes 400. A busy network now closes its links at 400 ms, so it always does.

The lint checks every link and anchor with `lychee`, in under a second. Its first run found three dead anchors.
