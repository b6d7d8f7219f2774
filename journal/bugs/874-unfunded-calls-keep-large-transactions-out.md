# Ten free calls a second keep large transactions off an idle EVM ledger

**Found by** an independent test of the clients.

**How it showed.** A key with no ether and no grant sends ten `call` singles from one address, just after each cut: three with 50,000 bytes of data, and seven with 20,000. None can land, so they cost nothing.
Another address's deployment of 24 KB is then refused as overloaded, also through viem's retries: 15 of 16 times. If the ten calls have no data, none is refused.

**Cause.** `Load::is_too_heavy` refuses a weight w once `heavy * w >= bound * ORDINARY`, and an EVM ledger's `ORDINARY` is 2. So about 1,000 units of anybody's heavy singles, which is 2% of a block, shut out a weight of 96.
That room goes to the first who come, and a gateway lets suspects send 4,000 units a second. Built-in ledgers have the same rule, so carts of 64 seats may be exposed too. That was not run.

**Fix.** A heavy single whose signer can pay for gas is weighed only against others of that kind. That takes one look-up, and is no reason to refuse: a saved transaction may be about to fund the key.

| other ways, only reasoned | why not |
| --- | --- |
| Give suspects less room for heavy singles at the gateways. | A new address is no suspect for its first slot, and a new connection has credit. |
| Try each heavy single before it is saved. | That doubles the work of every call with over 256 bytes of data. |
| A share for each signer. | Keys with no ether are free. |

**Cost.** A block can hold twice the heavy weight, of which one half fails at its first check.

**Tests.** `long_calls_of_a_key_with_no_ether_take_no_room_from_those_that_are_paid_for`, and the case itself in `e2e/spam.test.mjs`.

## What is left

A key with the ether for one transaction can still do it, with calls that revert, since a failure is not charged. `long_calls_that_fail_take_no_room_from_others_though_their_key_has_ether` is an expected failure.
