# Small faults of the API

Found by: a review of the gateway and the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `sb_getValues` of 1,366 listings was -32602 | The leader's bound was below an array's | The bound is raised | `e2e/edge/claims.test.mjs` |
| `sb_getTraffic` counted every wait for a final bundle | It counted watches, not sends | Only what was sent through the gateway counts | `the_traffic_counts_only_…` |
| `patienceMs: Infinity` gave up after 1 ms | A timer beyond 2^31 ms fires at once | Patience is 24 days at most | `e2e/sdk.test.mjs` |
| An HTTP batch of three long waits was closed with no answer | Its client is silent for over `silence_ms` | Calls that have not started within a third of that are 2006 | `e2e/edge/claims.test.mjs` |
| A subscription in a batch was answered twice | It sends its own answer | A batch cannot open one | `e2e/edge/claims.test.mjs` |

**Cost.** The last two refuse what used to run: the calls of an HTTP batch after its first 20 s, and a subscription in a batch.
With `silence_ms` set below 48 s, a single long wait over HTTP can still be cut off.

**An independent attempt to break it** read the two new refusals in a batch. Each comes before its call has run, so neither can hide a saved bundle.

A second one put subscriptions in a batch on a real gateway, also with an escaped or a capital letter in the method's name. Each call was answered once.
