# A fourth review of the checks that changed

An independent reader read each change to an existing test, audit, monitor or check from `28c42830` to `18473f61`, those of `116a2bf7`, and the earlier ones that are named here. Nothing was run.

## Kinder

| check | was the old one wrong? | what it would now miss | the smallest way to be as strict |
| --- | --- | --- | --- |
| The audit lets a step back end a slot and a half before the next block's slot (`9d156cc5`). | Yes. It called a true `held` false, by 47 ms. | One or two more links, which were settled when the time first passed those dates, count as open until the step. They excuse a false `held` on their keys. | Rule a link out if a client had seen it settled before the single was sent. |
| `fork_and_doubt`, `decide_again`, `go_on_until_a_lost_single_has_expired` and one scene of `unprotected.py` restart the builders. | Outdated in format 10, where a running builder group prevents their fork. Not in format 9. | Their old case: the ledger is put back, the builders run on, and the gateways are only down. The fix says that an override then gets the singles back. Its own story puts the gateways back too. | Tell that case, and demand a stop and a whole recovery. In `fork_and_doubt`, restart only in format 10. |
| `of_failure` answers twice for `not_found`, and its test now supplies the next nonce (`1384fca8`). | Outdated: the gateway asks in two rounds. | The first version left the nonce unanswered. No case here would notice a landed payment that is told as failed when that answer is lost. | Leave the nonce unanswered and let it time out. Demand the hash if the search finds it, and `OutcomeUnknown` if that is silent too. |
| `a_seller_cannot_accept_an_empty_name` is expected to fail (`942e98fb`). | No. Its fix was undone, since it called an applied bundle invalid. | Nothing unlisted: it is known issue 171. | Refuse the step at its home, after the id is looked up. |
| `doors.py` knocks with the newest wire version, where it took the oldest. | Outdated: nodes speak two. | A stranger or a revoked node that gets in by the older version, at which only rightful callers now knock. | Try every caller at both. |
| `hosts.py` expects a silent gateway to stay listed while a ledger has stopped. | Outdated: that is documented. | In those replacements, a revoked gateway that answers from the old side of a partition. | Split once more after `admin finish`. |
| `steady_time` excuses the block that was open at a boot on slow clocks (`9e2036fb`). | Yes. A seal is dated no earlier than its slot's start, so it shows no offset to take out. | Only a step back to the very start of that block's slot. | None. |
| `the_busy_seconds_…` allows 16,000 bytes in all, and allowed 5 for each transaction that ended in time. | Yes. A starved run failed it. | Under a tenth more, by estimate, since some of the 3,200 are invalid or end late. | Multiply by those that became final at all. |
| A batch's answers may pass the length of a request by one answer. | Outdated: it demanded that the whole batch fail. | That one answer. The number kept is asserted exactly. | None. |

## As strict, or stricter

| verdict | checks |
| --- | --- |
| stricter | `9aa8237c` drops one excuse of the monitor, narrows `disagree_on`, judges each refusal for clocks that disagree, and accepts a new wrapper only where a node lies. A true overload now stops a single's clock after such refusals too, as it does for any other. |
| stricter | `hosts.py` demands that every old node is revoked in the end, and `doors.py` that the older version gets in. Another network's data must be left as it was. A doubted single's receipt must be in doubt. |
| as strict | `bucket.py`, whose store and mirror fail together. The client's long answer, whose 30 s is the default. The mocks of the indexer, of the gateway's looks and of faulty memory. |
| as strict | `unprotected.py` lists the builders as harmed for that whole scene. The gateways already were, so no bundle was timed there. |
| unchanged | `e2e`, whose changes were undone. `116a2bf7` only adds tests. |

Two excuses of `9aa8237c` are still wide. A refusal in a transaction's last two slots is true even if every clock is right, though a single's wait is then still timed. Witnesses count as wrong at any error, however small.

## Races in tests of real processes

- `hosts.py` looks for nodes that were never revoked in a list from before its last `admin finish`. If only that command revokes the gateway, the alarm is false. It should note the places once more after it.
- `the_busy_seconds_…` still sets a fixed bound on marks, which grow with time. At 2 bytes a transaction, it fails if the gateways write for two and a half times as long. A bound for each second would not.

## Afterwards

`a_ledger_on_old_disks_that_a_builder_group_has_stopped_gets_its_singles_back_from_late_gateways` now tells the case that the builders' restarts had dropped. The single comes back, but the override needs consent, since the gateways have restarted. The other remedies were not made.

Another reader found two later changes as strict. `ignore_lost_disks_saved` now also runs with restarted builders, since a running group hid its planted bug. The tests' thief removes the notes that name the network.
