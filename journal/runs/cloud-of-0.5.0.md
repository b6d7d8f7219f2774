# `cloud` with 0.5.0

## The questions, written before any machine was borrowed

All need the scenario's 12 hosts of 8 cores and four drivers: one machine carries only two fifths of the load, and has no real network or lost zone.

1. Saving takes 62 ms against a limit of 7, and a commit 22 against 5. How much of that is the beat, the queue for cores, the checks, the logs and the archives, and what does each cure gain by itself?
2. Why do singles take over 4 s when a zone falls silent (bug 839)?
3. With rounds that overlap, what does a bundle wait for next?
4. How does the release compare with 0.4.0, for 90 s and for ten minutes? Does all that was acknowledged outlast a power cut of all hosts?
