# Without rounds, a backlog keeps a thin line full

**Found by** telling every story without rounds. It is open. Bug 834 was fixed and tested only with them.

**How it shows.** A ledger's line carries twice what 400 bundles a second need. The ledger is paused for 8 s. In the next 40 s hardly any of its bundles lands, and the backlog grows from 4,400 to 19,000. That was so in four seeds of four. With five times the need it recovers, and with rounds at twice the need too.

**What was measured,** 12 s after the pause. The builder stages 134 bytes a ms, which is more than the new bundles. The ledger logs that and sends it to three archives, which fills its line of 394. It is read once in a slot, and gets no offer.

**Cause, by reasoning.** An answer to a read waits for the archives, behind the staged bodies, and so misses a link's fixed deadline. The window for staging does not shrink, since its own direction of the line is not full.

**Tried.** A least link of 128 in weight, and not 1,024, changed nothing. No link is offered at all.

**Not tried.** To stage a backlog only as fast as the ledger's log is archived, or to stretch one ledger's deadlines as rounds do.

**Test.** `without_rounds_a_ledger_whose_line_has_twice_its_need_recovers_from_a_pause` is expected to fail.
