# After a restart of a builder group, an instalment took back an earlier one

Found by: [the sixth independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-sixth-check), in its `panics` trial with seed 206978, on real processes.

**How it showed.** In [the sixth independent check](../runs/independent-check-of-the-fixes.md), `panics` broke `certificates` with seed 206978 on `81a320e`. The faults were ordinary ones: a builder group was frozen with a link open, and restarted.
A ledger had applied 14 parts of that link, and served a certificate that called them open. It also logged each as *may be half applied*. In that run all 14 were whole.

**Cause.** The ledger had settled an instalment that committed those parts, while three others waited for a vote. After the restart the group voids the three. It withholds its decisions on the 14, since another of their ledgers
is not yet cleared, so its next instalment calls them open. That decides all that is open on this ledger, which therefore takes it as one that *disowns* the first, and from then on shows it as its last.

**It can split a bundle.** The inquiry after an override goes by each ledger's last certificate. So if the other ledger is down until the group is overridden on a replica that lacks the link, its part is voided. The buyer has paid, and has no ticket.

**Fix.** A certificate that calls a part open which the ledger has settled changes nothing there. It contradicts no decision, and the whole one follows once the other ledger is cleared.

**Tests**, in `crates/verify/sim/tests/stories/instalments.rs`: `a_ledger_shows_the_certificate_that_committed_its_part` and `what_an_instalment_committed_before_a_restart_stays_whole_through_an_override`. Both failed before the fix.

Two tests in `crates/roles/ledger/tests/ledger/evidence.rs` demanded that such a certificate be taken. One now demands the same proof of the last certificate. That case of the other is now `a_certificate_that_leaves_a_settled_part_open_changes_nothing`.

**Cost.** On that ledger, the rest of that link stays held until the ledger that is down is back.

## An independent attempt to break it

`stories/random_restarts.rs` restarts, pauses or steps the clocks of groups of one, three and five replicas, up to twelve times and mostly just after an instalment. Ledgers go down and come back in turn, with chains and a retention.
Half of the stories end in an override on an early backup. In 290 stories every bundle ended whole once all were back, with a certificate that commits it, and none was disowned without an override.
With the fix taken out, 6 of 32 fail, and three of those split a bundle.

The two changed tests had demanded the bug itself. What replaces them also demands that the first certificate stays, through a restart, and that the whole one is then taken.
