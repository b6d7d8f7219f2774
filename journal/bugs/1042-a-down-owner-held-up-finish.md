# An owner's ledger that was down held up every `admin finish`

**Found by** an independent test of the operator's tools.

**How it showed.** A change of rounds took effect, but its `admin finish` waited for 600 s and failed.

**Cause.** A command that names no group was concerned with all of them, and so waited for the absent ledger to have a leader.

**Fix.** It gives such a ledger the 10 s that it gives any node which may only be restarting, and then names its replicas as silent. It still waits if that ledger has a change of its own under way, since that work would be left undone.

**Test.** `keys_change_while_an_owner_is_away_and_its_ledger_serves_once_it_is_told` now turns rounds off meanwhile.
