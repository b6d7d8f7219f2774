# The commit rule: log the votes, and let applying them decide

## The problem

A bundle is committed exactly when all its ledgers voted for it, and is decided once. A late voter should delay only
its own bundles.

## Options

| | a bundle is final when | one late ledger costs |
| --- | --- | --- |
| the whole link at once | all ledgers have voted, or the deadline has passed | everyone the wait for the deadline |
| the leader works out instalments, and logs them | its instalment is logged | its own bundles |
| **log each vote; the state machine decides** | the entry that completes its votes is applied | its own bundles |

The third is the second with less to get wrong (reasoned): the leader holds no tally that could be lost or differ from
a follower's, the rule is one pure function (`Link::record`), and a vote that is in the log is never asked for again.
Raft batches the entries, so twelve votes are not twelve fsyncs.

A certificate is not stored. It is a view of the log, made when a ledger lacks one, and a later one repeats the
earlier, so instalments need no numbering and may arrive in any order.

*Missed* needs no certainty. If a ledger says that it missed a link and then seals it after all (a repeated message),
the builder has voided those bundles and the ledger drops them at settling. Only *committed* has to be right.

## Judging the losers

The starting design judges a bundle that waited on a link by "the base plus the link's outcome, if no other builder
group wrote that key". That needs ledgers to report what other groups wrote. We read again instead: when a ledger's vote
arrives, the builder asks for the waiting bundles' keys, and the ledger answers once they are settled. It is a state
that really was, whatever other groups did, and it also catches bundles that were vetoed because another group took
the last seat. It costs the losers a settle, a read and one more entry of the log.
