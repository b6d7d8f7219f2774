# The network's configuration is in each group's log

## The problem

Each node acted on its own copy of the network file. One that was down during a change came back and went on deciding by the old one. Four wrong answers
had that cause: a ledger forked after `replace-host`, a bundle was half applied after `add-ledger`, a stale leader pruned by an old retention, and a
stale node said "never saved" of what had landed.

[An earlier page](changing-a-running-network.md) had set this design aside as "a second mechanism for a rare event", and then logged three of the file's
fields one by one. That was the wrong guess: each field that was not logged was a bug waiting for its story.

## What was chosen (reasoned)

A leader commits the whole file as one entry before it serves, and roles read only that copy. The entry carries no time and is not part of the opening
state, so replicas that were founded on different revisions still have equal digests. Followers check signatures for their leader only at its revision.

| question | chosen | set aside |
| --- | --- | --- |
| Where does a replica keep what it learnt from the log? | In its log and checkpoints, which are on its disk. Its transport follows the newer of that and its file. | Writing it to the host's `network.toml`. Nodes of other teams' groups read that file and would commit it in turn, so one group could reconfigure the whole network. |
| Two files of one revision | The same if they differ only in addresses, and the node keeps its own. | Comparing bytes. It was built first, and `up` could not start again on new ports. |
| A newer file that contradicts the log | Ignored, and the node is degraded. | Stopping the node, which would let one bad file take a whole group down. |
| An operator's folder from a backup | Refused if any group has committed a file that it never saved. A new group's place goes to the first builder group's log alone until that has committed it. | Trusting the nodes' files, which may be from the same backup. |
| A dead replica of a group with no majority | It stays listed on the old machine, and the host's other nodes are replaced. `replace-replica` deals with it later. | Moving it under its number (the fork). Refusing the whole command, which lets one team's broken ledger block all repairs. |

Three smaller faults of `replace-host` and of overrides were mended with it.

- **One restart stopped a group until the new machine ran**, because rule 9 awaits every listed member. A new replica is now let in at once, but listed
  only when it has answered, and added only when that revision is committed. Adding before removing was the other way; then a restart waits for the dead one.
- **Of two voters' clocks the earlier won.** Now the one nearer to the group's time so far does, and a replica that restarts learns that time from its peer.
- **An override chose the longest log**, which may be a deposed leader's uncommitted tail. It now goes by term, then index, and a tail that a peer's commit
  rules out counts for nothing.

## What the simulator found (measured)

It now admits and routes messages by each node's own revision, leaves some nodes without a change and hands them the lead, announces builder groups as the
real command does, raises the retention, and brings replaced machines back, frozen or restarted. With each bug put back (`scripts/deliberate-bugs`):

| bug | planted as | first seed that finds it | what it sees |
| --- | --- | --- | --- |
| the fork | `move-replica` | 20 | two replicas differ after the same entry |
| the half-applied bundle | `decide-by-own-file` | 2 | a part on one ledger of two |
| the erased history | the same | 1 | a young block is pruned |
| the false refusal | the same | 0 | `unknown_ledger` for a ledger that exists |
| the false *unknown* | `unknown-without-home` | 0 | a saved id is not known |

The simulator's operator is an imitation of `superbuilder admin`, so the real commands have tests on real processes too, in `missed_revisions.rs`.

The first 200 seeds with all these changes found one more bug. A group refused a whole question about statuses if one id in it was another group's. A gateway that
had missed a builder group kept such an id among those it asked about, even after it had caught up, and so never heard some outcomes again. Each id is now answered
by itself, and a gateway moves its watches when it learns of a group. A story also showed that the old group answered `not_found` for such a bundle's receipt.

A later seed (300000145) found a wrong answer that was older than this change. An announced builder group moves ids among the *old* groups too. A stale gateway sent a
bundle to an old group, which saved it as its own by the announcement. The announcement was then put off, and the bundle's real home called it unknown. While a group is
only announced, an id is now at home only where it is so both with and without that group.

## What an independent check found (reproduced, then mended)

| what | the wrong guess | now |
| --- | --- | --- |
| An old operator's folder was accepted once its revision was raised by hand, and removed live replicas | That a higher number means a newer file | The folder keeps the digest of every file that it has saved |
| A revision that was held back reached other groups | That giving it to a builder replica gives it to nobody else. Hosts share one file | It goes into that replica's memory alone |
| Repeating `replace-host` for a replica that was left behind revoked healthy nodes, or could not place it | That one command could mean two things | `replace-replica` |
| `add-host` at the old address issued that replica's certificate again | | Refused |
| Two voters that restart together chose the earlier clock again | That one of them always remembers | They go by the time in their log |

One of its tests was not kept: two voters whose clocks were both an hour ahead, of which one is put right. To the group that looks exactly like two right clocks of
which one goes an hour slow, and another test requires the opposite choice there.

Once links were released ledger by ledger from the log, `decide-by-own-file` alone no longer split a bundle in 2,400 seeds. With the old release put back too, it is now a bug of its own, `release-by-own-file`, which [a story catches](bugs/01-lucky-seeds.md).
