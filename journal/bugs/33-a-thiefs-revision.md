# A stolen host could veto its own revocation, and end all changes to the network

Found by: a review of the nodes and the operator's tools, on real processes.

**How it showed.** A thief wrote `revision = 1000000` into its host's file. Every command then said that the operator's folder was out of date. If the thief's replica
led, its group committed that file, and went on saying so after the machine was destroyed.

**Cause.** The commands believed any node that named a later revision, in order to notice an operator's folder from a backup.

**Fix.** Each saved file has a `seal`: an Ed25519 signature of its number and digest, by a key that follows from the authority's. Only a sealed revision shows that a folder is out of date,
and a node that claims a later one without a seal counts as silent. Each replica checks the seal when it applies a revision from its log, and ignores a forged one. It checks against the key in
the file that it was started with, which never changes, so all honest replicas decide alike. A node refuses a file of its own whose seal does not fit, since as leader it could never commit that.

**Tests.** `operations`: `a_stolen_leader_does_not_end_the_changes_of_its_own_group`, `a_thief_cannot_keep_its_node…`, `a_stolen_gateway_cannot_keep…`, `a_group_that_has_a_thiefs_file…`,
`one_ledgers_stolen_host_does_not_end…` and `an_edit_that_is_copied_to_the_hosts_by_hand…`. The thief in them seals its file with a key of its own, so that its nodes run on it and propose it.
`sb-node`: `only_what_the_operator_has_sealed_passes_the_check`.

**Cost.** One more table in the network file and in a node's status, and one signature check for each revision. A node no longer starts on a file that was edited on its host, other than in its addresses and ports.

**What failed.**
- Ignoring only the nodes that are about to be revoked: their peers repeat the number.
- A seal that was a keyed hash, which only the operator could check. The operator's revision leapt over a forged one, by 2^24 at most. A stolen leader could still end the changes of its own group,
  by a revision that was further ahead or that contradicted the operator's file.

**What is left.** The replicas of a group [trust each other](../../docs/operating/security.md) in all else. A thief with a program of its own can still stop its group,
or hand a peer a false checkpoint, with any revision in it.

**An independent attempt to break it** was made on the keyed hash. It checked that the seal covers the number too, so that a thief cannot put a true seal on a higher one.

**A second attempt** broke the signed seal with the unchanged program. The thief's replica kept its own revision, and the digests that replicas compare did not cover that. A peer that had lost its disk
then fetched the thief's checkpoint, and went by revision 1,000,000. The digest now covers each revision that is taken, so the thief's replica diverges and stops:
`a_replica_that_has_lost_its_disk_does_not_fetch_a_thiefs_file`. The tests of a stolen leader now wait 30 s for its first checkpoint, without which it diverges before it can lead.
An independent reader found their assertions unchanged, and `after_a_theft` a little kinder: it takes any divergence as proof that the thief's file is in the log.
With the check of the seal switched off, `a_stolen_leader_does_not_end…` fails. By reading, an older sealed revision cannot be replayed, since a group takes only later ones.

**A third attempt**, on real processes under load, had the thief take the very number that the operator's next revision then got. The thief restarted, and a peer lost its disk. That peer went by the operator's file,
the host was replaced, and no transaction was lost. A replica forgets a dispute when its peer restarts, and in the replicas' own harness then made a checkpoint of its disputed state.
No empty replica copied it, in 20 seeds. A real node begins a checkpoint only as it applies entries, which a group in dispute does not.
