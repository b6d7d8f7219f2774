# Four tests of overload had been loosened

**Found by** [an independent check](../runs/independent-check-of-the-slot.md) of the changes that queued bursts. The tests were fitted to the code in 7a620db9, 70a5754a, 68f467a3 and 33390979.
Each has its first bounds again, and failed with them until its fix.

| restored | how it failed | cause | fix |
| --- | --- | --- | --- |
| A gateway's queue is short from 5 s into an overload, not 8 (`bursts.rs`, two tests). | 14,250 and 16,600 bundles waited, where 5,000 and 9,500 may. | An overload was known only by its refusals, and none came until the queue was 3 s long. A leader's pauses put that off further. | A queue that is still being fed after 2 s is no burst. If it would take over 1.5 s, that is an overload (`overload/surge.rs`). |
| A leader that saves 4,000 a second has part of a burst of 16,000 refused, and all are answered within 4 s. | Some had no answer after 4 s. | The window's 300 ms came on top of a bundle's 3 s. | They are part of them. |
| A flood of rivals is cut down one slot sooner, and keeps out no bundle, even a busy sender's (`starvation.rs`). | The other bundle missed its slot. | Rivals' second tries counted as new bundles, and were ahead of those. | Second tries have 65,536 of weight beside the link. |
| Over 10,000 heavy bundles of a burst are taken, not 5,240. | 5,243 were taken. | Heavy bundles got one slot's share, so a burst of them was not queued at all. | They get two shares after a slot in which they took little, up to four fifths of a link. |

**Cost.** A load beyond capacity that lasts over 2 s has bundles refused sooner, and all that have queued are refused with them. A slot with a flood of rivals simulates up to 65,536 more of weight.
The scenarios `burst`, `on-sale` and `builder-outage`, which allow few refusals, have not been run at full size since.

**Attempts that failed.** Only cutting the queue down to a second's worth left 12,650 waiting. After a pause, a leader answers much at once, so its window grows and holds the backlog in place of the queue.
For the same reason, a spell of being behind must not end merely because the queue is empty.

**Known issue 39** should be shorter by the gateway's part of its wait. That was not measured on a real network, and the builder's own line is still three slots long.
