# 934 and 935. A full machine carries less since rounds overlap

**Found by** [the last measurements](../runs/what-overlapping-rounds-gain.md), which have the figures. `capacity` at 119,000 tx/s was worse than 0.4.0 in three pairs of three, and refused singles where 0.4.0 refused none.

**Cause.** Not traced. There are about twice as many rounds, and each step is slower. It is not known which limit refuses the singles.

**A wrong guess.** The bound of two young rounds was chosen on one run of 10 s, in which it cost an eighth. That run misled.

**Open.** One young round was level with 0.4.0 in three runs of four. But it gave the bundles beside a slow ledger 101 ms, and it was not tried on twelve machines, where overlapping is what keeps a robbed host from stopping the rounds.
The next thing to try is one young round while the machines are short of processors, and two otherwise. The measurement came too late for a change of the nodes to be tested.

**935.** In the same runs, the bundles of a ledger that is 150 ms away took up to 4.2 s, against a bound of 2.2 s in `scenarios/far-ledger.toml`. With 0.4.0 they took 18 s. That was not traced either.
