# The SDK never learned of a new ledger

**Found by** reading. A client could send a single to a ledger that was added after `connect`. But after *outcome unknown*, `wait(client.id(bundle))` threw, since the id needs the ledger's place.

**Cause.** `sb_getNetwork` was called only once.

**Fix.** It is called again when a bundle that is signed or sent names a ledger that the client lacks. A mistyped ledger now costs that call.

**Test.** "a client learns of a new ledger when it signs or sends a bundle for it", in `e2e/sdk-outages.test.mjs`.
