# An independent check of leaving, and of ledgers of other parties

Someone who wrote neither followed [the](../../docs/operating/change.md#a-ledger-leaves) [manual](../../docs/operating/owners.md) by hand, on a release build of 4f0bff8e.
An operator had three hosts, and three owners had a folder and three hosts each: a ticketing ledger, a payments ledger with opening balances, and an EVM ledger.
All were real processes on one machine, with rounds and early singles, under about 40 transactions a second. Told outcomes were read again after the disasters, and compared with takings and seats sold.

## What held

No bundle was split, and no told outcome changed, except after a restore's cut.

- An owner joined, replaced a dead replica, changed its key with a replica down, and recovered from the loss of all its disks under load. Two more joined after the operator had changed its authority.
- A ledger left with a host down, and the command killed at ten different times. Another left while a partner was frozen, with a power cut between its closing and its leaving. An owner left under load.
- After a restore, one owner consented although its key had changed since the backup, and one was made to leave. The old replicas still ran, and joined nothing.
- Stale and altered charters, another owner's share of a restore, a file from before a restore, and too short a retention were refused. So were all the new commands in format 10, whose folder 0.3.0 then still used.
- The operator's folders, hosts and backups had no secret of the two owners that were searched for, as text or as bytes, nor the first owner's any of the operator's.

## What it found

| fault | now |
| --- | --- |
| A charter of any length was accepted. With 18 MB of keys in one, no node could be sent the network file, and a charter never goes back. The operator could then change nothing, and not even make that owner leave. | A charter has at most 32 KiB. |
| An owner that had asked to leave could not consent to a restore. Its charter repeated that wish, which is refused for a ledger with no replicas. | The consent drops the wish. |
| An index stops on all ledgers if it lacks an owner's opening balances, and the manual never had the owner send them. | It does now. An owner that keeps them back still stops every index, until it is made to leave. |
| `owner status` advises `admin` commands, which an owner cannot run. | The manual says what to run. The messages are as they were. |

## The changed checks

They hide no split or loss, since the audit still replays the leaver's whole chain. Two are looser than they need be.
The audit accepts 1015 at any time in a run that ends with the ledger closed, so it would miss one that came before the closing.
The simulator does not record reads of a closed ledger once that is idle, so no seed checks what `--only-close` is for. In the runs above, a closed ledger's balances were right.

## What did not run

High rates, several builder groups, a history store, the restore of a backup from before an owner had left, a replica that lies, and receipts.
