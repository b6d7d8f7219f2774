# An outage of 15 s crashed an ethers subscriber, and left viem deaf

**Found by** an independent test of the clients.

**How it showed.** An EVM ledger was paused for 15 s. A process that listened with ethers died of an error that no handler saw. viem subscribed again once, was refused, and heard nothing more.

**Cause.** An `eth_subscribe` ended as the API's own subscriptions do: after 10 s, with a notification that has an `error`. Ethereum's clients know no such notification, and cannot resume at a height.

**Fix.** Such a subscription, and the call that opens it, wait through an outage. One that cannot go on closes its WebSocket, which every client knows.
A first form waited for ever. That would have brought back [silent subscriptions](silent-subscriptions.md) at a gateway that is cut off, so it waits for two minutes.

**Cost.** A subscriber leaves such a gateway later, and the other subscriptions of its connection end too.

**Test.** "subscriptions outlast an outage of their ledger, and can be made during it", in `e2e/eth.test.mjs`.
