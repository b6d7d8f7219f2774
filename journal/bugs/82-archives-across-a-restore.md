# Archives from either side of a restore split bundles

**Found by** an independent test of restores. Given one set's archive from before an earlier restore and another's from after it, `restore` exited with 0, and payments had no tickets.

**Cause.** A restored log disowns every mark from before its restore, and the cut took a disowned mark to need nothing. That is true only for a hearer that went back too. Nothing said which restore a log had been through: two restores got the same generation and term.

**Fix.**

- Each restore draws the term in which all its groups go on. A given-up mark needs nothing only if its hearer has the same drawn term. Any other hearer is cut before it, or the restore is refused for having no cut.
- Two archives of one set whose last restores differ are refused, since nothing says which was given up.
- The same mistake with the operator's folder: revision numbers are used again after a restore, so a folder that lacked a whole ledger of the archives passed as new enough. Its groups are now compared with the logged ones.

**Cost.** No format changes, but terms after a restore are large numbers. If several archives of a set are given, each one's log is read. Restores of earlier releases drew no term, so their groups excuse only marks that were called forged.

**Tests.** `sets_from_either_side_of_a_restore_or_from_two_restores_split_nothing` and `archives_of_one_set_from_either_side_of_a_restore_are_refused` in the simulator. On real processes,
`archives_from_two_restores_of_one_backup_are_refused` and `an_operators_folder_that_lacks_a_ledger_of_the_archives_is_refused_whatever_its_revision`.
