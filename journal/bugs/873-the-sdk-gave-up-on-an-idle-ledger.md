# The SDK ended a send as overloaded while its ledger was idle

**Found by** an independent test of the clients.

**How it showed.** 60 heavy singles were sent to an idle EVM ledger that takes three in a block, so they needed 20 s. Nothing was sent in the last 8 s of the SDK's patience of 30 s, and 16 to 19 of them then threw 1013.

**Cause.** The ledger asks for a pause of a slot, and the SDK doubled that up to 16 times. So 30 s held five attempts, and the last came after 15 to 22 s.

**Fix.** A pause does not grow beyond 2 s, plus up to half at random. It is never shorter than the network has asked.

**Cost.** In a lasting overload, a send is tried about 13 times in 30 s, where it was tried five or six times.

**Test.** "a send that is refused for overload is never left for long, nor repeated sooner than asked" in `e2e/sdk-outages.test.mjs`.

**The Rust client** doubled its pauses in the same way, and has the same bound (`a_refused_send_is_never_left_for_long_nor_repeated_sooner_than_asked`). The scenarios' driver has pauses of its own, so their figures stand.
