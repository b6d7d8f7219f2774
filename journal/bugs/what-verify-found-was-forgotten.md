# A plain backup forgot what `--verify` had found

An independent test of [the fix of bug 102](102-backups-pruned-the-last-copy.md) found it. `--verify` failed on a rotten object of old history. The next plain backup read only its table, called itself complete, and pruned the last backup that had those blocks.

A backup that cannot mend such an object now leaves a note under `lacking/`, and later ones read that object whole until it is sound. For rot that no `--verify` has yet seen, see [issue 83](issue-83-backups-built-on-rot.md).

`what_verify_could_not_mend_fails_plain_backups_until_it_is_sound` shows it.
