# A review of the fixes together

Found by: an independent review of all the fixes, by reading.

Each fix had been attacked alone. An independent review then read all changes to the nodes' and clients' code since `bc5612f`, for the places where two fixes meet,
or where one allows what was refused before.

## What it found

| what | where two things met | what came of it |
| --- | --- | --- |
| An override of a builder group with two histories split bundles | The inquiry went by link numbers, which such a group has used twice. | [Fixed](../bugs/override-of-two-histories.md). |
| Old disks of a builder group decide an open link a second time | A new leader offers the link again, and the ledgers no longer have their votes. | [A known issue](../bugs/override-of-two-histories.md), with an expected failure. |
| A builder group and a ledger that lie together could crash any gateway | The receipt of a lost link takes the bundle from a ledger, and one with no steps has no first ledger. | Fixed: such a body is refused, at no cost. `a_builder_and_a_ledger_cannot_stop_a_gateway_with_a_bundle_that_has_no_steps` panics without that, as a second reader confirmed. |
| The test of every fate had lost a check | Its judge of `held` had begun to use the code under test. | [Mended](../bugs/20-false-held.md). |

## Where it found nothing

All this was by reading, with no new test.

- The inquiry with `never`, cancelling, a resend, expiry, screening, a second override, links that are set aside, and a survivor that has missed a new ledger.
- A ledger's kept certificates (`b29ccd4`). One in question is dropped only if about 50,000 parts a second settle on that ledger while its room is three quarters full.
- The witnesses' time with expiry, retiring and closing seconds, and the choice between two clocks.
- The founders' wait with blank disks, a new incarnation and the comparison of histories.
- Checkpoints: each new field of the replicated state is in a head or in the store.
- Indexing and arithmetic on what other nodes send, in the new requests and answers.
- What both clients conclude from an error after an attempt that had no answer.

It did not read the operator's commands or the gateway's public port closely, and ran nothing on real processes.
