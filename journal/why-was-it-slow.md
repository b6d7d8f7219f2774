# Why was it slow?

## The problem

With a ledger frozen, 34 checkouts of 300 took over 2 s. Nothing was logged, and Prometheus showed a p99 of 95 ms, because every histogram measured a step of a slot, and none a client's wait.

## Who can say

| option | why not, or why |
| --- | --- |
| The builder's leader logs its oldest bundle, with what `sb_getStatus` would say | It can tell a hold from a line. But it says nothing when it is itself frozen or replaced, and cannot see the time before saving. |
| The gateway asks for the status of one slow bundle a second | It adds calls just when a group is struggling, and explains only that sample. |
| **The gateway explains each wait from what it already sees** | Chosen. It knows when the bundle came and was saved, and which groups missed its pings. It sends nothing, so every slow transaction is counted by its cause. |

A gateway keeps a set of each pending bundle's ledgers, in 16 bytes. Without that, one ledger that is down for an hour would be blamed for every slow bundle of that hour.

The first version made a group's counter when that was first blamed. With a real Prometheus and a ledger frozen for 3 s, the panel stayed at zero, since the series was born with its whole count. Now every cause starts at 0.

## What it cannot tell

- A line, a hold and a veto are all `turn`. So is a ledger that answers pings but votes late.
- It remembers a group's last silence and its present one. A wait through many short silences may be put down to `turn`.
- A wait is counted when it ends. While a ledger stays down, `backlog` and `pending` show it.
- The bound is a slot and a half, since a gateway does not know whether the network has rounds. The histograms show anything shorter.
