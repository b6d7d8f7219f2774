# `checkout.py` waited for ever on a frozen gateway

**Found by** reading. **Cause.** `urlopen` has no timeout by default. **Fix.** It has 40 s, as `checkout.mjs` does.

**Test.** "the example for eth-account gives up on a frozen gateway", in `e2e/examples.test.mjs`.
