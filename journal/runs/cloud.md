# `cloud` on twelve machines

## The questions

Each was written before its machines were borrowed. All need 12 hosts of 8 cores, and three more to sign and send the load: one machine of 32 cores carries only two fifths of it.

1. Do bundles keep a p99 of 500 ms at 50,000 tx/s for ten minutes, and if not, what do they wait for? What does the loss of a zone cost when its connections are not closed, which no run has tried?
2. Does everything that was acknowledged outlast a power cut of all hosts, now that bundles are decided in rounds? One machine cannot drop what was written and not synced.
