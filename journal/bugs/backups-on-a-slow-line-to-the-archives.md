# No backup succeeded over a slow line to the archives

**Found by** an independent test of upgrades and storage. At 8 Mbit/s, three backups of three failed with "it does not answer".

**Cause.** Each answer had 15 s in all, and 16 of them shared the line.

**Fix.** An answer has 15 s for each 16 KiB, and ten minutes in all. So a faulty archive can hold a backup up for that long, before it is asked last.

**Test.** `an_answer_may_take_longer_than_the_patience_unless_it_stalls`.
