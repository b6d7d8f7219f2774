# No large object of history could move over a slow line

**Found by** reading.

**Cause.** One deadline of 120 s covered writing up to 64 MiB to the store and the mirror, and reading both back. By arithmetic that needs up to 18 Mbit/s. Below it each try fails, and the disks grow.

**Fix.** Each request of a move has its own 120 s, and as much again for each 16 MiB. Once one has run out, that place gets no more time in this job.

**Cost.** A lost answer to the largest write holds its replica's moves up for ten minutes, where it was two. A job of over 125 s still raises the alarm while it runs.

**Test.** `a_move_goes_on_past_its_first_deadline_unless_its_store_has_fallen_silent`. No real slow line was tried.
