# A refused node wrote to another's data directory

**Found by** the independent check's trial `strangers`. 0.2.0 does not have it.

**How it showed.** A node that was started on another's directory stopped, as it should. But it had overwritten the note `owner`, which [ties that data to its restore](108-data-of-another-restore.md). On another network's data it had also overwritten `format`.

**Cause.** The note refused only a namesake. Any other node was left to its role, which starts after both notes are written.

**Fix.** The note refuses every other node, before anything is written. It is itself written only once the role has accepted the disk, so that a wrong start cannot shut the true owner out.

A test of that fix then started a gateway on a replica's directory of 0.2.0. No role refused another's files, so it ran, wrote the note, and did shut the owner out. Now a node also refuses a directory that has another role's files and none of its own.

**What is left.** By reading, a directory that only 0.2.0 has used has no such note, and can still get the `format` of a node that is then refused. If a replica's has lost its marker too, a node of another role can still claim it.

**Tests.** That trial, `the_data_of_an_archive_is_refused_though_it_notes_no_owner`, `the_data_of_a_peer_is_refused` and `the_data_of_an_earlier_network_of_the_same_name_is_refused`.
