# The load driver

**Problem.** The driver shares the machine with the network that it measures, and every figure we publish passes through it. It must not
flatter the system, and it must not be the load. All runs below were on a machine that other work kept at a load average of 60 to 150, so
their waits mean little; the counts are what was learned from.

## What it does, by reasoning

- **Open loop.** A wait counts from the due time, so a driver that falls behind makes the figures worse, never better. It reports how late it was.
- **Windows of 50 ms, each with its own seed.** Poisson arrivals have no memory, so this is exact, and any core or machine can draw any window.
- **Signed beforehand**, up to 120 s ahead. Expiries depend on the start, so the start is fixed from a timed trial of signing. If the guess is
  short, signing goes on behind the first seconds of traffic, in order of need.
- **Every wait is kept**, not a histogram: `healthy_*` can only be told after the run, from when faults really struck and replicas caught up.
- **A rollback's copy stops nothing.** Freezing the node for the copy would be a fault of its own. Its files are opened between two scans of the
  directory that agree, and read up to those lengths. This rests on nodes only appending.

## Asking again

The first version sent again whatever had no answer after 500 ms, up to 2,000 a second for each connection, and retried every unknown outcome
after at most 400 ms. **Measured:** at 100,000 tx/s, with the builder changing leader 25 times, 1.2 million transactions caused 414,561 further
attempts and 303,304 further watches. The driver was adding more than half again to an overload.

Now asks that are merely overdue are limited to 5% of a connection's orders, and a group that no gateway hears a leader of is asked twice and then
left alone until it has one. A dead, frozen or cut-off gateway is still left at once, with no limit; pings on an idle connection tell those from a
busy one. At 48,000 tx/s, on a machine about as busy, 814,589 transactions then caused 7,867 and 9,978. The two runs differ in rate and in what
the builder did, so this is no controlled comparison.

## Connections

The first version dealt all streams over the same few connections. Two things spoke against that:

- An array is answered when its slowest transaction is saved. **Measured** on `rough-weather.toml`: singles had an acknowledgement p99 of 531 ms
  in a run whose long outage was the builder's, which singles never pass.
- A gateway throttles a connection whose bundles are mostly waste, so a flood in one stream would have had the honest streams refused (reasoned).

Each stream now has connections of its own. One array for each ledger would end the first effect altogether, but at Tidewell's rate that is about
one call for each transaction, and the gateways' CPU would then measure our batching. Not built.

## Its cost

**Measured:** 12.0 s of CPU for 718,000 transactions, or 17 µs each, at 48,000 tx/s; that includes polling 43 nodes and the `watch` reads. In a
profile of it, 47% of the samples were the kernel clearing fresh pages, and JSON with WebSocket masking about 12%.
