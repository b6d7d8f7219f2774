# A leader whose link dropped large packets kept the lead

**Found by** an independent test on real processes, which dropped every packet of over 1,450 bytes on the links of one ledger's leader. No bundle landed until the fault ended. 0.2.0 had moved the lead in about a second.

## Cause

On TCP, a large message that cannot get through also holds up all that follows it, until the connection is made again 1.2 s later. So the caller's pings fall silent too. It finds another way to the leader, through a follower, and sends the call again, which stalls that way in turn.

[The fix for elections in an overload](409-late-singles-and-elections-in-an-overload.md) counted a call as lost only if a ping on its own way missed it, or if it was 500 ms old. The first never happens here. Nor does the second, since the age was that of the last attempt, and each new way brought a new attempt after about 200 ms. So nobody complained.

The stories did not notice, since they dropped only the large message, and let the pings behind it pass. The commit was found by reading the caller's changes, and confirmed by a story that stalls the whole connection.

## What each step gained

The stories are in `lossy_leader.rs`. Each figure is the longest wait over ten phases of the slot.

| step | a bundle, ms | a single, ms |
| --- | --- | --- |
| 0.3.0 | never, in 30 s | 12,057 |
| Pings also ask after a call's first attempt, and its age counts | under 3,000 | 4,155 |
| Overtaken calls count towards how long the trouble has lasted, though only a lost one leads to a complaint | under 3,000 | 2,255 |

On real processes, with the fault for 12 s at 500 bundles a second, 0.3.0 stalled for all of it in two runs of four. After the change, the longest wait was 1,088 to 1,120 ms in four runs of four. The machine was busy in all eight.

Counting every overtaken call as lost, as 0.2.0 did, was not tried again: it deposes leaders that are merely busy.

## What was left

If every call fills a packet, all ways to the leader stall within 400 ms, and no complaint can reach it. That became [bug 836](836-no-way-was-left-for-a-complaint.md).
