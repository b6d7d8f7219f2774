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
| the same run, leaving out from 2 s before it to 6 s after | | 1,006 | 1,232 | 1,161 | 1,369 | 0 |
| a site cut off for 10 s; clients still reach its gateway | 279,786 | 1,010 | 1,504 | 1,581 | 2,048 | 0 |
| the same with sites 20 ms apart | 279,786 | 1,092 | **2,000.3** | 1,987 | 2,684 | 0 |
| a machine destroyed, and `admin replace-host` | 921,417 | 1,004 | 1,321 | 1,360 | 2,073 | 0 |
| a disk held to 20 operations a second for 12 s | 279,786 | 1,020 | 1,282 | 1,031 | 1,299 | 0 |
| a file system filled to the last byte for 12 s | 319,497 | 1,014 | 1,395 | 1,922 | 2,093 | 0 |
| sites 20 ms apart, and one lost for good | 319,497 | 1,066 | 1,535 | 1,827 | 2,211 | 0 |

- After the power came back to all, no wait of a transaction sent 2 s later stood out. The refusals were before any acknowledgement.
- When the first partition struck was not confirmed from the logs, and its waits rose only about when it healed. Hence the second.
- `replace-host` took 54 s, of which 41 s passed before the new machine was running.
- On the full disk all seven nodes stopped with `No space left on device`, failed in the same way at each new start, and rejoined by
  themselves once there was room.
- **One miss, by 0.3 ms**: the slowest single of the second partition, against the promised 2 s. The site's two machines lost their leads
  1.5 s apart, so it was two failovers in a row, with a third of the clients on a gateway that had been cut off. Why they were apart is not known.
- In four runs the bundles of one or two seconds waited for a second slot at a time when no fault began or ended. The one run whose logs were
  read shows no election then. A stalled machine would explain it, but that was not shown.
- A first run with no fault had a longest single of 2,037 ms. Its driver was started too late, was still signing, and sent up to 4.5 s late.

`init`, `host`, `admin`, `drive` and `report` needed no change to work across machines.

## Growth

Machines of 8 cores, and `growth.toml` in proportion: [journal/runs/scaling.md](scaling.md) has the setting and the summary. Several networks ran at once
on separate machines. With 100 ledgers the hub had three of the machines to itself. Where there were kills, the waits are the healthy ones.
CPU is the nodes' own, from `/proc`, over the timed part. **Every run that was checked had no violation, nothing lost and nothing failed.**

| build | ledgers | thousand tx/s | machines | groups, gateways | kills | singles p99 | max | bundles p99 | refused | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 12 | 30 | 3 | 1, 1 | | 1,039 | 1,115 | 1,094 | 0 | 208 |
| A | 36 | 90 | 9 | 3, 3 | | 1,170 | 1,385 | 2,739 | 0 | 268 |
| A | 100 | 250 | 24 | 8, 8 | | 4,801 | 13,877 | 28,319 | 386,445 | 364 |
| B | 12 | 30 | 3 | 1, 1 | | 1,032 | 1,078 | 1,094 | 0 | 163 |
| B | 36 | 90 | 9 | 2, 2 | | 1,069 | 1,147 | 1,295 | 0 | 176 |
| B | 100 | 250 | 24 | 6, 6 | | 1,134 | 1,292 | 3,474 | 0 | 187 |
| C | 12 | 60 | 3 | 1, 1 | | 1,114 | 1,200 | 1,295 | 0 | 126 |
| C | 36 | 135 | 9 | 3, 3 | | 1,442 | 1,987 | 6,725 | 495 | 160 |
| C | 100 | 250 | 24 | 8, 6 | | 1,115 | 1,210 | 2,105 | 0 | 188 |
| D | 12 | 30 | 3 | 1, 1 | yes | 1,037 | 1,084 | 1,138 | 0 | 178 |
| D | 36 | 90 | 9 | 3, 2 | yes | 1,189 | 1,378 | 1,426 | 0 | 191 |
| D | 100 | 250 | 24 | 8, 6 | yes | 1,141 | 1,224 | **1,417** | 0 | 191 |
| D | 100 | 250 | 16 | 8, 6 | yes | 1,173 | 1,736 | 2,124 | 0 | 175 |
| D | 100 | 250 | 12 | 6, 4 | yes | 26,785 | 36,750 | 34,299 | 883,645 | 242 |
| D | 12 | 90 | 3 | 2, 2 | | 1,109 | 1,200 | 1,323 | 0 | 116 |
| E | 12 | 120 | 3 | 3, 3 | | 1,101 | 1,238 | 1,367 | 0 | 97 |
| E | 36 | 150 | 9 | 4, 4 | | 1,115 | 1,210 | 1,372 | 0 | 151 |
| E | 100, no hub | 500 | 40 | 14, 12 | | 1,113 | 1,522 | 1,433 | 0 | 167 |
| E | 100, no hub | 1,000 | 86 | 20, 20 | | 2,862 | 9,112 | 3,950 | 14,440 | 169 |
| F | 100, no hub | 1,000 | 90, one role each | 22, 26 | | 1,365 | 3,386 | 4,015 | 352 | 176 |
| G | 100, no hub | 700 | 50 | 17, 18 | | 1,971 | 5,140 | 10,063 | 10 | 195 |
| G | 36 | 200 | 9 | 5, 5 | | 1,101 | 1,246 | 1,394 | 0 | 123 |
| G | 12 | 160 | 3 | 3, 3 | | 41,421 | 47,085 | 35,277 | 2,446,170 | 561 |
| G | 12 | 30 | 3 | 1, 1 | yes | 1,051 | 1,114 | 1,222 | 0 | 208 |
| G | 36 | 90 | 9 | 3, 2 | yes | 1,088 | 1,198 | 1,266 | 0 | 190 |
| G | 100 | 250 | 20 | 8, 6 | yes | 1,539 | **2,408** | 3,465 | 0 | 221 |
| G | 100 | 250 | 24 | 8, 6 | yes | 1,204 | **2,096** | **2,961** | 0 | 217 |
| G | 100 | 300 | 25 | 8, 7 | | 1,199 | 1,571 | 7,131 | 0 | 177 |
| G | 100 | 350 | 26 | 10, 8 | | 1,332 | 1,601 | 11,437 | 0 | 179 |

