# No way was left for a complaint

**Found by** an independent test of the system's limits. It is [bug 601](601-a-wrong-mtu-kept-its-leader.md) for the third time.

**How it showed.** Packets of over 1,400 bytes were dropped on their way into one site. A ledger that led there, with bundles and no singles, kept the lead for all 20 s, and no bundle landed on it.

**Cause.** A large call stalls its connection, and the caller sends it down each other way in turn. So the evidence for a complaint, which came in pongs, and the complaint itself both needed the very connections that the fault destroys.
Each earlier fix had only moved a timer in that race.

**Fix.** The proof that a leader cannot be reached must not travel where calls do. A follower sends its leader nothing long on the channel of the log, so it reports there each ping that it passes on.
A leader that has such reports of a caller for 200 ms and two round trips, and nothing from that caller by any way, takes that for a complaint. The rules for complaints then apply: more callers must complain than are served, and each hand-over waits longer.
Callers are unchanged. A follower reports nothing while its own connection to the leader is behind but moving.

| other option | why not |
| --- | --- |
| The caller complains to the followers. | It cannot tell this from a leader that is dead or paused. The leader can. |
| One way is kept free of large calls. | Callers share the followers' connections, so another caller would stall it. |
| A connection that stalls is made again with small packets. | Not tried. It would also let that site's followers and archive keep up, which they still cannot. But any partition looks the same at first, and small packets would then cost speed for good. |

**Now.** On real processes the lead moved within a second, and the longest bundle took 1.1 s. The singles of known issue 14's story are in time too.

**Cost.** One short message for each ping that a follower passes on, which it does only during a search. The message is new, so format 11 keeps the bug.

**Tests.** `a_leader_whose_link_drops_large_packets_passes_the_lead_on_though_its_ledger_has_only_bundles` and `singles_are_in_time_though_each_large_call_stalls_its_connection_to_the_leader`, which were expected failures.
`e2e/edge/wrong-mtu.test.mjs` drops real packets, with bundles, with singles and with both. The bug is a race, and without the fix its case of bundles failed in one run of two.
It passed in every run while its load came in batches: it takes many small calls, probably since the pings that ask after them then become large too.
