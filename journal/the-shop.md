# What an organizer can do

**The problem.** In a trial as a new user, one buyer took 49,998 of 50,000 seats in a bundle, and a refunded seat never returned to sale.
Prices could not change, a sale could not end, and the issuer's key was for ever.

A step names its keys before it sees any state, so a key that only limited events need would be read for every purchase.
And a log of format 8 must replay to the same effects. So the new state is all in the event's cell, which a purchase reads anyway.

| choice | taken | not taken, and why |
| --- | --- | --- |
| What a limit counts | The tickets that an account holds, on purchases and gifts. It needs no new key, covers sales from before the limit, and a refund frees it. | Tickets bought. That is a fourth key on every purchase, and a refund cannot tell whose count to lower. |
| How it is checked | As a lower ceiling on a credit, by the rule that already guards against overflow. Buyers do not contend with each other, only with themselves. | Reading the counter, which would pin it. |
| What a refund pays | The highest price so far. | The present price lets an organizer cut it to 1 and take every seat back. What each holder paid would need a record for each ticket. |
| The cell | Its last byte was a flag. It is now a tag, whose values 0 and 1 mean what they did. | A second cell is another key on every purchase. |
| A new issuer | Two steps, one signed by each key. | One step gives a ledger away for good on a typing error. |

The audit has its own model of these actions, and the simulator's clients draw them. They name only the present issuer as the next,
since the probes need its key, so a real change of hands is checked by `the_issuer_changes_only_when_both_keys_have_signed` alone.
