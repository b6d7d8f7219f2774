# The operator could be locked out

Found by: a review of the nodes and the operator's tools, on real processes. The later cases: independent attempts to break the fixes, where the text says so.

| how it showed | cause | fix | test in `operations` |
| --- | --- | --- | --- |
| After an edit of the retention while `grow` waited, every command said that the folder was out of date | The waiting command published the edited file without noting its digest | Each turn first saves a file that it has not issued | `an_edit_of_the_retention_while_a_command_waits…` |
| An edit could vanish, and `finish` then said "Done." with the old retention | A command wrote its file over an edit that was made after it had read it | It looks again before it saves. A waiting command begins its turn anew, and any other fails | `a_command_does_not_write_over_an_edit…` |
| An edit that was saved in the same milliseconds as a command's own save was lost | Editors take no lock, so no look beforehand is late enough | The old file is exchanged for the new one in one step, and kept in `operator/replaced/` for 10 minutes. Each turn carries an edit that it finds there into the next revision. If there is a second edit, or the file cannot be read, the command stops and names it. A file that has not changed is not written | `an_edit_that_is_being_saved_while…`, `an_edit_that_goes_to_a_file_which…`, `an_edit_that_went_to_a_replaced_file…` |
| After an override, one new machine that never started left the group alone, and no command helped | `finish` waited for the lowest new number, though the other ran | It adds those that answer first | `a_new_machine_that_never_starts_can_be_replaced…` |

**Cost.** One more folder, with the files that were replaced in the last 10 minutes.

**An independent attempt to break it** found that a command which was killed in the middle of its save left a file that the next command put over any edit made since, however much later.
The edit is now carried into the revision after it: `an_edit_after_a_command_was_killed_in_the_middle_of_its_save_is_kept`.

An editor that saves an old copy *after* the command has changed the file is refused, like any other bad edit.

**A second attempt**, on the exchange, followed a kill at each step by reading, and found no edit lost. The three tests fail without it.

## On NFS an edit could still be lost

**Cause.** The exchange is Linux's `RENAME_EXCHANGE`. On a file system without it, the file was written over. That was left because an editor takes no lock, but no lock is needed.

**Fix.** There the exchange takes two steps, and neither can destroy a file. Whatever is in place is moved to `replaced/`. The new file is then put in only if the place is still free, with
`RENAME_NOREPLACE` or else a hard link. If an editor was quicker, both steps are repeated. A command that is killed between them leaves no `network.toml`, so the next one starts from `network.saved.toml`.

A hard link to the old file, and then a rename over it, would leave no gap. But it loses the edit of an editor that renames its own file in between.

**Tests.** `an_edit_that_meets_a_save_is_kept_where_files_cannot_be_exchanged`, which was the expected failure, and in which a seccomp filter refuses `renameat2`. For a kill between the steps:
`an_edit_is_kept_though_a_command_is_killed_between_the_steps_…` and `a_command_that_was_killed_with_no_network_file_in_place_…`. Nothing was run on NFS itself.

**Cost.** Only where there is no exchange: a command that reads the file without the lock, such as `status`, fails if it meets that gap. On a file system that has neither hard links
nor `RENAME_NOREPLACE`, `init` and every change are refused.

**An independent attempt to break it** killed `admin add-host` at each of its renames, links and unlinks, with `strace -e inject` and `renameat2` refused. An edit waited in the file or in `replaced/`.
Then came another edit, another kill, or neither. In 266 such cases no edit was lost, and the 18 that had no `network.toml` were mended by the next command. In 14 there were two edits, and it stopped and named the file.

## An attempt on a running network

[Commands that were killed at random](what-killed-commands-left.md) met edits of the retention, in place or by a rename, in about a quarter of their turns. In 230 rounds none locked the operator out, and no edit vanished in silence.
A command that meets an edit can fail with *the network file was edited while the command ran*, which does not say whether its change is recorded. `finish` is right in both cases.
