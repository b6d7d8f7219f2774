# The live page, and the SDK's transport

All of this is reasoned, except where it says that something was seen.

## What the lanes are drawn from

The page must stay light when a block holds 100,000 transactions, and must cost the slot nothing while nobody looks.

| option | why not |
| --- | --- |
| Subscribe to blocks | Tens of megabytes a second for each ledger and each viewer. |
| Subscribe to headers | A header has roots and no counts, and does not say what became of its links. Adding counts would change what is hashed. |
| Counts in the pulse | Every gateway and builder pings every ledger ten times a second, watched or not, and a page that opens would start empty. |
| **Summaries on request** | Chosen. |

Each replica keeps a few numbers for each of its last 128 blocks, outside its checkpoints, and `sb_getSummaries` returns them.
The page asks a ledger only when its pulse shows a new height or a block of it is still open. A summary counts the committed
parts that come first in their bundle, so that the network's rate can be summed from the ledgers with each bundle counted once.
A replica that has just restarted has fewer summaries; the page then draws a gap, and not a stall.

No log records when a bundle was saved, and adding that to every status would cost disk for each transaction. So waits are
measured by each gateway for the bundles that pass through it (`sb_getTraffic`), and a journey's *saved* has no time.

Seen: the first version sampled the backlog once a second, and its chart jumped about under a steady load. The backlog fills
and empties once a slot, so the chart showed only the phase of the samples. It now shows the peak.

## Where the fault buttons live

A route on the gateway behind a switch would put "kill the builder" one config line away from production. So the process that
owns the nodes, `superbuilder up`, serves the buttons on a loopback port of its own, and a gateway only tells the page that port,
and only if it is a lab node. A secret in the page would not keep other sites out, since a gateway lets any origin read it. The
`Origin` of the post does, and also after DNS rebinding. Any program on the same machine can forge that header, which is accepted:
a local network's funded keys are public too.

## The SDK speaks HTTP

Node.js 20 has `fetch` but no WebSocket, and a wallet sends a few bundles, not thousands. The price: `fetch` does not say whether
a failed request was ever sent, so the SDK says *outcome unknown* in some cases where the Rust client knows that nothing was saved.
