# Near their caps, two ledgers kept vetoing each other's choice

Found by: an independent tester of the core, on real processes.

**How it showed.** Two ledgers each had room for one more account, and one had the policy `order = "reversed"`. Two bundles each opened an account on both. Both stayed pending until they expired.

**Cause.** The builder does not know the size of the state, so it linked both. Each ledger gave its room to the first in its own order, and put the other off. That was repeated in every slot.
[The same bug with limited blocks](29-bundles-that-only-expired.md) had been fixed for the count of parts alone.

**Fix.** The same rule now holds for the state's room. In every other round of slots, a seal that has run out of that room takes its parts back, finds which of them fit in the offered order, and admits those in the policy's order.

**Test.** `cargo test -p sb-sim --test stories last_room`.

**Cost.** Such a seal runs the link's parts three times. That takes a ledger at its cap, with a policy that has changed the order.
