# A frozen history store held up a restore

Found by: an independent test of backups and restores, on real processes.

**How it showed.** An S3 store took connections and did not answer. `restore` wrote nothing, though the backup and the mirror had every object. A backup of one second took 136 s.

**Cause.** A store that has not answered for 135 s was taken to lack everything, and was then written to with the patience of a slow line. A backup asked it before its mirror.

**Fix.** A command first asks each place one short question, for 5 s and then for 15 s. One that gives no answer is read last, and a restore does not fill it, but says so. Nothing is given up on that evidence.

**Cost.** A frozen place still takes 20 s, or 40 s in a restore from archives. If an object is nowhere else, that place is awaited as before.

**Test.** `a_command_asks_a_frozen_store_after_its_mirror` covers the question and the order. That the two commands use them was tried only with a script, with SeaweedFS paused.

## A mount that hangs

An independent test of this fix put the store on a mount that never answers. `restore` and `backup` then hung until they were killed, after up to 5 minutes. That was known issue 172.
Reads and writes had deadlines, but looking whether the folder is there, opening it, making it and comparing its path had none.

Each of those now runs on a thread of its own, for 20 s at most. That thread cannot be ended, so until it returns every other look at that folder fails at once. A command therefore waits once, and threads do not pile up in a node.

The obvious fix, a deadline inside `check_folder`, would have lost data: a folder that failed that check counted as missing, and `--accept-lost-history` gives up for good what a missing folder lacks. *Missing* and *does not say* are now two answers.

`a_look_that_hangs_fails_and_so_do_all_others_until_it_returns` covers the deadline. The two commands were tried with a script, on a FUSE mount that nobody serves. A backup's own destination still has no such deadline: there is nothing to go on with if that hangs.
