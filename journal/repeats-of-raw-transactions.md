# A raw transaction that has landed is answered without a cut

## The problem

In [`cloud`](runs/cloud.md), a raw transaction whose gateway fell silent took 3 to 4 s. Sent again, it failed at the next cut and heard that another call had landed it. The third attempt waited for one more cut to get its hash.

An answer must not come too easily, though. Two equal payments with one nonce are one transaction, and only one of their calls may get the hash.

## The options

All but the last were only reasoned about.

| | against it |
| --- | --- |
| Ask before each send whether it has landed | A read for each send, which costs a ledger as much as the transfer. |
| The leader refuses a used nonce | A client's own wrapper would get a refusal where it gets a failure today. |
| The ledger fails it as it saves it | It changes the log's outcomes, and a gateway could not tell that failure from a cut's. |
| **Gateways ask about many nonces at once, after saving** | The wrapper still takes room in the block. |

Each gateway asks once in 50 ms. If a nonce is used, it reads the wrapper's status. **A wrapper that is pending after its nonce was used can only fail, and not by the cut that used it.** So the gateway goes on as it would
after the next cut, with the same questions and the same answers. Without that read, a call whose own wrapper had just landed could be told that another's had. If either question gets no answer, the call waits for the cut as before.

## What it gains

In the simulator, a repeat through another gateway took 830 ms, and now takes under 250. So does *nonce too low*. The public port still holds a hash back until 300 ms have passed, for ethers' sake.

A repeat that is saved before the first has landed still waits for that one cut, and hears *another call has landed it*. The attempt after that is answered at once. For up to 100 ms after the cut, a gateway may not know of it yet, and then says so again.
It was not measured with a zone lost.

A call that reaches its gateway as the cut is due still cannot be told from a repeat. The story of two equal payments met that 1 ms before the cut, with this change and without, so it ends 8 ms before.
