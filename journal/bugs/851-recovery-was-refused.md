# Recovery was refused when it was needed

**Found by** an independent test of changes to a running network, and of ledgers of other owners.

| how it showed | cause | fix |
| --- | --- | --- |
| After a killed `add-ledger`, the first builder group could not be overridden on any of its replicas, and no other group at all. | The revision was held back until that group had committed it, and a recovery needs the newest file. | An override of that group releases the revision. Any other override first has the group commit it. |
| An owner signed a replacement, another replica died, and the operator had to refuse the charter. The owner could sign no other. A charter with a wrong address was repeated by every later one, also by an override. | Each draft built on the newest signed charter. | It builds on the accepted one. |

[The design](../one-standing-for-each-group.md) says why a charter may be replaced although the operator can still accept the old one.

**Cost.** A change that the owner signs before the last was accepted takes its place, with a warning. It was refused before.

**Tests.** `any_group_can_be_overridden_while_a_revision_is_held_back`, and those in `operations/owners/wishes.rs`.
