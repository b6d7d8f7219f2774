# A new replica that answered once and died made any restart stop its group

Found by: a review of the replicas and their storage.

**How it showed.** During a replacement the new machine answered the operator, and then failed, or could not be reached by its peers. One restart of either
voter stopped the group until that machine was back, though both voters held everything.

**Cause.** The replica was listed as a member as soon as it answered, and a restarted replica waits for every listed member (rule 9).

**Fix.** A new replica is added as a learner while it is still `starting`, and is listed only when its leader has it in good standing. A leader promotes only
learners that its *committed* network lists. So every voter is still listed before it votes, and the rule for restarts is unchanged.

**Tests.** `operations`: `a_restart_does_not_wait_for_a_new_replica_that_answered_and_died…`. `group`: `a_learner_that_is_not_listed_does_not_vote…`.

**Cost.** A new replica votes only after a command has listed it, so a command that is killed during the fetch needs `finish`; `status` says so. Several new replicas of
one group now fetch at the same time. The promotion follows the commit of the listing at once, where it used to wait until every host that answers had saved it.

**What failed.** Not waiting for listed replicas when the voters that have rejoined meet every majority. `cargo test -p sb-model --test rejoin` refutes that.

**What is left.** A replica that dies once it has caught up and is listed counts as a dead voter: replace it before any other restarts.

**An independent attempt to break it** found no way for an unlisted replica to vote. If a replica is listed as soon as it answers, the test in `operations` fails.
