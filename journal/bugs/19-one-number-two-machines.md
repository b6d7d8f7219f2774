# A replica's number was given to two machines

Found by: a review of the nodes and the operator's tools, on real processes. One way was already on the list of open issues.

Two machines with one number can each vote, which is how a ledger once forked. There were three ways to it.

| how | cause | fix | test in `operations` |
| --- | --- | --- | --- |
| The operator's folder is restored after a command that reached no node | The certificate was written before any log had the number | A new replica's files are written only once its group has committed the revision | `two_copies_of_the_operators_folder…` |
| The first folder is then found again, and `finish` is run from it | Both revisions had one digest, which left out the addresses | The digest covers the addresses of new replicas | the same |
| A replica's `address` is edited by hand | `finish` wrote its files for whichever host had that address | Only `retentionS`, `delayMs` and `maxLifetimeS` can be edited | `an_address_that_is_edited_by_hand…` |

**Cost.** A machine whose address changes needs `replace-host --address`. A new replica's folder appears a moment after the command starts.

**What is left.** Nothing stops an operator from copying one host's folder to two machines.

**An independent attempt to break it** read how an old folder is noticed now that unsealed revisions are ignored. Every command saves, and so seals, a file before it sends it, and every copy of the folder has the same key, so it found no honest revision that is ignored.

**An attempt on real processes.** [Commands that were killed at random](what-killed-commands-left.md), two at a time, gave no number to a second machine in 230 rounds. They all ran on one copy of the operator's folder.
