# An organizer took free seats, or refunded in another money

**Found by** an independent test of a ticket shop's work.

**How it showed.** At an event with `record-prices`, a holder had ten seats that had been sold for 0. The organizer sold that holder the next seat for 1, paying itself, and refunded all eleven for 1.
At an event that accepted `payments-usd` and `payments-yen`, a ticket that dollars had bought was taken back for yen. The holder signed neither bundle.

**Cause.** A refund compares only the sum of its seats' prices, so all that kept a free seat was that no payment can be 0.
And the veto of [bug 210](210-refund-in-other-money.md) told families apart by their first word, while a payment is checked against whole names.

**Fix.** Both are vetoes of the ledger's leader, which are logged. So they protect users at once, in format 11 too, and old blocks replay as they ran. A rule of execution would have needed the format in the builder, the gateways and the indexer.

- An unsigned refund is vetoed if any of its seats has the recorded price 0. It is put off while an open part may make that so. The review now sees the holds of the open round, and not only those of sealed blocks.
- Each distinct name in `accepts` counts as a money of its own, so the veto has no idea of a family any more.
  The milder test, that the refund's ledger is in the family of every name, still let `payments` with `payments-usd` refund yen in dollars.
- The review takes `accepts` from an earlier step if the part creates the event. Such a bundle was put off until it expired.

**Cost.** An event that accepts `payments-0` and `payments-1` now needs the holder's signature. One that accepts `payments` does not, and may refund on any ledger of that family.

The audit and the independent check accept `vetoed` for just these refunds.

**Tests.** `a_paid_seat_takes_no_free_one_back_without_its_holder`, `two_names_with_one_first_word_are_two_monies` and `a_refund_goes_by_the_event_that_its_own_part_creates`.
No test shows the wait for an open free sale. One that was written passed without the fix too, since the hold puts the refund off as well, unless the sale is settled between the review and the hold.