Three more runs have no report and no check. At 350,000 on 33 machines (E) the hub's chain could not be fetched. At 300,000 on 27 and 250,000 on 24 (G),
three and then four machines were lost for good, unplanned. In the first that left a ledger without a majority, and the second's report did not end in time.

### What changed between the builds

- **A to B: fewer, larger messages.** At 100 ledgers the nodes sent 250,000 messages a second, one for each transaction. Gateways and builders send a batch to
  every ledger each 16 ms, and ever faster as the slot nears, which is just when the ledgers need their threads. The gaps now grow with the number of ledgers:
  from 6 to 50 ms at 100. B also checks signatures eight at a time and keeps freed memory, so its gain is not this change's alone.
- **B to C: certificates grew with the cube of the ledgers.** The builder hashed a vote's shares again for each peer, and did most of it twice, because any pulse
  that arrived during the voting drew an instalment. Each vote's tree is now made once, and an instalment waits for the grace. Instalments fell from 12,204 to 64,
  and links were decided at 323 ms, not 468, though with eight groups and not six.
- **C to D: the read's deadline ignored singles.** The hub takes over 100 ms to cut 58,000 of them, so reads came near their 225 ms, and in 8 seconds of 20 some bundles
  waited for another slot. The deadlines now also move out with the busiest ledger's waiting singles.
- **E to F: `report` asked every gateway for a block** that took over 500 ms to come. Fetching the chains at 1,000,000 tx/s fell from 95 s to 26.
- E, F and G also carry other work, none of it aimed at these runs.

### Open

[`overload.md`](../overload.md) takes up the stalls and the collapse, and the last section repeats the target on a later build.

- **The target was met by D and missed by G**, on other machines and while more networks ran beside it. CPU a transaction was 14% higher, but it was 17% higher
  at 12 ledgers and no higher at 36, so slower machines and a slower build cannot be told apart. One sign points at the build: reads at 100 ledgers ended 20 to 60 ms after the hub's
  cut in B to E, and 90 to 150 ms after it in G. The two were never run on the same machines.
- **Some bundles stall after a sudden start.** In the runs at 300,000, 350,000, 700,000 and 1,000,000 the p99 of bundles falls by a second each second, so over 1% of
  them waited for the same moment, 8 to 17 s in. After it, at 300,000 and 1,000,000, most seconds had a p99 of 1.3 to 1.5 s. The cause was not found.
- **Well past its capacity a network collapses** rather than levelling off: 27,000 tx/s on machines that carry 120,000. The drivers sent 24 million retries and asked
  again for 92 million statuses, and the gateways used over half of the nodes' CPU.
