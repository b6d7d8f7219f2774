# A stale backup passed, and a cut read 1970

**Found by** an independent test of backups. `backup` exited with 0 while the archives took no entries, and sometimes printed 1970.

**Cause.** Each log was compared only with itself, and the time 0 of `Moved` was believed.

**Fix.** The cut is compared with the operator's clock too, and `Moved` has no time.

**Cost.** A clock that is a minute ahead raises the alarm.

**Test.** `a_cut_lags_even_if_the_archived_logs_stand_still_with_it`.

An independent test of this fix found 1970 again, in the moment after a group was founded. The cut now passes over a group that has logged no time.
