# Ten free calls a second keep large transactions off an idle EVM ledger

**Found by** an independent test of the clients. It is open.

**How it shows.** A key with no ether and no grant sends ten `call` singles from one address, just after each cut: three with 50,000 bytes of data, and seven with 20,000. None can land, so they cost nothing.
Another address's deployment of 24 KB is then refused as overloaded, also through viem's retries: 15 of 16 times. If the ten calls have no data, none is refused.

**Cause** (read). `Load::is_too_heavy` refuses a weight w once `heavy * w >= bound * ORDINARY`, and an EVM ledger's `ORDINARY` is 2. So about 1,000 units of anybody's heavy singles, which is 2% of a block, shut out a weight of 96.
That room goes to the first who come, and a gateway lets suspects send 4,000 units a second. Built-in ledgers have the same rule, so carts of 64 seats may be exposed too. That was not run.

**A fix to try.** Share the room for heavy transactions by address, or count a suspect's weight only against other suspects.

**Test.** The known issue 874 in `e2e/open-bugs.test.mjs`.
