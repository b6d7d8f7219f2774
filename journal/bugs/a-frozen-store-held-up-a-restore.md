# A frozen history store held up a restore

Found by: an independent test of backups and restores, on real processes.

**How it showed.** An S3 store took connections and did not answer. `restore` wrote nothing, though the backup and the mirror had every object. A backup of one second took 136 s.

**Cause.** A store that has not answered for 135 s was taken to lack everything, and was then written to with the patience of a slow line. A backup asked it before its mirror.

**Fix.** A command first asks each place one short question, for 5 s and then for 15 s. One that gives no answer is read last, and a restore does not fill it, but says so. Nothing is given up on that evidence.

**Cost.** A frozen place still takes 20 s, or 40 s in a restore from archives. If an object is nowhere else, that place is awaited as before.

**Test.** `a_command_asks_a_frozen_store_after_its_mirror` covers the question and the order. That the two commands use them was tried only with a script, with SeaweedFS paused.

## What is left

An independent test of this fix put the store on a mount that never answers. `restore` and `backup` then hung until they were killed, after up to 5 minutes. That is known issue 172.
`is_frozen` and `restore_history` both look at the folder outside any deadline. No fix was tried, and it has no test.
