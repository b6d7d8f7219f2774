# History that was not lost, and history that never came

## A test that lost nothing

`history_that_no_replica_has_any_more_is_not_called_well` removes a file of headers from all three replicas, and expects `status` to say so.
It failed once in CI, and then in 4 of 12 runs side by side. The nodes were right each time: the history was not lost. The set-up had two races.

| cause | how it was seen | change | failures after it |
| --- | --- | --- | --- |
| It waited for a checkpoint past index 1, and for the file. Since archives, a group's first checkpoint is at index 4, and the file appears before the second is complete. A replica that was stopped in between rebuilt the file from its log. | In every failing run the ledger's checkpoints were printed as 4. | It waits until each checkpoint covers the load. | 2 of 32 |
| An archive had already fetched the new checkpoint, and mended the replicas. | The replicas logged the damage, and were soon well. An archive had the file in 3 of 16 later runs. | It removes the archives' copies too. | 0 of 16 |

The assertion and its time limit are as before. The first guess, from the top of CI's output, was that the network had never started. Those lines are printed at every start.

## A replica that never had its history

Seed 77000078 with `--disaster` failed once other changes had redrawn it: a recovered replica fetched history for ever, and so never counted as a full copy.
It wanted frames 17 to 19 of a stream, and had meanwhile pruned all but the last. A range stayed wanted whole while any of it was needed.
Peers lacked its beginning, and an archive's answer could not be judged, since the hashes of the first frames had been pruned too.

A range is now cut down to the part that is still needed (`a_range_whose_beginning_is_pruned_is_asked_for_without_it`).
Archives repair themselves with the same code, and [could stick in the same way](archives-that-needed-their-operator.md).
