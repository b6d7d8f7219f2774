# 885. No round fits in a slot

**Found by** a story of one slow ledger, and then by two independent tests on real processes (their finds 1002 and 1021). 0.4.0 has all three cases.

| what is slow | all bundles land up to | hardly any land from |
| --- | --- | --- |
| one ledger's fsyncs, with rounds | 450 ms | 600 ms |
| every node's fsyncs | 200 ms | 260 ms |
| one ledger's fsyncs, without rounds | 160 ms | 200 ms |

The figures are the simulator's. Singles go on meanwhile, and no answer is wrong.

**Cause.** An offer names its block's base, which exists only once the cut is committed. The builder must then read it, log the round and have that archived, all before the block is sealed. Each of those writes may wait for one that is under way.
Without rounds a ledger seals sooner, and its deadlines stretch only by what half of the ledgers take.

**Open.** No fix was built.

- A block could stay open for a round that is on its way, as it does for a stated distance. Reasoned: the singles that wait for the cut can spare a quarter of a slot, so that would move each limit by a quarter, and leave the next slot without a round.
- A cure needs offers that do not name the base's digest, which changes what a vote signs.

**Tests that are expected to fail.** `bundles_land_on_a_ledger_whose_every_write_takes_600_ms`, `bundles_land_while_every_nodes_writes_take_300_ms` and `without_rounds_bundles_land_on_a_ledger_whose_every_write_takes_300_ms`.
