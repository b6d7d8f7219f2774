# Admit by the rate that is achieved, and refuse before spending

## The problem

In an overload on machines that were short of processors, clients heard *outcome unknown* for seconds on end (bug 602). With a third of the processor time
taken away, no bundle landed while it lasted in two runs of three. Threads' own accounts showed why: signature checks run at a low priority, and waited 50 times as long as they ran.

- A leader began every check at once, so nothing could be refused after that. Its queue had no deadline.
- A gateway gave up after 2 s, which freed its window, and sent more. Clients sent copies, which were checked again.
- The windows' floors were 1,536 of weight, and 6,144 more for light senders. On three cores that is seconds of work.
- The builder forecast its line from the link's limit, which says nothing under rounds.
- Late pongs sent calls through followers, and then made the leader look as if it lost calls.

## What is built

| change | replaces |
| --- | --- |
| A builder's line, and each ledger's, is forecast from the most weight that has ended in one of the last slots. It *stands* once some of it has waited a whole slot. A burst may wait three slots, or two under rounds. | The link's limit, and separate counts for ledgers |
| Light senders share the room beyond a long line by the rule of space, so the lightest are refused last. | First come, first served |
| Calls wait ahead of their checks, which hold 150 ms of work. A call that has not begun after 1.5 s is refused, and so is a single that would miss its last cut at the checks' present delay. | A queue only for a builder's busy senders |
| A leader remembers for 2 s what has passed a slow check. A copy of that is not checked. | The list of late singles by id, which needed the check first |
| A gateway's window falls to 64 transactions once an answer is late. Light senders pass it by one window at most. | Three floors and a fixed bypass |
| A save is not given up while its leader goes on saving, for up to 5 s. | |
| An entry waits for half of the time that checks take, up to 50 ms. | |
| A follower gets copies of checks only while it returns them in time. | Copies to every follower |
| A detour must have overtaken the present way, by 200 ms if other ways have been late too. Such a group may also be silent for longer before it counts as lost. | Any prompt pong after a late one |

## Measured

Five ledgers, three archives and three gateways share three cores, with files in memory. They carried 11,000 tx/s with none refused; no higher rate was tried. The load steps from 3,000 tx/s
to the rate given for 10 s. A bystander sends 40 transactions. *Before* is f5a4744f, without rounds. *After* is 8ab1058d, with rounds and that morning's other changes.
The two ran in turn, on a host whose speed changed by up to a factor of two.

| 30,000 tx/s | before | after |
| --- | --- | --- |
| served a second | 9,613; 7,803; 5,868 | 14,508; 8,921; 8,026 |
| calls given up | 237; 690; 813 | 0; 0; 0 |
| singles over 2 s | 1,163; 815; 832 | 44; 36; 31, all from the first second |
| bundles' p99, s | 5.0; 7.0; 10.9 | 2.7; 2.9; 2.7 |
| the bystander: unknown | 3; 6; 18 | 0; 0; 0 |
| the bystander: refused | 9; 4; 14 | 3; 8; 8 |

| 20,000 tx/s, frozen a third of the time in bursts that average 50 ms | before | after |
| --- | --- | --- |
| served a second | 2,759; 3,508; 1,337 | 6,301; 6,213; 9,736 |
| of those, bundles | 230; 0; 0 | 1,067; 1,595; 2,592 |
| calls given up | 416; 396; 195 | 7; 16; 0 |
| singles over 2 s | 2,113; 1,462; 3,543 | 218; 171; 9 |
| calls through followers | 592; 1,318; 387 | 5; 18; 103 |
| elections | 3; 3; 1 | 0; 0; 0 |
| the bystander: unknown | 17; 17; 16 | 0; 0; 0 |
| the bystander: refused | 14; 10; 17 | 4; 6; 4 |
| singles refused from 3 s after the end, of 4,784 | 60; 0; 2,847 | 223; 65; 73 |

So frozen, 7,500 tx/s got 6,504 served. Without that, the worse runs serve 73% and 81% of 11,000, which **misses** nine tenths, though the host was slower then too.
Reading what it then refuses costs a gateway about 17 µs a transaction, which is a seventh of these cores.

`overload.toml` at 9% of its rates on four cores had 2, 1 and 0 elections, against 1 in one run before. The one that was traced was a leader that heard no majority.
Before, frozen leaders also handed over since "calls keep getting lost", in two runs of three. After, none did. `overload.toml` applied 90,166 to 124,056 singles, against 63,901, and no bundle failed, against 8,413.

## Steps, and what failed

One run each, at 30,000 tx/s, so only large differences mean anything. The changes were not measured one by one.

