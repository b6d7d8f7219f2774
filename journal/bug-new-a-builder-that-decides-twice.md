# A lying builder group can split a bundle, and no protocol with these promises prevents it

## How it shows

A builder group tells one ledger that a bundle is committed, and another that it is void. The first checks all the votes, and they are genuine.
The second has nothing to check. `a_builder_that_tells_two_ledgers_different_decisions_splits_no_bundle` shows it, and is expected to fail.

Nothing was changed. This page shows that any fix must give up another promise. It is an argument on paper: no program has checked it.

## What a fix would have to keep

Take a bundle on the honest ledgers A and B. Call all the rest *the outside*: the builder groups and the gateways.

1. **Never half**, even if the outside lies, and however long messages take.
2. **A silent ledger holds up no other.** If B falls silent at any moment, and the outside is honest, then A ends its hold without B: it applies its part or drops it.
   The same goes for B. This must be so while all other ledgers are down too, or in a network of only these two.
3. **The bundle matters.** With no fault it lands. If B has never heard of it, A drops its part.

No protocol has all three, whatever it signs, however many rounds it takes, and even if A and B talk to each other directly.

## The argument

Write down a run with no fault as a list of steps. In each, one party takes a message or a timer, and sends some messages. Keep all other ledgers down.

Stop the run after step *t*. Let B fall silent there, and lose what it has sent that has not arrived. By 2, A comes to a decision: call it *a(t)*.
Let *b(t)* be B's decision if A falls silent there instead. (Fix the timing and the dice of these runs, so that each has one result.)

A lying outside can run two copies of its honest program, one for A and one for B, and show neither copy the other ledger's messages. Let the messages
between A and B be slow, until both have decided. Then A sees just what it would if B were silent, and B just what it would if A were. So by 1, *a(t) = b(t)*.

Now look at who takes step *t + 1*.

- **A does.** B and the outside cannot tell, since what A sent is lost when it falls silent. So *b(t + 1) = b(t)*.
- **B does.** In the same way, *a(t + 1) = a(t)*.
- **The outside does.** A and B have not changed. So a lying outside can start A's copy from before the step, and B's from after it. By 1, *a(t) = b(t + 1)*.

In each case the decision after the step is the one before it. So it is the same at the end of the run as at its start. But by 3, it is *drop* at the start
and *apply* at the end. That is a contradiction.

This is the known bound for agreement when delays have no limit: one liar takes four parties, even with signatures, and here there are three.
More builder groups or gateways do not help while they may all be one party's. The argument lets all of them lie together.

## What could be had by giving something up

None of these was built.

| give up | the design | what it costs |
| --- | --- | --- |
| 2 | A ledger takes *void* only with another ledger's signed refusal, as it takes *committed* only with their votes. Honest ledgers never sign both. | While a ledger that was offered a link is down, the other ledgers' holds stay for as long. One dead ticket ledger freezes its buyers' money, and after four such links a ledger takes none of that group's bundles. |
| 2, in part | Most of all ledgers agree on each decision, and a certificate needs their signatures. | No bundle is decided or released while too many ledgers are down, though it touches none of them. It needs ledgers besides the two, trusts them, and adds rounds to every slot. |
| 1, in part | The same, among four or more builder groups of separate owners. | It outlasts one liar of four, and not a party that owns two. Every bundle needs three groups to be up. |
| 1, in part | Before it takes *void*, a ledger asks the others for a while whether they were told *committed*. | The liar waits until that is over, or for a slow link. It stops only a careless one. |

## An independent check

A second reader went through each case, and found the argument sound. But it shows a trade, and not that the bug has no fix.

- It rests on 2. That is rule 8's promise that a bundle is final soon after its expiry though a ledger stays down, and the promise that holds end.
  It is not one of [the eight](../docs/protocol.md#promises): a single that meets a hold fails in time, and holds already last for as long as their builder group is down.
- So the first row of the table is a fix, at a cost in availability. It has not been tried. It would also need a signed refusal for a block that was sealed without the link,
  a proof for a chained bundle whose lender is void, and some way to void the links that an override has lost.
- It says nothing of a network that may count on other ledgers being up and honest. There the second row is a fix.

## What there is

The lie cannot be hidden: each ledger keeps the signed certificate, and [the two together prove it](../docs/security.md#whom-each-party-must-trust).
A ledger that does not apply what it voted for is beyond any protocol, since only that ledger writes its own chain.
