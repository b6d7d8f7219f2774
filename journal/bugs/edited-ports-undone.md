# Any change undid the addresses and ports that a host had edited

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** The peer ports were edited in every host's network file, as the documents allow. After a change of the retention all seemed well, since the old connections stayed.
But the next node that restarted never came back: it dialled the operator's ports, on which its peers did not listen.

**Cause.** A node saved the operator's file whole, and a replica dialled by the copy in its group's log. Commands also wrote over the files in `hosts/`.

**Fix.** All three keep the host's own endpoint of each node that it knows already (`NetworkFile::with_endpoints_of`). No command ever moves a node, so nothing is lost by that.

**Test.** `operations`: `a_change_keeps_the_ports_that_were_edited_in_the_hosts_files`.

**Cost.** A change no longer mends a wrong edit. Undo it by hand, on the host and in `hosts/`, and restart the host.
