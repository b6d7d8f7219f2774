# Leaders passed the lead on for a shortage of processors

**Found by** an independent test of limits. 50 ledgers ran on three cores, of which a light load took 2.4. After a burst of 10 s, bundles expired or took 7 to 26 s for as long as was watched. There were 169 hand-overs, against 9 in 0.4.0, nearly all because a caller "reaches it only through replica N".

**Cause.** The shortage made the measured delay long, and far callers complain of a detour once the direct way has been silent for about 300 ms. That silence was counted by the clock. After a stall of either end all ways have been silent, so the caller complained if it happened to read the detour's pong first.

**Fix.** The direct way's silence counts only while the detour is heard. A leader that is really cut off is still replaced, 300 ms later if its detour has missed a ping too.

With 34 ledgers on two cores, which were overloaded even before the burst, the test had 194 such hand-overs without the fix (one run), and none with it (two runs, one of them beside other work).

**What is left.** The overload itself goes on, as in 0.4.0 (13). In these runs 3,000 of 12,700 transactions became final either way. After 130 s none was still waiting without the fix, and 380 were with it. Whether that is chance was not found out.

**Test.** `a_pause_that_silences_every_way_moves_no_lead`.
