# Lost singles read as unknown, although a builder group knew better

**Found by** an independent test of recoveries, on real processes. It was part of known issue 1.

**How it showed.** A ledger told singles while its archives were out of reach. It and the gateways then restarted on older copies. The archives vouched for it, and those singles read as `unknown`.

**Cause.** An unprotected ledger sends its marks to the builder groups twice a second. Those showed them only to an override, and not to a replica that starts.

**Fix.** From format 10 they show such a mark to a starting replica too, if it is beyond their archived mark and of the same generation. The ledger stops, and after its override the singles read as `in_doubt`.
A ledger on old disks therefore no longer forks while its gateways are merely down, and its override gets the singles back from their tails.

**Cost.** Such a ledger needs an override even if the entries that it lost held no single.

**Test.** `a_single_that_old_copies_have_lost_is_in_doubt_if_a_builder_group_has_heard_its_mark`.
Three scenes of the stories and one of the independent check need that fork. They now restart the builder groups first, and assert what they did before.

**What is left.** A builder group keeps these marks only in memory. If it has restarted too, or never got the mark, every node sees what it would if the ledger and the gateways had died when the copies were made. `unknown` is right in that run.
Logging the marks would mend the restart, and was not tried. Expected failure: `a_single_that_old_copies_have_lost_is_not_unknown_though_nobody_else_has_heard_its_mark`.
