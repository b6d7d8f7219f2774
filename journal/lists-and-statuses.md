# The list of lost singles, and what they read as

## A listed single read as `expired`

An independent check put an unprotected ledger back, and let it run before the gateways started. It decided a noted single again, and was stopped only then. The override listed that single as lost,
and its status stayed `expired`. It could have landed too, and an owner who believed the list would have paid twice.

That cannot be prevented. With one gateway down and one up, the ledger must serve singles, and only the one that is down knows better.

The list looked at the notes, and the command that it logged looked at the statuses, each by its own rules. Now there is one comparison: what was told, against the status in the recovered log, read from disk if it has left memory.

| the log has | the single |
| --- | --- |
| what was told, or an outcome where it was told only as saved | is not listed |
| no trace, another failure, or it is pending though told as final | is listed, and fails as `lost` |
| it as applied, and something else was told | is listed apart, with its block, as not to be signed again |
| a status that is pruned or unreadable | makes the list incomplete |

**A wrong guess.** A new story passed with a complete list where an incomplete one was expected. Its gateways had started after the fork, so their first marks were of the recovered log, and they looked as if they had never stopped.
Calling every list incomplete after a fork failed two stories in which the gateways had run throughout. So after a fork a gateway counts only if it started before the earliest lost mark, and holds one.
If the list is then incomplete, every earlier id with no trace is in doubt, since the time of the fork is not known.

## A list looked complete beside a gateway on an old disk

A restart of a gateway was doubted only if some gateway remembered that the ledger had been unprotected. Now the replicas of the builder groups remember that too, in memory, and act on none of it.
`the_list_is_incomplete_though_every_gateway_is_put_back` was an expected failure, and passes.

**The rest cannot be known.** In one run a ledger and the gateways die at some moment. In the other they are cut off from all else at that moment, serve for a minute, and the gateways' disks are then put back.
The ledger's disks are lost in both, and every node sees the same. No note that a gateway could write tells them apart, since the copy has all that was written before it.

| answer | cost |
| --- | --- |
| Ask for consent, and doubt every id of that time. | Every override after a power cut, or after hosts were restarted, would say that data may be lost, and leave refused transactions in doubt for good. Promise D1 and its check forbid that. |
| **Go on, and name the gateways on whose disks the list rests.** | Chosen, though it can still breach promise D2, and is an expected failure. Only the operator knows whether a disk is a copy. If it is, emptying it first makes the list incomplete and those ids doubted. |
