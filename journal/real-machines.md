# On real machines

The machines are virtual, with AMD EPYC processors and 4 GiB for each core. They share their hosts with strangers: the busiest lost
1 to 4 of its 8 cores to them in some runs, and like machines differ in speed by up to a factor of two. Their traffic goes through tunnels
that use their own cores, with a round trip of 1 to 3 ms. Every figure is from a single run, and every run is listed.

## Faults

`tidewell.toml` (12 ledgers, 50 million accounts, 8,000 tx/s) with three gateways and `delay_ms = 10`, on six machines of 4 cores in
three sites, and a driver on a seventh. Each run had a fresh network and lasted 30 to 35 s, or 110 s for the replacement. The machine
that was struck led the builder group and two ledgers. A power loss drops all writes that were not synced.

**The check of the record found no violation in any run. No acknowledged transaction was lost, and none failed.** Waits are in ms.

| fault | checked | singles p99 | max | bundles p99 | max | refused |
| --- | --- | --- | --- | --- | --- | --- |
| one machine without power for 8 s | 279,786 | 1,008 | 1,323 | 1,260 | 2,052 | 0 |
| all six without power for 5 s | 279,786 | 7,102 | 7,515 | 7,842 | 8,139 | 8,837 |
| the same run, from 2 s before it and 7 s after left out | | 1,006 | 1,232 | 1,161 | 1,369 | 0 |
| a site cut off for 10 s; clients still reach its gateway | 279,786 | 1,010 | 1,504 | 1,581 | 2,048 | 0 |
| the same with sites 20 ms apart | 279,786 | 1,092 | **2,000.3** | 1,987 | 2,684 | 0 |
| a machine destroyed, and `admin replace-host` | 921,417 | 1,004 | 1,321 | 1,360 | 2,073 | 0 |
| a disk held to 20 operations a second for 12 s | 279,786 | 1,020 | 1,282 | 1,031 | 1,299 | 0 |
| a file system filled to the last byte for 12 s | 319,497 | 1,014 | 1,395 | 1,922 | 2,093 | 0 |
| sites 20 ms apart, and one lost for good | 319,497 | 1,066 | 1,535 | 1,827 | 2,211 | 0 |

- After the power came back to all, no wait of a transaction sent 2 s later stood out. The refusals were before any acknowledgement.
- `replace-host` took 54 s, of which 41 s passed before the new machine was running.
- On the full disk all seven nodes stopped with `No space left on device`, failed in the same way at each new start, and rejoined by
  themselves once there was room.
- **One miss, by 0.3 ms**: the slowest single of the second partition, against the promised 2 s. The site's two machines lost their leads
  1.5 s apart, so it was two failovers in a row, with a third of the clients on a gateway that had been cut off. Why they were apart is not known.
- In four runs the bundles of one or two seconds waited for a second slot at a time when no fault began or ended. The one run whose logs were
  read shows no election then. A stalled machine would explain it, but that was not shown.
- A first run with no fault had a longest single of 2,037 ms. Its driver was started too late, was still signing, and sent up to 4.5 s late.

`init`, `host`, `admin`, `drive` and `report` needed no change to work across machines.
