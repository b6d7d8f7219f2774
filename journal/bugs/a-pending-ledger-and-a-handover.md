# A retired issuer got a ledger that was being added

**Found by** an independent test of the operator's changes. The old key issued money on the new ledger in three cases that [the first fix](201-retired-issuer.md) missed.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A restore came between. | It dropped the record of the inherited issuer. | It keeps that. A ledger that 0.2.0 began to add is checked against the first issuer, which has no test. | `a_restore_does_not_give_a_pending_ledger_to_a_retired_issuer` |
| The ledgers that had handed over were down. | No answer counted as no change. | The new ledger waits for each that answered `add-ledger`. A first fix waited for any one, and a second independent test broke that. | `a_new_ledger_waits_while_another_can_no_longer_say_who_the_issuer_is` |
| The handover was half done. | One ledger still had the old issuer. | Any issuer that is new since `add-ledger` counts. | `a_ledger_that_was_being_added_during_a_handover_never_serves` |

**That check also held up every other change**, so a replaced replica's successor never joined. It now keeps only its own ledger out: `a_ledger_that_must_not_serve_holds_up_no_change_of_another`.

**Left as it is.** A ledger that is added during an outage has no creators, and then nor have later ones. A ledger's state does not tell a grant that was never given from one that was given and revoked, and to guess would bring a revoked key back. The command and the manual now give the true reason, and the issuer can grant again.
