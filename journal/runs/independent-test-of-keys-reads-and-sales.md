# An independent test of changed keys, reads under rounds and signed sales

The tester had written none of these, and followed the manual. Development builds of 0.4.0 ran as real processes on three cores, with rounds of 40 ms and 10 to 30 transactions a second.
No bundle was lost or split, no answer was wrong, and no operator was locked out. [The independent check](../../checks/independent/README.md) has the storms.

## What was found

| finding | what came of it |
| --- | --- |
| After `change-key GROUP --only-announce`, a replica was replaced as if stolen, and `change-key GROUP` was run, as the manual said. That went on with the announced key, whose secret the old replica had. `status` was content. | The command now warns, and the manual says to run it twice. It cannot know whether there was a theft. |
| Each change of keys added a line `revision` to the network file, and a charter's came before the network's own. An edit by hand that raised it was refused, with "a key that was retired may have sealed it". | Those fields are now `announcedIn` and `announced_in`. |
| The guide's signed sale let each buyer use a voucher once. | See [signed sales](../signed-sales.md). |
| A replica that has missed a change counts as down until `admin finish`. When a second host failed before that, the groups stopped, and `finish` alone did not start them. A gateway that has missed one gives out the old keys. | `status` had named both. The manual now says so. |
| A backup that spans a change of the authority fails. | The manual says so. Each next one succeeded. |
| The last step of a change of the authority made two Ethereum transactions, of 705 that were timed, end as *outcome unknown*. Nodes open their connections again then. | It stays so. |
| An operator's folder from before a change is refused, but for the wrong cause: "no ready majority", or from `restore`, "no archive has a log". | It is open. |

## Changes of keys

Where a story ran under load, the ledgers' balances were then compared, and `superbuilder verify` judged the first, the last and a sample of the receipts and place proofs.

- **With a history store and a host down:** five changes in a row, the authority with `--without`, an added ledger and its key, a replaced replica and archive, and overrides of a ledger and the builder from empty disks. Then backups from after and from before all that were restored, and the keys changed again.
- **Twelve backups were paused across a whole change.** The eight across a group's key succeeded, and four of those were restored. So were backups from after a killed command, at three steps.
- **An archive that had missed four changes** was restored from, after the old keys' bounds had passed. The first new block had the newest key.
- **Between a key's use and the old one's retirement,** another ledger, the builder group, the group itself and all archives were frozen in turn. The first two did not hold up the change. With the others it waited, and `finish` ended it.
- **In the middle of a change,** a group lost every disk and was overridden, at three different steps. A builder group was added in one, and the authority changed in another.
- **An indexer** stopped at the first block under a new key, said why, and caught up once it had the new file.
- **EVM ledgers** had ten changes under the load of `evm.py`, with old history and an emptied builder replica. No safety promise was broken.
- **`killed_commands.py`** now draws `change-key`, and verifies receipts. In 25 rounds that favoured it, 10 such commands were killed at system calls. All 3,980 bundles were applied on both ledgers.
- **An old copy of the operator's folder** could not finish, change a key, restart a node or take a backup. Nobody forged a vote or a mark with an old group key: the simulator's stories have those.

## Reads under rounds

For 76 s, leaders of built-in ledgers, EVM ledgers and the builder group were killed, frozen or replaced 15 times, half of them near a slot's end. Each of 680 outcomes was followed at once by reads, through either gateway and with no retries.
They asked for tickets, balances, `eth_call` at `latest` and `finalized`, heads, parts, statuses, blocks, certificates, receipts and place proofs. All 2,736 calls were answered, and showed the outcome.
Subscriptions to Ethereum's heads and logs and to a ledger's blocks had no gap and no repeat.

`verify` refused all 37 altered place proofs. The SDK refused 33. The other four were true proofs with a further field outside the bundle, which it ignores, as it does in receipts.

`e2e/page.test.mjs` is as strict as before rounds: it checks the same stages in their new order. But nothing checked the order without rounds any more, so that has a test again. The fork check of `eth_subscribe` has one too.

## Signed sales

Some 40 bundles through the SDK and the command covered each reason in the reference, wrong and missing fields, races for one seat, vouchers and a refund. The indexer's takings agreed with them.
