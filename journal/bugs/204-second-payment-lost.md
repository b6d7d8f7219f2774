# With ethers' defaults, a second equal payment never happened

An independent test of clients found it. ethers remembers a nonce for 250 ms. If the first payment was final by then, the second had the same bytes, and got the first one's receipt. Our own test had turned that cache off.

Now a raw transaction's success is told 300 ms after its arrival at the soonest. So about three sends in ten are answered up to 300 ms later. Counting from the cut would also cover a nonce that is read while the send waits, but would add to the longest waits.

`payTwice` in `e2e/eth/payments.mjs` shows it, and the other test of ethers now uses the default cache. No independent test has yet tried this fix.
