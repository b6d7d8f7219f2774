# An empty key filled the backlogs of ledgers that were down

**How it showed.** In `scenarios/empty-key-six-outages.toml`, 714 bundles between healthy ledgers were refused. In `empty-key-one-outage.toml`, 249 of one ledger's were, for 7 s after it was back.

**Cause.** A bundle is not run while one of its ledgers is down, so it needs no money. Six backlogs of 200,000 are the builder group's whole bound of 1,200,000.
And a backlog, unlike every other queue, took heavy bundles as readily as ordinary ones.

**Fix.** All down ledgers together get half of the group's bound. Within both bounds, the heavier a bundle is, the sooner they are full for it.
The tests are in `crates/builder/src/leader/staging_tests.rs`.

**Rerun.** With a development build on a busy machine, six outages refused none, and one outage still 247.

**Cost.** With more than three backlogs full, a further ledger that goes down, or only elects, gets none. Heavy bundles for a down ledger are refused sooner.

**Left.** Ordinary bundles from an empty key still fill one ledger's backlog (`one_sender_does_not_fill_the_backlog_of_a_down_ledger`, an expected failure). Nothing is lost, and no single is touched.
A share for each account is no cure, since keys are free, and one for each address would refuse a shop's own servers. Running a full backlog on the ledgers that are up,
and failing what has no funds there, should be one. It was not tried.
