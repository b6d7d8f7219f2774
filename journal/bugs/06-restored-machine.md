# One machine that was restored to just after an override served alone

Found by: a review of the documents against the code's history, on real processes and in the simulator.

**How it showed.** A group was overridden, its survivor's machine was backed up, and it grew to three. After a power loss that machine was
restored, and started first. It served alone though two intact disks existed, and a whole balance was spent twice, on real processes too.

**Cause.** Its log and its network file both named only itself, so it waited for nobody.

**Fix.** [A witness must vouch](05-old-disks.md), and a lone replica cannot vouch for another group until it leads. So nothing on the
restored machine can vouch for the rest of it. That also covers a group that was founded with one replica.

**Tests.** `one_machine_restored_to_just_after_an_override_does_not_fork_its_ledger` in `crates/verify/sim/tests/admitted.rs`,
`a_machine_that_is_restored_to_when_it_was_the_whole_network_…` among the stories, and on real processes
`a_machine_that_is_restored_to_just_after_an_override_does_not_serve_alone`.

**Cost.** As there.

An independent check then found that the restored replica did not learn of its peers, and waited for `admin finish`. It now
[asks other groups](25-missed-replacement.md), and `a_machine_that_is_restored_with_its_network_file_learns_of_its_peers` tests that.

**A second attempt to break it** ran those [300 seeds](05-old-disks.md) with changes of members, down to one voter, and with a network file that was never
renewed. Nothing was lost, and no group forked.
