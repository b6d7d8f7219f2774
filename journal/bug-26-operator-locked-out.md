# The operator could be locked out

| how it showed | cause | fix | test in `operations` |
| --- | --- | --- | --- |
| After an edit of the retention while `grow` waited, every command said that the folder was out of date | The waiting command published the edited file without noting its digest | Each turn first saves a file that it has not issued | `an_edit_of_the_retention_while_a_command_waits…` |
| An edit could vanish, and `finish` then said "Done." with the old retention | A command wrote its file over an edit that was made after it had read it | It looks again before it saves. A waiting command begins its turn anew, and any other fails | `a_command_does_not_write_over_an_edit…` |
| After an override, one new machine that never started left the group alone, and no command helped | `finish` waited for the lowest new number, though the other ran | It adds those that answer first | `a_new_machine_that_never_starts_can_be_replaced…` |

**Cost.** None.

**An independent attempt to break it** found that a command which was killed in the middle of its save left a file that the next command put over any edit made since, however much later.
The edit is now carried into the revision after it: `an_edit_after_a_command_was_killed_in_the_middle_of_its_save_is_kept`.

**What is left.** Editors take no lock, so an edit that is saved during the few milliseconds of a command's own save can still be written over. Editing under `flock operator` rules that out.
`an_edit_that_is_being_saved_while_a_command_saves_is_kept` is expected to fail: a file cannot be replaced in one step and also keep what an editor then writes to the old one.
