# Nodes measure the delay

## The problem

Every deadline leaves room for `delayMs`, which the operator had to know and keep true. Elections already went by measured round trips. The slot, the calls and the search for leaders did not.

In the simulator's three cities ([sites](sites.md)), these are the longest waits of a bundle, in ms, with links of one batch. The second figure is the worst of ten losses of a city.

| each way | not stated, not measured | stated | measured |
| --- | --- | --- | --- |
| 15 ms | 1,323; 2,307 | 1,318; 1,657 | 1,313; 1,645 |
| 50 ms | none lands | not run | 2,063; 3,191 |
| 80 ms | none lands | 2,574; 4,596 | 3,495; 4,687 |

At 80 ms a link takes over a slot, so slots are skipped. Calm runs then gave either 2.5 or 3.5 s with the measured delay, which was exactly 80. The cause of that difference was not traced.

## Options

| option | verdict |
| --- | --- |
| The kernel's least round trip of each socket | It needs no messages, but it sees neither a proxy's far side nor the delays of the lab and the simulator. |
| One figure for the network, agreed through the logs | Needs a new entry, and a group that decides for the others. Nothing replicated reads the delay. |
| The furthest peer | One slow or lying node would stretch everybody's grace and failure detection. |
| **Each node takes what at least half of its peers show, and at least two** | Chosen. It adds one number to the ping and one to the pong, and no message. |

`group/src/rpc/distance.rs` has the rule. Only the shortest round trip of the last four or five seconds counts, so load and pauses do not raise it. Up to 2 ms counts as none, so on loopback every deadline is what it was. The most is 250 ms.
A stated `delayMs` is the least. The roles did not change: they are handed a copy of the network with the measured delay in it.

## What had to change with it

One use of the delay was not a wait. Beyond a fortieth of a slot, a ledger answered a read without confirming its state, and the builder then failed no bundle on that answer. Each side worked that out from `delayMs`.
If a ledger thought itself far and the builder near, a bundle could have failed on a deposed leader's state. The same could already happen while a new `delayMs` was being rolled out. Now the builder decides once for each slot, and its read says which it wants.

The random histories passed 60 seeds each at a true delay of 15 ms and of 30, with none stated.

## What is left

- Ledgers that are fewer than half of all, and far from the rest, look just like slow ones. They get the usual deadlines, which have room for about 70 ms each way in a slot of a second. Beyond that, state `delayMs` (known issue 55).
- The transport's patience, the archives' timeouts among themselves, an override's questions and the driver's pacing use only the stated delay. The tightest gives a new connection 400 ms.
