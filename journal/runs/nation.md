# A nation's peak, on separate machines

## The questions

Each was written before its machines were borrowed.

1. **14 machines of 4 cores.** Are the fsyncs right? One machine cannot drop what was written and not synced. So: cut the power of all hosts at once
   under load, and destroy the machines of all five replicas of the hub. Also, what does a bundle wait with 30 ms between the cities alone, when no thread is busy?
   One machine can only delay every pair of nodes alike.
2. **48 machines of 8 cores, and 5 drivers.** What limits the whole scenario? Its 500 replicas need 120 GB for their accounts alone, and the hub's signatures take a quarter of one 32-core machine.
3. **18 machines of 8 cores, and 2 drivers.** At the full rate the hub answered no builder's read, though its thread was 60% busy. What does it wait for? This is the hub's traffic alone.
4. **48 machines again, and 4 drivers.** With unconfirmed bases, four builder groups and 32 hosts for the small ledgers: does the hub answer its reads, and at what rate does the wait come within its bound?
5. **The same.** What is the wait once the city is lost and every commit needs all three replicas that are left? The run that was to show it found an unfilled archive instead.
6. **The same.** The slot after the loss was late, on a host with three new builder leaders. Is it on time if each builder replica has a host to itself?
7. **The same, and the 14 small machines beside them for a while.** The released build: the full rate twice, the highest rate that meets the bounds twice, and question 1 again, since the storage code has changed.
8. **48 machines of 8 cores, five drivers and one for the audit.** Release 0.4.0 decides bundles in rounds, but only with one builder group. Up to what rate does one group meet the bounds, when the leaders' city falls silent?
   What do several groups reach at the full rate, and which thread is the limit in each case? The 500 replicas do not fit on one machine.
9. **The same.** Question 8 on the released code, once its findings had been worked on.

## The machines

They are virtual AMD EPYCs that share their hosts. In most seconds the worst of the 48 lost about three of its 8 cores. Traffic goes through tunnels on their own cores, so the machines used 40 to 55 cores more than the nodes did.
Memory that is freed goes back to the host within seconds, and takes about 2 s a gigabyte to touch again. Signatures were checked by the default code, and `delay_ms` was stated as 15. The drivers had no added delay to any city.

The city is lost by SIGKILL, as the scenario says, so its connections are closed. **No run had a city go silent.** From run I on, each site's hosts were ranked by what they lost to strangers in 5 s, and the quietest got the gateways, archives, hub and builders.
The event has 1,500,000 seats times the rate's factor from run G on, so that it always sells out in second 45.

## The whole scenario

Waits are in ms. The hosts are those for gateways and archives, for builders, and for the small ledgers; the hub always had five. No checked run lost a transaction.

| run | build | thousand tx/s | seconds | city lost | groups, gateways | hosts | bundles' p99 | longest single | refused | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 8637c16d | 75 | 14 | no | 8, 9 | 9, 10, 24 | 1,781 | 1,743 | 0 | A driver was 1.8 s late. |
| B | the same | 250 | 18 | yes | 8, 9 | 9, 10, 24 | | | 13% at one driver | No part landed on the hub for 10 s. **Not checked**: the chains came too slowly, and are now fetched 128 at a time. |
| D | unconfirmed bases | 125 | 15 | no | 4, 6 | 6, 5, 32 | 1,684 | 1,772 | 0 | |
| E | the same | 250 | 12 | no | 4, 6 | 6, 5, 32 | | | 21% at one driver | Only profiled. |
| F | the same | 62.5 | 40 | yes | 2, 6 | 6, 5, 32 | 62,228 | 1,900 | 0 | [An archive had never filled](../the-hub.md#an-archive-that-never-filled). See below for its violations. |
| G | the same | 50 | 60 | yes | 4, 6 | 6, 5, 32 | 1,785 | 1,702 | 0 | The slot after the loss was decided at 878 ms, with three new builder leaders on one host. |
| H | the same | 60 | 60 | yes | 2, 6 | 6, 10, 27 | 1,945 | 4,494 | 0 | Not explained; see below. |
| I | ecd6d12e | 50 | 60 | yes | 2, 3 | 9, 10, 24 | **1,442** | 1,828 | 0 | All ten bounds met. |
| J | the same | 50 | 60 | yes | 2, 3 | 9, 10, 24 | **1,429** | 1,496 | 0 | All ten bounds met, on the same machines and a new network. |
| K | the same | 250 | 60 | yes | 4, 6 | 9, 10, 24 | 44,608 | 3,195 | 4,057,851 | 180,000 a second served. The event did not sell out. |
| M | the same | 75 | 60 | yes | 2, 3 | 9, 10, 24 | 1,927 | 1,498 | 0 | About 1,430 until the loss, and 2,874 in the worst 5 s. |
| P | the same | 125 | 60 | yes | 4, 6 | 9, 10, 24 | 1,876 | 3,788 | 0 | A replica of the hub was emptied in second 2, and was ready in second 11. |
| L | the same | 250 | 60 | yes | 4, 6 | 9, 10, 23 | 11,713 | 3,116 | 3,228,006 | 195,000 a second served. The emptied replica was ready in second 14. |

Runs K and L each had 16.3 million transactions checked, with no violation. No rate between 50,000 and 75,000 was run on the last build.

**Run F's check reported 154,975 violations, by a mistake in the command.** It was told of 260,000 seats, and the network had 1,500,000. It found 337,180 sold, and objected to exactly the 77,180 beyond its number. The check was not repeated with the right one.

## The hub alone

On 18 machines with 122,000 tx/s for 13 s, before [the changes](../the-hub.md), about 30% were refused. The leader's thread was 71% busy, and its followers' 48 to 82%, with turns of up to 469 ms. That run was profiled and not checked.
On one contended machine `hub.toml` gave a result only at a tenth of its rate, without its fault, and with 15 ms between all nodes: a p99 of 1,601 with three builder groups, and 1,575 with one.

## Power and lost machines

Eight ledgers of five replicas on 13 hosts of 4 cores, at 20,000 tx/s. A power cut drops all writes that were not synced. Each run was checked in full, with **no violation and nothing lost**.

| build | fault | checked | refused | back after |
| --- | --- | --- | --- | --- |
| 8637c16d | all hosts lose power, and are started about a second later | 799,667 | 77,584 | 5 s |
| the same | the hub's five machines are cut off and destroyed; `admin override payments-0 --on HOST` | 1,000,461 | 94,461 | 10 s from the command |
| ecd6d12e | both, 30 s apart | 1,701,128 | 367,215 | 5 s; 36 s from the command |

The hub was not grown back to five replicas.

## Not explained

- **In runs H and P, singles took up to 4.5 and 3.8 s before the city was lost**, from about second 8 for 17 and 7 s. Their acknowledgements were late, far beyond any lateness of the slots. Both times a host with a gateway and an archive was losing about three cores,
  and the busiest gateway's thread grew busier. In P the hub's replica was filling too. It was not traced. This is known issue 62.
- The second recovery spent 29 s fetching and applying the checkpoint and the log, and the first 6 s. It came later in its run.
- One machine vanished while run L's network was being founded. Whether it was taken back or ran out of memory is not known. It had 22 replicas of small ledgers, in the city that was to be lost.
- The hub's emptied replica had one turn of 3.2 s while it caught up.
