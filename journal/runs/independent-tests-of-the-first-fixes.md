# Independent tests of the first fixes to 0.4.0

Three tests read the changes, and tried them on real processes for about 20 minutes each, with development builds. None lost confirmed data or split a bundle.

| fixes | what held | found |
| --- | --- | --- |
| Backups, restores, leaving, owners and the index | Evictions, also killed. Second restores, ledgers that come back, concurrent backups, and an index through the upgrade and back. | Four bugs in owners' commands and backups, 881 to 884. |
| 801, 811 to 816 and 818 | Four runs under faults: in format 12, with both releases, and through the switch. | [Later lenders kept a borrower waiting](../bugs/816-funds-that-a-saved-transaction-brings.md), and [three cases of filters](../bugs/812-filters-lost-logs.md). |
| 831 to 833 and 835 | 6,607 transactions under random faults, disks that were put back beside a witness, restores and overrides. | [A forgotten bundle can fail](../bugs/832-a-down-ledger-and-a-pause.md), and [two crashes in a row need the operator](../bugs/833-a-restart-beside-a-dead-host.md). |

**Nobody but its author has tried** the fixes of 834, 843, 855, 857 to 860, 873, 875 and 876, or the mends of the finds above. For 807, 817 and 841 only the first cases were run again.

## The checks that changed

They also read each change to an existing test. No test of a loss, a split or a denial changed. All are as strict, or follow a changed rule, but for these.

| check | verdict | since |
| --- | --- | --- |
| `vetoed`, in the audit and the independent check | Both excuse the new vetoes of refunds, and neither demands them. | Both demand them. |
| The gateway's "no outcome overtakes it" | It no longer has an outcome whose archived mark covers the held answer. | A new test has one. |
| The e2e tests of filters | They had lost a forgotten cursor, and a poll that is refused for room. | The first is back. |
| Three of the gateway's tests of raw sends | They allowed any number of questions for used nonces. | One now counts them. |
| The builder's "a later lender" | It missed the find above. | It has a new test beside it. |
| A single from before a stricter rule | Its resend no longer crosses a switch of format. | It does again. |
| The simulator's `awaits_an_ill_ledger` | It still excuses waits that the fix of 832 may have ended. | Only while the leader says that bundles wait. |

After those readings, `a_chain_outlasts_a_ledger_that_is_silent_for_one_slot_or_for_many` took the place of a test that demanded bug 816. It was changed by someone who had not written that fix.
The test of pairs of commands now follows the advice of 883, and ships a newer network file with a new replica. [A second reader](the-weakened-checks.md#second-readings) found it as strict.
