# `grow` stalled after an override of a builder group

**It is open, and its cause has not been found.** Nothing was lost or answered wrongly.

**How it showed.** In `checks/independent/run BINARY --seed 125306`, at `6ca8e89`, the trial `overrides` broke `recovers`. A builder group had been overridden for the fourth time in a minute, and was cut off from
ledgers. `admin grow` added two replicas. Each fetched a checkpoint and took the new revision, and neither was ready two minutes later. The survivor led alone. No node logged a warning.

**Attempts to repeat it.** Three more runs of that trial and seed did not show it. Six runs of just that kind of story, twelve times each, showed it once. Together they grew a builder group about 130 times.
In the second case the replicas were voters in good standing by about the time that the trial mended the cut. The survivor had also just written a checkpoint, so either may have ended it. Their status during the stall was not captured.

**Leads, none tested.** A new replica that has never served asks its witnesses for marks, and leaves its group if a mark seems to show a loss. Gateways now hold
[fresher marks](bug-05-old-disks.md), and the checkpoint that it has fetched can be from before several overrides. It is not known whether the bug is older than those marks.

**Test.** None yet. It needs a story in the simulator.
