# One standing for each group

## The problem

Over a dozen reports on `admin` and `owner` had one cause. Each command decided for itself which groups to ask, to tell and to wait for, from the file's `owners`, `founding` and `departures` and the estate's `partings`.
So an evicted ledger was waited for and never asked, and an absent owner was excused by one check and awaited by the next. Wishes were also acted on only as they arrived, so one that met an early return was lost.

## The design

`deploy/standing.rs` derives one standing for each group. Every node is asked and told. Four exhaustive matches say the rest:

| standing | its word can stop a command | must commit a revision | must hear of a key or of rounds first | its silence matters |
| --- | --- | --- | --- | --- |
| the operator's | yes | yes | yes | yes |
| the operator's, being added | yes | yes | no | yes |
| an owner's, with a majority | no | if the command is about it | yes | yes |
| an owner's, being added or absent | no | if the command is about it | no | yes |
| evicted, or gone | no | no | no | no |

`finish` compares each accepted charter with the network at every step, whether or not the charter is new.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Is the standing stored? | No. | A field in the estate: it would be one more copy of the same facts, and 0.4.0 refuses a folder with a field that it does not know. |
| Must an absent owner hear of a new key first? | No. A replica that meets an unknown key already asks for the file and judges nothing until then, so only its own bundles wait. | A `--without` for every change of a key: the default would let an absent owner keep a stolen key in service. |
| What does an owner's next charter build on? | The accepted one. | The newest signed one: it repeats what was refused. A command that withdraws a charter: the operator may have the file already, so only a higher number can withdraw it. |
| What if the operator accepts the replaced charter after all? | The new one is good in both cases. It keeps the old one's numbers and keys, and lists the old one's new replicas as dropped. A replica that the old one dropped is both wanted and dropped, so a removal that has begun can end. | Asking the operator first: the two exchange only files. |
| Is the consent to a split stored? | No. The command that has shown the list removes the ledger in the same turn. | A flag in the estate: `finish` could then act on a consent to another list. |

## How it was checked

`operations/owners/pairs.rs` draws two commands of either party on real processes, and kills each once it has begun. Between them a host dies, the owner is away, or a group loses its disks.
It then does only what the two `status` commands advise, until both are content, and buys across both parties' ledgers. CI runs four seeds. We ran 120, and the product failed none.
Three failed in the test itself, which waited for a repeated command to record something. The test is written by the author of the change, and draws no restore and no refused charter.

## What is open

- A new builder group still waits for every node, an absent owner's too. We did not try to lift that. `a_builder_group_is_added_while_an_owner_is_away` is expected to fail.
- The estate still has its 17 fields. Only the questions about groups were gathered in one place.
