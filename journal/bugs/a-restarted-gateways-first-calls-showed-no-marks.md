# A restarted gateway's first calls showed no marks

## What happened

The independent trial `unprotected` has a ledger answer singles without its archives. It then puts the ledger back on old disks while every gateway is down, and lets it go on.
The gateways start with their notes and marks intact, so the ledger must answer none of their calls before it has judged those marks.

In one run it answered one. A client asked for an acknowledged single 90 ms after its gateway had started, and was told *unknown*. The ledger stopped 0.4 s later, and the override listed the single as `lost`.
The code is the same in 0.3.0, and rounds have no part in it.

## The cause

A gateway's calls carry its marks of their group. It handed those marks to its caller only after it had dealt with a message from that group.
If the first message after a start was the leader's pong, the calls that had waited for a leader left at once, with no marks. A save among them would have been taken by the forked ledger.

Usually a follower's *not leading* comes first, or no call is waiting yet. That is why earlier runs and seeds did not show it.

## The fix

The gateway hands over its marks whenever it takes a description of the network, and so before its first call.
The test is `a_call_that_waits_for_a_restarted_gateways_first_pong_shows_the_marks_on_its_disk`. Without the fix, that call shows no mark.
