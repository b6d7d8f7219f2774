# One faulty builder replica could stop a ledger

Found by: a review of the ledger, with a faulty builder on real processes.

**How it showed.** On real processes, with one builder replica's keys. Each test is in `crates/roles/ledger/tests/costly_builder.rs`.

| the replica | before | cause | fix | rerun: longest single |
| --- | --- | --- | --- | --- |
| never settles its links | 4.5 GB, and the ledger stayed stopped once the replica was gone | Nothing bounded open links. | A group with four open has all its parts put off. | 1.08 s in 40 s, and 1.1 GB |
| offers one heavy bundle 262,144 times | 50 of 87 singles over 2 s | Keys were fetched before any weight was charged. | No more is fetched than could be run. | 1.03 s |
| says in each slot that it has lost a link | 1.8 GiB of log in 40 s | One line for each part. | Twenty, and their count. | 1.04 s, and 223 KiB in 15 s |
| lists one part ten million times in a vote | a second of the leader's thread | The list was hashed before its order was checked. | The order comes first. | 1.00 s |

The reruns were of a development build, on a busy machine.

**Trying to break it.** A bad certificate, or bytes that are no message, still wrote a line each. Now each kind writes one a second.
The bound on open links does not stop an honest group for good: every pulse of the ledger lists them, the group answers with the certificates, and the next
link after that is taken (`a_group_that_has_left_four_links_open_is_served_again_once_it_settles_one`).

Two of the tests compared real durations. They now count the keys that are hashed, and the bytes that are allocated. Without the fixes that is 26 million keys against a bound of 1.1 million, and 1.26 GB against 0.17.

**Cost.** While four links of a group are open on a ledger, that group lands nothing there. By reading, an honest one gets that far only if its offers
arrive and its certificates do not. The node's log names only 20 bundles of a lost link.

**Left.** Nothing limits how many messages a peer sends.

**An independent reading** of the fixes and of the counted tests found no flaw. The counted bounds are tighter than the timed ones, which allowed three times as much.

**An attempt in the simulator** kept every certificate from a ledger for up to about a minute, while its leader and the builders' were killed (`links_that_stay_open_…` in `stories/random_faults.rs`).
In 80 stories every single took under 2 s, and no hold stayed. The simulator does not count CPU time, so that says nothing of the other three cases.
