# A stranger can fill a ledger's state, and shares by signer would not stop that

**Found by** a reading of the manual's page on security. It is open, as are its neighbours 53 and 40. All of this is reasoned, and nothing was built.

**How it shows.** Each account takes room and needs one unit of money. A stranger who spreads its money over enough keys brings the state to its cap, and nobody can then open an account.

**Cause.** Room is given to the first who come, and nothing is charged for it.

| bound | why it does not help |
| --- | --- |
| A share of the state, or of the references (53), for each signer. | Each transaction can hand its money on to a new key, which signs the next. So no stranger's key needs more than one, while a shop signs all of its orders. Only shops would meet the bound. |
| A share of the fuel that fails, for each signer (40). | The same. A key needs ether for one transaction, and keeps it when that fails. It would pass `endless_loops_in_a_hundred_contracts_leave_fuel_for_a_heavy_part`, whose loops have one sender, and change nothing for a stranger. |
| A share for each IP address, at the gateways. | One shop's address sends 22,000 references a second in `limited-sale`. Any rate that lets it through lets a stranger fill the room. |
| A least balance, a deposit or a fee. | That would help, and is a new feature that changes what a transfer may do. |

**Test.** `at_the_cap_only_what_would_grow_the_state_fails` shows what others then meet.