- **A builder's failover costs its bundles up to two slots at 100 ledgers**, and at most one at 12. By reasoning, the new leader must first connect to every ledger.

## Again, after elections, admission and routing changed

Build 0cd0175, which has the work of [`failover.md`](../failover.md), [`overload.md`](../overload.md) and [`relaying.md`](../relaying.md).
**In all 24 runs the check found no violation, nothing was lost, failed or refused, and no node stopped by itself.**

### Faults

`tidewell.toml` with three gateways for 40 s, on three machines of 8 cores that each hold one replica of every group. *Close* has `delay_ms = 10` and no added delay. *Apart* is
three sites with a round trip of 40 ms, and `delay_ms = 20`. The driver had a fourth machine, with no added delay to any. Each run had a fresh network, and 359,459 transactions were checked in each.
Except for packet loss, the fault struck each machine in turn for about 5 s, each time at another point of the slot. The first to be struck led the builder group and four ledgers, and the others 4 to 13 groups.
Waits are in ms, close / apart.

| fault | longest single | bundles p99 | longest bundle | elections |
| --- | --- | --- | --- | --- |
| none | 1,053 / 1,115 | 1,032 / 1,327 | 1,091 / 1,366 | 0 / 0 |
| all its processes killed | 1,104 / 1,200 | 1,034 / 1,326 | 1,082 / 1,486 | 19 / 18 |
| power loss | 1,390 / 1,533 | 1,189 / 1,856 | 1,449 / 2,349 | 18 / 18 |
| silent power loss: cut off first, from clients too | 1,599 / 1,522 | 1,092 / 1,912 | 1,678 / 2,339 | 19 / 20 |
| paused | 1,419 / 1,493 | 1,133 / 1,550 | 1,408 / 1,860 | 18 / 18 |
| cut off; clients still reach its gateway | 1,567 / 1,638 | 1,180 / 1,539 | 1,475 / 1,769 | 20 / 19 |
| what it sends to the others is lost | 1,390 / 1,681 | 1,043 / 1,468 | 1,275 / 1,849 | 22 / 18 |
| what the others send to it is lost | 1,666 / **1,872** | 1,439 / 1,732 | 2,039 / 2,335 | 22 / 25 |
| the first machine loses 5% of its packets for 30 s | 1,441 / 1,290 | 1,185 / 1,423 | 1,389 / 1,514 | 0 / 0 |
| all three do | 1,506 / 1,492 | 1,661 / 1,632 | 2,287 / 1,802 | **15** / 0 |

- No single passed 2 s. The least room, 128 ms, was with a machine that could send but not hear. Three strikes a run do not find the worst point of the slot.
- By the logs, each of the 274 elections in the seven rows from the kill on replaced a leader on the machine just struck, within 1.2 s. There was no other.
- **With 5% loss on all three close machines there were 15 elections in 30 s**, though every leader was alive. Apart, where the timeouts are longer, there was none.
  By reasoning, a lost packet can silence a connection for TCP's least retransmission timeout of 200 ms, which is about the election timeout. That was not traced.
- A bundle can still need a second slot: the longest took over 2 s in five runs.
- Two more runs, the first with no fault, **missed the bound, with singles of 6,903 and 5,190 ms**. Their drivers were started too late, were still signing, and sent up to 10.4 and 8.8 s late.
  All later drivers were given 32 s to sign, not 13, and were at most 25 ms late.

### Growth

On 24 machines of 8 cores with five drivers, placed and struck as in D and G: 100 ledgers, 250,000 tx/s, 8 builder groups and 6 gateways. Both runs were on the same machines, of which the worst
lost 2 cores to strangers. 7,505,804 transactions were checked in each, and all nine bounds held.

| run | healthy singles p99 | max | healthy bundles p99 | max | all bundles p99 | max | refused | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,088 | 1,191 | 1,308 | 1,507 | 1,326 | 6,326 | 0 | 160 |
| 2 | 1,079 | 1,198 | 1,322 | 1,499 | 1,339 | 6,363 | 0 | 162 |

- The new admission refused nothing: no gateway counted an overload.
- Each run had two elections, one for each kill. The builder's failover no longer shows in the waits. The longest of all, 5.8 s for a single, touched the ledger that was killed whole.
- D and G were not run on these machines, so the build's part in the gain is not known. No higher rate was tried.
