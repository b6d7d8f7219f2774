# Two equal payments that overlapped got two receipts, and one arrived

**Found by** an independent test of clients, with ethers, viem and cast, and payments 500 ms apart.

**Cause.** Until the cut, an account's nonce left out a transaction that was saved already. So the second payment had the first one's bytes, and was taken for a repeat.

**Fix.** From format 10 the leader follows the nonces of its saved singles. `pending` counts past them, as in geth. cast reads `latest`, so that read waits for their cut.
Refusing the second copy, as geth does, was rejected: sending the same bytes again must stay safe.

**Cost.** The `latest` nonce of an account that is sending takes up to a slot. In a slot in which anyone asks for a nonce, the leader decodes each raw single once more.

**What remains.** Payments that read their nonce before either is saved, or that wait at `latest` for the same cut, still get the same one. A gateway cannot tell those from a repeat.

**No fix is possible for that** (known issue 89). Take two runs. In the first, a wallet reads its nonce twice, signs two equal payments, and sends each. In the second, it reads its nonce twice
because the first answer was lost, signs one payment, and sends it twice for the same reason. If both reads get the same nonce, the gateways see the same bytes at the same times in both runs, since signatures are deterministic.
The first run needs two payments or a refusal, and the second needs one payment and its hash. If the reads get different nonces, the second run's payment follows a gap and never lands, and any stranger could open such gaps by reading.
Only the wallet knows which run it is in, so only its nonce manager can help.

**Test.** `payWhilePaying` in `e2e/eth/payments.mjs`.
