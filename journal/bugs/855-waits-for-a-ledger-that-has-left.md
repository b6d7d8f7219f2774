# Subscriptions and waits did not end once a ledger had left

**Found by** independent tests of the clients, and of changes to a running network.

**How it showed.** After `admin leave`, open subscriptions to that ledger's blocks and headers sent neither a block nor an error.
For a single that had landed there, the SDK's `outcomes` waited until 30 s after its expiry, and then said to send it again.

**Cause.** A read of such a ledger is an invalid request. `pass_on` tried every error again but *pruned* and *forked*. The SDK took every error of an item in `sb_getStatuses` for no news, and *pruned* is one.

**Fix.** A subscription ends with an invalid request's error, also on Ethereum's interface, which has the same loop. `outcomes` gives `Status.pruned`.

**Tests.** "a subscriber to blocks is told when its ledger has left" in `e2e/edge/outcomes.test.mjs`, and "`outcomes` tells a single of a ledger that has left as pruned" in `e2e/sdk-outages.test.mjs`.

## What is left

In a restored network, added ledgers may have changed places, and a single's id has its ledger's place. So before the SDK says `never` of a single on an added ledger, it asks the other added ledgers.
One that has left answers *pruned* for good, and `wait` ends as *outcome unknown*. By reading, the Rust client does the same.
To pass over the leaver could deny a single that landed on it. The network must say whether a place has really moved, which needs a new field in its file. The expected failure uses a gateway that follows a script.

A client that has computed the id knows which ledger it means, so the SDK now remembers its last 5,000 such ids, and asks only that ledger. That covers `wait(client.id(bundle))`, which the manual advises after an unknown outcome.
The test is "in a restored network, a single whose id the client has computed reads as never though another added ledger has left". An id from elsewhere is as before.
