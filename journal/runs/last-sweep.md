# The last sweep of fresh seeds

2,715 seeds ran in the mixes of `scripts/sweep`, on the nodes of `ea0e213f`. Two failed, each with singles that took over 2 s. None lost data or gave a wrong answer.

| seed | cause | outcome |
| --- | --- | --- |
| 4002000069, `growing-disks` | The ledger's leader had restarted, all archives came back on old or empty disks, and the builder group had no leader. The archives warned, and the ledger turned its gateways away. | [Known issue 10](../bugs/a-paused-ledger-beside-old-archives.md) |
| 4001900032, `lying-gateway` | The operator was overriding that ledger, and gave its consent 6 s after the fence. The two other replicas ran on, fenced, and the monitor took them for a healthy majority. | The simulator's error. It is not mended, so another seed can fail in this way. |
