# Behind a proxy, the Rust client never left a gateway that was cut off

**Found by** an independent test of the clients and the indexer. With one gateway of two cut off, an indexer stood still, and half the runs of `superbuilder send` failed.

**Cause.** A connection was replaced only if it was silent. That gateway answered 2002 at once, so every retry went down the same WebSocket.

**Fix.** After 2001, 2002 or 2007, in an item too, the next attempt opens a new connection, at most once a second. Calls on the old one go on.
`haproxy.cfg` deals WebSockets out in turn, since the gateway that clients leave has the fewest.

**Cost.** While a ledger that the client asks about is down, one of its calls in each second waits for a handshake.

**Test.** `a_call_gets_past_a_gateway_behind_a_proxy_that_is_cut_off_or_has_missed_a_ledger`.
