# A builder group may disown its decisions, once

## The problem

An instalment committed one bundle of a link. The group was then overridden on a replica that had the link but no votes, and that one voided the bundle. The ledger refused every
certificate that did not repeat the instalment, so the link's other parts were held for ever. Reproduced in `crates/verify/sim/tests/stories/lost_decisions.rs`.

The certificate of a lost link had a path of its own, and two faults. It was not kept. And each copy that came before the first was applied was logged again: 100 copies made 100 entries (measured).

## The choice (reasoned)

| option | why not |
| --- | --- |
| On a refusal, the builder says that the link is lost | That voids parts which the survivor has committed on other ledgers, and so splits more bundles. |
| The survivor fetches the ledgers' certificates before it decides | It must wait for every ledger, and one that is down would stop all bundles. |
| Take any certificate for the open parts, and keep them all | A liar could make a ledger keep one for each part, each as long as the link. |
| **Take one that does not repeat only if it leaves nothing open, and keep it with the one before** | Chosen. |

A lost link is now just such a certificate, so its command and its file are gone. A copy of a certificate that is on its way through the log waits for the first.
The bundles that may be half applied are reported when the entry is applied, and no longer for each copy.

**What a liar gains.** Nothing on the ledger: no settled part changes, and an open part still lands only with all its votes. It could have sent the same decisions for the open parts in a certificate
that repeated the rest. It cannot hide its earlier word, which `sb_getSettledCertificate` shows with `disowned`.

Two tests demanded the refusal that was the bug. They now demand that nothing settled changes and that the earlier certificate is still shown, and a third that it happens only once.

## What is left

- The bundle that the survivor voided was half applied if another of its ledgers never got the instalment. That was [fixed later](bugs/08-builder-override.md): the survivor now asks the ledgers first.
- A lost link's certificate is no proof of a lie by itself, since an honest group signs one for a pruned link. So `Certificate::contradiction` does not count it.
  No check of the two certificates could: an honest group that commits a bundle, prunes the link and is then asked for it by a ledger that has gone back, signs the very same bytes as a liar. `an_honest_builder_cannot_be_framed` has that pair.
- A well-signed certificate for a link that a ledger does not have is answered `Done`, which means only that nothing which it decides is open there. `Rejected` would be false: an honest group sends one to each ledger that has missed its offer,
  and again to one that has settled the link and pruned it. A refusal also makes an overridden group call the link lost. The test is `a_well_signed_certificate_on_another_number_slot_or_height_settles_nothing`.
