# Scaling

**Every figure here is from an older build**, from before chains and the fixes of correctness. None was measured again; [performance.md](../../docs/performance.md) has newer runs on one machine.

They were measured on separate machines of 8 cores. Those are virtual and share their hosts with strangers, who took up to half of the
worst one's CPU, and their traffic goes through tunnels that use their own cores. Each figure is one run of 15 to 25 s.
They are AMD EPYCs. Those runs did not record which code checked signatures; the builds used the vector code on any processor that could run it.
That code is now off by default, and a signature costs about four times as much without it, so the default may need more machines.
[journal/runs/real-machines.md](real-machines.md) has every run, and the tests with power loss, partitions and bad disks.

**250,000 tx/s on 100 ledgers and 500 million accounts ran on 24 machines**: at 0cd0175, bundles' p99 was 1.33 and 1.34 s in two runs, with nothing refused.
Earlier builds, on other machines, gave 1.44 and 3.3 s. No run that was checked lost a transaction or applied half of one. Under overload, singles did take longer than the promised 2 s.

## The curve

[growth.toml](../../scenarios/growth.toml) in proportion: 5 million accounts a ledger, three replicas, a fifth bundles, and 30% of all traffic on
one hub ledger. A builder leader is killed for 5 s, and later a whole ledger for 3 s. *Healthy* leaves out what touched that ledger meanwhile.
Each cell has two runs, on different machines and builds. Nothing was refused in any.

| ledgers | tx/s | machines | builder groups | gateways | singles p99, ms | healthy bundles p99 | all bundles p99 | CPU µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 30,000 | 3 | 1 | 1 | 1,040 / 1,054 | 1,138 / 1,222 | 4,644 / 4,862 | 178 / 208 |
| 36 | 90,000 | 9 | 3 | 2 | 1,192 / 1,090 | 1,426 / 1,266 | 2,127 / 1,896 | 191 / 190 |
| 100 | 250,000 | 24 | 8 | 6 | 1,142 / 1,206 | 1,417 / **2,961** | 1,443 / 3,311 | 191 / 217 |

CPU is that of all nodes. It grows by 7% and 4% from the smallest size to the largest. The tunnels add 34 to 46 µs. On 20 and on 16 machines the
rate held too, but healthy bundles' p99 was 3,465 and 2,124 ms. The drivers had machines of their own, one for about 50,000 tx/s.

Those runs came before elections, admission and routing were reworked. The largest was repeated at 0cd0175, twice on the same machines, and met all nine of its bounds:

| ledgers | tx/s | machines | refused | singles p99, ms | longest healthy single | healthy bundles p99 | all bundles p99 | CPU µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 250,000 | 24 | 0 / 0 | 1,089 / 1,080 | 1,191 / 1,198 | 1,308 / 1,322 | 1,326 / 1,339 | 160 / 162 |

The old build was not run on these machines, so part of the gain may be theirs. With three machines and 8,000 tx/s, the same build kept every single within 1.67 s
through power losses, pauses, partitions, kills and packet loss, and within 1.88 s with the machines 40 ms apart, round trip.

## Ceilings

![p99 wait of bundles against rate](scaling.svg)

Without faults, except at 250,000 tx/s:

| network | highest rate with p99 within 1.5 s | beyond it | first bottleneck |
| --- | --- | --- | --- |
| 12 ledgers, 3 machines | 120,000: 1,367 ms | 160,000 collapses to 27,000 | The machines' CPU. Clients' retries then take half of what the nodes use |
| 36 ledgers, 9 machines | 200,000: 1,394 ms | not tried | None reached. The slot waits longest for the hub's cut, 100 ms |
| 100 ledgers, 24 to 26 machines | 250,000, once in two runs, and in both at 0cd0175 | 300,000 and 350,000 are carried with nothing refused, but bundles' p99 is 7 and 11 s | The hub leader's core thread, 65 to 90% busy. It cuts, reads and seals one after another, so more machines do not help |
| the same with no hub, 40 to 90 machines | 500,000 on 40: 1,433 ms | **1,000,000 on 90** is carried with 352 of 15 million refused; p99 is 1,365 ms for singles and 4,015 ms for bundles. 700,000 on 50 was worse: 1,971 and 10,063 ms | The core threads of gateways, builder leaders and payment ledgers' leaders, each about 70% busy, and the slowest machine of the moment |

So the stretch of a million is reached in rate, and missed in wait.

These runs came before admission was rebuilt ([journal/overload.md](../overload.md)). Since then three machines that are offered 320,000 tx/s serve 145,000 to 190,000,
where they had collapsed to 50,000 or less. Much of that is the load driver, which for those runs backed off. That has been undone, and these machines were not run again, so
nothing shows that they withstand clients which do not. The long waits at 300,000 came from missed reads of the hub; on a hub alone, bundles' p99 fell from 6 to 20 s to under 3 s, with a tenth
of all refused. Those at 350,000 seem to be one stalled connection of a driver, whose cause is not known. Nothing above 250,000 was run again on the large networks.

## On paper, at 1,000 ledgers

Reasoned, not measured. With ten times the traffic there would be 80 builder groups and 60 gateways.

1. **Messages.** Each gateway and builder group pings each ledger 10 to 20 times a second, and sends it about 30 batches. That is near 100,000
   messages a second for one thread, ten times today's, with one bundle in a batch. Gateways would have to serve a subset of the ledgers, and
   bundles be routed to groups by the ledgers that they touch, not by their id alone.
2. **Votes.** For each link a ledger checks one signature for each peer with which it shares a bundle. That never exceeds its own parts, but it tends
   to one for each part, on its core thread. The same routing would shrink it; so would checking in batches on other threads.
3. **The hub.** 30% of that traffic is ten times what one ledger's thread can do. It has to be split into several ledgers.
4. **Connections.** A gateway that looks for leaders dials 3,000 replicas, and so does a new builder leader before its first slot.

## On your own hosts

Describe them as in [deploy/example.toml](../../deploy/example.toml), with `expose = ["rpc", "monitor"]`. Give three of them `runs = []`, and name those
for `payments-0` in `[placement]`. Each host needs 8 GB of memory and 5 GB of disk.

    superbuilder init hosts.toml --scenario scenarios/growth.toml --out growth    # prints the gateways' URLs
    superbuilder host FOLDER --found                                              # on each host, with its folder

On each of five other machines, with `I` from 0 to 4, and the same `START` in seconds since 1970, two minutes ahead:

    superbuilder drive scenarios/growth.toml --set duration_s=25 --gateway URL,URL,... \
        --share I/5 --start-at START --record record --serve-record 0.0.0.0:9100

Timing begins 5 s after `START`. Inflict the faults yourself: these runs killed the leader of `builder-2` at 7.3 s and all of `marketplace-1` at 16.3 s,
with their `host` commands paused meanwhile. Then, on a machine with 32 GB:

    superbuilder report scenarios/growth.toml --set duration_s=25 --gateway URL,URL,... \
        --from DRIVER:9100,DRIVER:9100,... --outage marketplace-1:16.3:21 --html growth.html

`--rate-factor`, given to both, changes the rate. For other sizes, edit `[network]` in a copy of the scenario, and move enough traffic from the `hub-` streams
to their namesakes to keep the hub at 30%.
