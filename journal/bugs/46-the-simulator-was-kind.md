# The simulator excused too much

Found by: a review of the simulator, and a review of the documents against the code's history.

**How it showed.** Restarts during a replacement stopped real groups, and a leader that hardly heard held singles up for 30 s, while thousands of seeds passed.

| it was kind | now |
| --- | --- |
| No replica of a group was stopped while a member was being replaced or overridden. Without that, 32 of 450 seeds hung. | Any may be. Only the survivor of an override is spared, until it leads alone: what was acknowledged may be in its memory alone. |
| The operator revoked a machine before its group had removed it, as the command did. Gateways got a revision only once every group had committed it. | It removes first. Gateways get a revision as soon as the replicas that answer have it. |
| A bundle of an announced builder group's share had no bound on its wait. | The operator puts the share off as the command does, and confirms it once the builder groups have committed it. The excuse is gone. |
| `--wrong-clocks` dropped `--changes` without a word. | It makes them. |
| No disk was harmed while its group's members changed. | A minority of the fewest voters that the change leaves may be. |
| Messages were lost only on the way out, and at most 30%. | `hard-of-hearing` loses up to 95% of what a node is sent. |
| Staircases of clock steps were not drawn, since they failed. | One episode of wrong clocks in ten is one, and `--staircase` asks for it. |
| Seeds that had failed with options were not kept, nor were two that still failed. | `failed-seeds.txt` has them with their options, and they pass. |

**One excuse is wider.** Since gateways now hear of a new ledger early, a client sends again after `unknown_ledger` until every group has committed that ledger, as rule 11 tells it to.
After that the refusal is still a breach.

**Tests.** `crates/verify/sim/tests/seeds.rs`.

**Cost.** None to the nodes.

**What is left.** No disk is harmed while its group is overridden, or replaces one replica of three. The operator lists a new replica at once, where the command first lets it catch up. The four seeds of the staircase
draw other steps than those with which they failed.

**An independent attempt to break it** read these changes, and found no check weaker but for the excuse above.
A second reader judged the harm during changes of members to be only stricter: it adds faults, and no excuse.

A later check ran 60 fresh seeds with harmed disks during changes of members, and 30 with wrong clocks during such changes. All passed. It did not plant the old bugs again.
