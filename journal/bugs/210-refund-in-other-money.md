# Tickets that money had bought were refunded in points

**Found by** an independent test of the ledgers' rules. An event accepted `payments` and `loyalty`. A fan paid 500 in money, and the organizer alone took the seats back for 500 points.

**Cause.** A refund was checked against all that the event accepts, and nothing records which money was paid.

**Fix.** If an event accepts several families, the ticketing ledger's leader vetoes a refund that is not paid in money, unless the holder has signed. A veto is logged, so no format changes.
A second test then took seats back for vouchers that the organizer had issued on a ledger of the kind `payments`. So among several monies, only the family `payments` needs no signature.
Taking only the first entry of `accepts` was rejected, since the organizer chooses that order.

**Cost.** At such an event, a fan who paid in points gets points back only by signing, and money otherwise. `sb_simulate` does not foresee a veto.

**Not covered.** A refund may be paid in the family `payments`, though another money was paid. To tell them apart, each ticket would have to carry its money through every gift, in a new format. That was not tried, and `a_refund_is_in_the_very_money_that_was_paid` is expected to fail.

**Tests.** `points_take_back_no_ticket_that_money_may_have_bought` and `another_money_takes_back_no_ticket_that_the_family_payments_may_have_bought`.
