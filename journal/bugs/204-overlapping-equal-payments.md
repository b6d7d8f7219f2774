# Two equal payments that overlapped got two receipts, and one arrived

**Found by** an independent test of clients, with ethers, viem and cast, and payments 500 ms apart.

**Cause.** Until the cut, an account's nonce left out a transaction that was saved already. So the second payment had the first one's bytes, and was taken for a repeat.

**Fix.** From format 10 the leader follows the nonces of its saved singles. `pending` counts past them, as in geth. cast reads `latest`, so that read waits for their cut.
Refusing the second copy, as geth does, was rejected: sending the same bytes again must stay safe.

**Cost.** The `latest` nonce of an account that is sending takes up to a slot. In a slot in which anyone asks for a nonce, the leader decodes each raw single once more.

**Test.** `payWhilePaying` in `e2e/eth/payments.mjs`.

## Payments that read their nonce together

Those still get the same nonce, and both got the hash. This was known issue 89.

**A wrong proof.** It was left because a gateway sees the same bytes whether a wallet pays twice or repeats one send, and the repeat was taken to need its hash. It does not: it needs only not to be told that it has failed. geth gives the second sender an error too.

**Fix.** Only the call whose wrapper landed gets the hash. One that waited meanwhile gets an error that carries it. A call that came after the landing gets the hash as before.

| choice | taken | not taken, and why |
| --- | --- | --- |
| When did it land? | One more read, and only for a repeat: the sender's nonce at the block before the wrapper's cut, or at the newest that can have been cut as the call came. That is the last sealed block until the next slot begins: taking the one after it always gave both calls the hash if their gateways were paused. With no answer, the call gets the error. | A read before each send: the usual send costs none. The receipt's block: a receipt can be too long for a short read. The gateway's last pulse alone: it lags, so an honest repeat just after its answer would get the error. |
| The code | 2001, on which programs already send the same bytes again, and then get the hash. | -32000, as in geth. The manual says that such a send has failed, so a program that repeated a send would pay twice. |
| The words | Our own. | geth's *already known*, on which viem tells its user to raise the nonce. |
| Estimates | Up to 511 more gas at random, so that equal calls of a contract differ in 511 cases of 512, and the second hears *nonce too low* however late it comes. | The same for every plain payment of ether: a wallet that empties an account leaves exactly 21,000 gas. |

**What remains.** Equal bytes that are sent after the first have landed, or within the moment that a save takes before their cut, get the hash. So does a program that repeats every 2001 without looking, or viem's `fallback`.
An account that holds exactly the fee of one estimate may fall short of the next.

**Tests.** `payAtOnce`, `only_one_of_two_calls_that_overlap_gets_the_hash`, `estimates_vary_upwards_…`.

## Plain payments

From format 12 a plain payment's estimate varies too, if its sender would keep twice its fee at the price that it names, or else at twice the base fee. Only the ledger knows the balance, so it estimates 21,001, and the gateway adds to that as to any other.
A wallet that empties an account still gets 21,000. So with the defaults of ethers, viem, web3.py or cast, the second of two equal payments hears *nonce too low* in 511 cases of 512, however late it comes.

Tests: `payWithOneNonce`, `a_plain_payment_is_estimated_above_21_000_…`.

## An error for every repeat

A gateway sees the same bytes in a second payment and in a repeated send, so both get one answer. Only an error for both closes the issue. [This patch](204-an-error-for-every-repeat.patch) gives every call whose own wrapper did not land the error 2001 with the hash.
But releases since 0.3.0 promise the hash to a repeat, and tell programs to send again on 2001.
With the patch, `sendThroughFailover` in `e2e/eth`, which does just that, was still sending after 60 s although its payment had landed. A library that repeats a send after a lost answer would show an error for a payment that was made.
That takes only an ordinary fault, while the issue takes two senders with one nonce. So the patch was left out.
