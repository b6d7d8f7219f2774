# Sites: placement, and leads that go home

## The problem

A host could name a `site`, and `init` put each group in as many as there were. But nobody was told whether that was enough: two sites, four replicas, one gateway or a `[placement]` each leave a site that cannot be lost.
With a site dark, `replace-replica` quietly put a second replica of three into one of the others. And after a site's return, the other two led everything until the operator ran `spread-leaders`.

## Placement

One function says which sites a group cannot do without: those that leave it no majority, or leave no gateway. `init`, `status` and every `admin` change print its answer.

| what `status` fails for | verdict |
| --- | --- |
| any group that depends on a site | Rejected. A network in two sites, or with a ledger kept in its region, would never be well again, though it was in 0.1.0. |
| nothing | Rejected. A replica that was put anywhere in an emergency would be forgotten. |
| **a group that once could lose any site, and now cannot** | Chosen. The operator's `deployment.toml` remembers those groups. The others get a line and no failure. |

`replace-replica` and `grow` refuse to end that property when they choose the hosts themselves. With `--on`, and in an override or a restore, they never refuse: those are emergencies.

## Who should lead

| option | verdict |
| --- | --- |
| Run `spread-leaders` on a timer | Needs the operator's keys to be online. |
| A rule from the network file, such as the lowest number | Fights `admin lead`, and gives the lead back to a replica whose callers had driven it away. |
| **A *home* for each group, gossiped with the replicas' reports** | Chosen. It needs no log entry and no knowledge of sites, since `init` has spread the first leaders. |

The home is replica 0 until the operator names another. An election, a restart and a hand-over for slowness leave it alone. The lead goes back once the home has been healthy and about as quick as the leader for 30 s, plus up to 10 s
by chance so that a site's groups move one by one. The wait doubles with each return, up to 16 minutes, until the home has led for 10. A leader that goes because its calls get lost takes the home with it, since no replica can see when that is over.

The hand-over begins when the slot's link is settled, and otherwise 700 to 800 ms into the slot. In the simulator at 15 ms each way, with links that close at 400 ms, the longest waits in ms were:

| | single | bundle |
| --- | --- | --- |
| all cities up | 1,092 | 1,257 |
| one city dark | 1,096 | 1,260 |
| while all four leads go home | 1,095 | 1,314 |

On real processes, `failover-at-peak.toml` at 3,200 tx/s, with its faults moved early enough for the leads to return, refused nothing. On a busy machine, no second's p99 in that period was over 1,270 ms. A return at a peak was not timed.

A wrong guess: at first every complaint moved the home. But a sudden rise of all delays made a builder complain of lateness, and that group's lead never came back. Lateness now moves the home only if it comes again after a return.

The home is not on disk. If every replica of a group restarts at once, it is replica 0 again, or else whoever is elected.

## A city goes dark

`stories/sites.rs` has five replicas in three cities, 15 ms apart, and no stated delay. The city with **every** leader stops silently. Times are ms into the slot, for a link of one batch, with no time for computing.

| step | calm | dark at 0 ms |
| --- | --- | --- |
| elected | | 273 to 279 |
| cut | 27 to 32 | 349 |
| read | 65 | 384 |
| link logged | 97 | 418 |
| sealed | 162 | 484 |
| voted | 192 | 518 |
| decided | 223 | 552 |
| settled | 286 | 616 |

Each step is one or two round trips, and nothing waits for a timer. A commit and its copy to the archives follow one another, but the copy overlaps the round trip in which a majority confirms the state, so sending it earlier would gain nothing.
The failover is 200 ms of silence, the last heartbeat's 15, a pre-vote and a vote. Then the new leader commits its first entry and the cut. Only the silence could be shorter, and it is what keeps busy leaders from being deposed. So **nothing here was shortened**,
and known issues 15, 16 and 38 stand.

Over 20 such losses, at each tenth of a slot and with either kind of link, nothing was refused. The longest single took 1,446 ms and the longest bundle 1,645. At worst, the bundles sent during 150 ms took over 1,500, which is 0.25% of a minute's.

The simulator has no connections. A real one takes two round trips to open, and a new builder leader with 100 ledgers of five would open 500 at once. So where the delay is 5 ms or more, every replica dials the peers that it would need as leader, spread over 10 s.
That gain is reasoned, 60 ms for each direction at 15 ms, and **not measured**: the lab's delays do not apply to handshakes. It costs about 35,000 idle connections in all for `nation.toml`.
