# The new slot: what is built, and what is not

The slot is being rebuilt in four steps. `docs/protocol.md` describes only what runs.

| step | state |
| --- | --- |
| 1. Groups share no numbers | [Built](no-shared-numbers.md) |
| 2. Chains | [Built](chains.md), for counters |
| 2. Instalments, a late close, telling first; both slots as explicit state machines | Not begun |
| 3. Five rules for overload, one table of times, one failure detector | Not begun |
| 4. Several builder groups with chains; fewer bytes on disk; the hot ledger's thread | Not begun. The first signer alone [does not help](chains.md#several-builder-groups-measured). The report has [the instruments](instruments.md). |

Chains went ahead of the rest of step 2, since they are rules of the replicated state and `Round` only passes them on. So writing `Round` afresh need not touch them.

## A plan for the late close (reasoned only)

A bundle's longest wait is one slot, plus the time from a link's last admission to its first notice. So the bulk of a link should be read, simulated, logged and held at
the slot's start, and only a small last part of it just before the close.

- **Call them batches.** *Instalment* already means a certificate that leaves parts open.
- **A batch is today's candidate**: plain parts that a policy may reorder, then a chained tail. `Admitted` in `seal.rs`, with its `Credits`, then lives from the first batch to the seal, so a
  later batch can borrow from an earlier one. It must be in checkpoints, as the holds must.
- **Seal what is held.** A vote says how many batches it covers, and the bundles of the others are void. A late last batch then costs only its own bundles.
  The builder can check the shares as it does now, by taking the uncovered parts as missed.
- **Nothing is voted on before the seal**, so a ledger may end the holds of an unsealed link by itself, and needs no builder for that.
- **The builder keeps its copy** from batch to batch, and reads only new keys. With one group those are at the base still. With several, a later read sees the others' holds,
  and two bundles can each win on one ledger and both be void. That is safe, but should be counted before a design is chosen.
- **A failover has less of the slot left.** A new leader should close the link that it finds, and add nothing to it.
- To be built both ways: a fixed moment to close, and one that follows the measured time from seal to notice.
