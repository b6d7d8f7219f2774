# ethers and cast said "changed nothing" of a payment that landed

An independent test of clients found it. Those tools read beside a send or just after it, and show that read's error as the payment's. Reads and sends had the same words, so customers paid again.

Now a failed `eth_` read says that a transaction may have landed. The three reads that go with a send also try again for 7.5 s, so that the send's own answer comes first. The cost: on a ledger that is down they fail after up to about 10 s, and not 2 s.

`payThroughOutage` in `e2e/eth/payments.mjs` shows it. No independent test has yet tried this fix.
