# A replica that missed a replacement stayed out

Found by: [an earlier independent check](../runs/independent-check.md), and simulator seeds 430008104 and 430017098. The majority that elects nobody: a review of the simulator.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** A replica that was down during `replace-host` refused the new replica. While that one led, it stayed out; and of five replicas, a connected majority could
elect nobody. A replaced machine that came back could lead such replicas, and the rest of the network then refused the whole group.

**Cause.** A replica learnt a revision only from the operator or from its leader. And the old machine was revoked while it was still a voter.

**Fix.** A replica that has had no leader for a second tells its peers its revision, and they answer with a later committed one. It takes from that answer only the addresses
of replicas of its own group with higher numbers than it knows, lets those in, and learns the rest from the log. The old machine is [removed first](22-revoked-before-removed.md), so it cannot lead.

An independent check then restored a machine, with its file, to just after an override. It knew none of its present peers, they waited for it, and it advised an override
of its own old disk. So a replica that has stopped for a loss also asks the replicas of other groups, one a second in turn.

An independent attempt to break this found that one outsider's word was enough. A stolen host, revoked since the backup, could so have had its own replica let in, to write
the restored one's log. Now more than half of the other groups' replicas must name the same newcomers: `a_restored_machine_lets_nobody_in_on_the_word_of_one_host…`.
That takes a second for each of them, and `admin finish` if half are down or replaced. A peer of the same group gains nothing by its word, since it is let in already.

**Tests.** `operations`: `a_replica_that_missed_replace_host_rejoins…`, `a_replaced_machine_that_comes_back…`. `sb-sim`: `replaced_leader`, `revoked`, and the story `a_machine_that_is_restored_with_its_network_file_learns_of_its_peers`.

**Cost.** Two more messages on the wire. Another node's word can get a replica of the same group let in, which still needs a certificate of the network, and a number that is not known to be retired.

**What failed.**
- Letting gateways hear an unlisted leader through a listed follower: a revoked machine was then believed about a payment.
- Taking the peer's whole file. A revoked machine could list itself again, and have that committed.
- Taking it only until the next revision, and never proposing it. A forged one still cut its receiver off from its group, and a malformed one made it panic.

**What is left.** A revoked machine that keeps sending false addresses can keep such a replica out until `finish`.
