# Tickets that money had bought were refunded in points

**Found by** an independent test of the ledgers' rules. An event accepted `payments` and `loyalty`. A fan paid 500 in money, and the organizer alone took the seats back for 500 points.

**Cause.** A refund was checked against all that the event accepts, and nothing records which money was paid.

**Fix.** If an event accepts several families, the ticketing ledger's leader vetoes a refund that is not paid in money, unless the holder has signed. A veto is logged, so no format changes.
A second test then took seats back for vouchers that the organizer had issued on a ledger of the kind `payments`. So among several monies, only the family `payments` needs no signature.
Taking only the first entry of `accepts` was rejected, since the organizer chooses that order.

That left a ticket bought in another money to be refunded in `payments` (known issue 77). No order among monies is true for every holder. So now any refund at an event with several families needs the holder's signature.

Counting each holder's tickets by money would keep unsigned refunds there. It was designed and not built: a gift declares its keys without seeing the event, so it would need 16 more, and
tickets that exist already would still have no record. They need this rule in any case.

**Cost.** The organizer of such an event cannot take a ticket back from a holder who does not agree.
The audit now accepts `vetoed` for just such a refund.

**Tests.** `a_refund_is_in_the_very_money_that_was_paid`, and the two before it.
