# A history folder that hung stopped the moves with no alarm

**Found by** reading, and then shown in the simulator. No real mount was made to hang.

**Cause.** Opening a folder, and the look at it before each write, were outside the job's deadline. A replica has one job at a time for moves and probes, so nothing was left to fail.

**Fix.** Both now run on another thread, within the deadline. Each folder has threads of its own, so that calls which hang do not use up the mirror's. And a replica raises the alarm whenever its job outlasts its deadline by 5 s, whatever the cause.

**Cost.** One more thread for each folder.

**Tests.** `a_store_that_hangs_past_every_deadline_raises_an_alarm`.
