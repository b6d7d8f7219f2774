# Opening a ledger of format 8 that owes a part

An override of 0.1.0 ran lost parts again. One that failed stayed *owed*, and each cut tried it anew. The new release refused such a directory, so a part that could never land blocked the upgrade for good. That broke promise U1.

| option | verdict |
| --- | --- |
| Open it, and drop the part. | The bundle stays half applied, in silence. |
| Open it, and only show the part. | The log after the checkpoint may have landed it, and replicas would then write other blocks than they had signed. |
| **Go on trying it exactly as before.** | Chosen. It is about 50 lines, since nothing adds to the owed parts any more. |

The cut tries them before its singles and after them, on the same budgets. One that would land in a full block keeps that block's bundles out, as before.
The only change is to a read: `sb_getPart` says *in doubt* where 0.1.0 said *absent*, which showed half a bundle.

The specimen `owing` was made by 0.1.0. An override lost what two guests had been given, and not their tickets. One guest was funded again after a checkpoint, so its block stands only if the replay lands that part.
The test funds the other after the upgrade. No specimen has a full block.

A checkpoint from the middle of an override is still refused. A minute more under 0.1.0 ends that.
