# Leaps of a clock kept a ledger on old disks from being stopped

Found by: an independent tester of the ledgers' fixes, by reading, and then a story in the simulator.

**How it showed.** A ledger is put back on backups that lack a payment, and is vouched for while it hears no witness. Its leader's clock leaps forward 300 times. The witnesses are heard again, and show a mark that covers the payment. The ledger served on.

**Cause.** A group remembered 128 leads, and let any older mark pass. That took 128 elections, until [each leap of over 2 s began a new lead](snapshots.md#a-ledger-on-snapshots). One bad clock could then use them up in seconds.

**Fix.** A group remembers the last lead of each of 128 terms, and apart from those, 128 that a leader has given up within its term. All leads of one leader's term share the upper half of their number.
A mark counts as one of the forgotten ones only if it has that half too. Old disks use a term again, but draw another number for it.

**Test.** `a_ledger_on_old_disks_is_stopped_though_its_clock_has_often_leapt_before_it_hears_a_witness`, in `old_disks`. `a_ledger_whose_clocks_keep_leaping_…` shows that a sound ledger is still not stopped.

**Cost.** A checkpoint has up to 256 leads in place of 128. Two leads of one term differ in 32 random bits, not 64.

**What is left.** A ledger on *snapshots* goes on in the same term under the same leader. If its clock then leaps more than 128 times before it hears any witness that has seen more, that witness's mark is let pass.
That is known issue 2, and `a_ledger_on_snapshots_is_stopped_though_its_clock_has_often_leapt_…` is expected to fail for it. Any bound on what a group remembers leaves such a number. Before leaps began leads, it took none.
