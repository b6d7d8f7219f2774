# What 20,000 seeds cost

The goal was 10 core-hours, and **it was missed**. All figures are processor time on a busy machine, from one run each.

| build | `scripts/sweep`, a seed | 20,000 seeds | 12 plain seeds |
| --- | --- | --- | --- |
| release | 6.0 s, over 845 seeds | 33 core-hours | 65 s |
| `scripts/build-for-sweep`, with remembered signatures | 4.5 s, over 1,014 seeds | 25 core-hours | 43 and 45 s |
| the same on the system's allocator | | | 53 s |

Signatures, the genesis and the EVM's set-up were suspected, wrongly. Groups' signatures took 9% and users' 2%, and no other function of ours over 3%.
The time goes on the ordinary turns of some 30 nodes. The simulator now makes each group signature once, and does not check one that it has made.
That and the guided build were not measured apart. Seeds with wrong clocks cost 6 to 18 s, and `long-clocks` more.

Three of the 1,014 failed. One showed [archives that were slow to ask for a vouch](../bugs/archives-that-needed-their-operator.md).
Seeds 2012400002 and 2012400017 of `restores` were the simulator's own error: a restore gave a gateway the network file, so its singles were timed, but the operator went on withholding later revisions from it.
