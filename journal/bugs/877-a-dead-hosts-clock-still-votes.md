# A host that was switched off kept its clock's vote

Found by: an independent check of clients' records.

## How it showed

A network has three hosts, each with one replica of every group, one archive and one gateway.

1. Set the third host's clock 60 s ahead, and wait 23 s. It is outvoted.
2. Kill that host, and wait 5 s.
3. Set the first host's clock 60 s ahead, and wait 24 s.
4. Send singles that expire 30 s from the true time.

They were refused as `expired` (1010), in both of two runs on real processes. If the dead host's clock had been right, they landed, also in both of two runs.
Only one running clock is wrong, which should do no harm.

## Cause

A group's time is the median of its voters' clocks, and `voters_clocks` in `crates/infra/replica/src/consensus/gossip.rs` counted a peer's last offset however old that is. So the dead clock and the running one were a majority.

## Fix

A silent voter has no say if its clock was over a second from the group's time when it was last heard. The two that are left are then told apart as any even number is.
A silent voter that was right keeps its vote, since that is what outvotes the next wrong clock.

A dead gateway's last word still counts towards the time that most gateways have not passed. That can only put off an expiry, and was left.

## Test

`the_wrong_clock_of_a_host_that_is_switched_off_has_no_vote`. It first runs the same story with a right clock on the dead host.
