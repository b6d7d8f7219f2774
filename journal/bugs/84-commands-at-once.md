# Two commands together took a majority

**Found by** an independent test of the operator's changes, and the archives' case by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| Two `admin restart`s stopped two replicas of a group at once. | Each saw a ready group, and nothing kept the other from acting on the same sight. | A command reserves every node of the group for 10 s, and checks that all are ready, before each exit. The nodes hold the lease, so it works across copies of the operator's folder. |
| An archive that the majority needed was revoked while another was starting, and bundles waited. | The refusal was lifted then, so that several hosts could be replaced at once. | It always holds. `replace-host --address` replaces the other nodes, and puts the archive off. That command, or `finish`, replaces it once the set can spare it or it is down. |

**Cost.** A killed `restart` holds the next up for 10 s at most. A group whose nodes all run the last release has no lease. An archive that is put off keeps its certificate meanwhile, and the command says so.

**Tests.** `restarts_at_once_take_one_replica_at_a_time_even_from_two_copies_of_the_folder`, `an_archive_that_the_majority_needs_is_not_replaced_before_the_last_new_one_serves` and `a_host_whose_archive_is_still_needed_gives_that_up_last`.
