# One machine that was restored to just after an override served alone

**How it showed.** A group was overridden, its survivor's machine was backed up, and it grew to three. After a power loss that machine was
restored, and started first. It served alone though two intact disks existed, and a whole balance was spent twice, on real processes too.

**Cause.** Its log and its network file both named only itself, so it waited for nobody.

**Fix.** [A witness must vouch](bug-05-old-disks.md), and a lone replica cannot vouch for another group until it leads. So nothing on the
restored machine can vouch for the rest of it. That also covers a group that was founded with one replica.

**Tests.** `one_machine_restored_to_just_after_an_override_does_not_fork_its_ledger` in `crates/sim/tests/admitted.rs`,
`a_machine_that_is_restored_to_when_it_was_the_whole_network_…` among the stories, and on real processes
`a_machine_that_is_restored_to_just_after_an_override_does_not_serve_alone`.

**Cost.** As there.

**Left.** An independent check found that the restored replica does not learn of its peers. Its old file does not let them in, so if
they have restarted too, they wait for it until `superbuilder admin finish` gives it the newest file. Nothing is lost. Its message named only an
override, of the old disk; it now names `finish` first. Taking the file from a witness was rejected: files are not signed, so one stolen node of any other
group could then list its own machines in this one. `a_machine_that_is_restored_with_its_network_file_learns_of_its_peers` is the expected failure.