| | served | note |
| --- | --- | --- |
| Calls wait ahead of checks, and windows fall to 64 | 7,801 to 8,233 | No call was given up. But the nodes' own threads spent the cores on small entries. |
| A floor of 256 instead | 11,061 | Bundles waited twice as long for their acknowledgement, and the bystander was refused more often. |
| Checks at normal priority | 19,442 | No bundle landed for 7 s, and 4,134 singles took over 2 s. |
| Checks at `nice` 5 | 12,488 | When frozen too, 1,270 singles were late, against 141. |
| Entries wait for slow checks, and windows fall at the first late answer | 10,044 to 11,325 | This is what was kept. |

## What it costs, and what is left

- In the simulator, with failing leaders 20 ms apart, 51 of 6,247 singles took 1.2 s or more, against 24 to 31. With the changes to detours taken out it was 41. None took 2 s.
- Late singles are counted from their first attempt. A second gateway cannot know of that, and no node can time a socket that a starved gateway has yet to read.
- A freeze of several hundred ms still looks like a cut, and a refusal of a call that was sent twice must still be told as *outcome unknown*.
- Late archives still make gateways write tails, up to 1 MB in these runs. Rule 14 needs that, and waiting longer would take the time from singles.
- A call that is given up after all leaves its gateway's window. Only the leader still counts it.

## Measured again

This was after sheets and early singles. On a quiet machine of 32 cores without IFMA, each scenario ran whole and once. The later build has [two fixes of the gateway's queue](bugs/an-overload-that-proved-itself.md), and also faster signatures, other rounds and thin LTO.

| singles applied | `4fe36d3e` | `b26c804d` | the bound |
| --- | --- | --- | --- |
| `overload` | 1,265,000 | 1,930,000 | 1,310,000 |
| `starved-overload` | 995,000 | 1,311,000 | 873,000 |

The later build met both files' bounds, so no single took over 2 s. That machine served 145,000 tx/s when it was offered 170,000.

The small network of three cores ran on a busy host, whose speed changed by half from run to run. It carried 12,300 to 12,800 tx/s with next to nothing refused, and 6,500 to 7,400 when frozen for a third of the time.
The middle column is `b26c804d` with those two fixes taken out, so the last two show what they do by themselves.

| served a second | `4fe36d3e` | without the two fixes | `b26c804d` |
| --- | --- | --- | --- |
| offered 30,000 to 45,000 | 10,245; 8,796; 9,431; 14,232; 11,602 | 12,367; 13,310; 13,838; 13,620; 15,229 | 15,058; **7,979**; **1,906**; 14,393; 13,004; **5,848** |
| singles over 2 s | 82; 0; 0; 0; 0 | 0; 24; 0; 23; 21 | 0; **3,299**; **3,529**; 34; 290; **1,528** |
| offered 15,000 to 21,000, and frozen | 5,327; 6,093; 9,153; 7,092 | 7,751; 5,635; 5,088 | 6,319; 6,203; 6,785; 9,745; 7,927 |
| singles over 2 s | 89; 0; 0; 0 | 0; 231; 3 | 0; 16; 216; 0; 7 |

Three seconds after the end, waits were normal in the runs where that was looked at, and two frozen runs still refused 29 and 161 singles of 4,828. **So three cores still miss nine tenths in their worse runs, and the 2 s.**

Where a steady overload's time went, by two profiles at 11,000 and 30,000 tx/s: gateways took 6 more points of the processors, at about 9 µs for each transaction that they refused. The second check of singles took 4 more,
since refusals bring a ledger under the 2,000 a second at which it runs. No core was idle. Neither was changed: a gateway must read a transaction to know whose queue it is for.

### A storm of retries

The three runs in bold had 149,000 to 663,000 retries, where the others had about 25,000, and gateways took up to half of the processors. By reading, a gateway that misses the driver's ping is sent nothing more, and all that waits on it goes to the next, which then misses its own.
`4fe36d3e` did that once too, when frozen and offered five times its capacity.

Three runs of six against none of ten suggested that one of the two fixes had made it likelier. So a forecast of over 4 s was made to count as early as it did before, and one build of that was then run with each fix on and off, in turn. It was offered 45,000 tx/s for 5 s.

| | neither fix | the later forecast | the usual time | both, as released |
| --- | --- | --- | --- | --- |
| served a second | 13,058; **2,235**; 14,746; **5,594** | 10,581; 8,605; 9,011; 6,266 | 10,369; 12,517; 9,485 | 12,820; 11,599; 9,892; 11,592 |
| singles over 2 s | 2; **229**; 0; **450** | 29; 38; 0; 74 | 0; 0; 21 | 0; 0; 20; 53 |

The two runs in bold had 81,000 and 41,000 retries, and no other over 22,000. **So the storm needs neither fix, and is not cured.** The runs are too few to say whether the fixes change its odds.
