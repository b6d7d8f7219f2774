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

## Measured: each bundle against the whole link

Commit `56a0e10` decides the whole link at once: nothing is decided until every ledger has voted or the deadline has
passed, one missing vote voids the link, and a veto voids only its bundle. Its parent, `72f93b6`, decides each bundle.
The commit after it takes it out again. We ran the two alternately, with seeds 1, 2 and 3:

    superbuilder run scenarios/slow-ledger.toml --set network.accounts=2000000 --set network.users=150000 --set seed=1

That is 8,000 tx/s for 60 s, with `payments-0` frozen four times. *Healthy* bundles, about 76,000 a run, touch no
faulted ledger. *Longest open* is from seal to settle on `payments-1`, which shares no bundle with the frozen ledger.
Times are in ms, and every run is shown, the worst of each side in bold.

| decides | seed | healthy bundles p50 | p99 | max | longest open | bounds missed | load average, before and after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| each bundle | 1 | 554 | 1,050 | 1,166 | 65 | none | 80, 93 |
| | 2 | 574 | **1,206** | **1,393** | **210** | none | 73, 77 |
| | 3 | 547 | 1,046 | 1,128 | 49 | none | 56, 53 |
| the whole link | 1 | 562 | 1,654 | 2,035 | **609** | healthy bundles' p99 and max | 93, 73 |
| | 2 | 561 | 1,654 | 2,043 | 606 | the same | 77, 56 |
| | 3 | 577 | **1,675** | **2,055** | 604 | the same | 53, 48 |

The median does not move, but with the whole link one late ledger costs everybody's bundles a slot and takes them past
2 s, and it keeps keys held on ledgers that have nothing to do with it until the deadline. The worst run that decides
each bundle beats the best that does not. Ledgers that do share bundles with the frozen one stay open for about 600 ms
either way. No run had a violation or lost anything, and healthy singles never passed 1,182 ms.

The 32-core machine was overloaded by other work, so the runs had a raised priority (`nice -n -5`), and the builds had
no link-time optimisation. Read the difference between the sides, not the last 200 ms of either.

## Judging the losers

The starting design judges a bundle that waited on a link by "the base plus the link's outcome, if no other builder
group wrote that key". That needs ledgers to report what other groups wrote. We read again instead: when a ledger's vote
arrives, the builder asks for the waiting bundles' keys, and the ledger answers once they are settled. It is a state
that really was, whatever other groups did, and it also catches bundles that were vetoed because another group took
the last seat. It costs the losers a settle, a read and one more entry of the log.
