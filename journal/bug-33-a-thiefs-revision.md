# A stolen host could veto its own revocation, and end all changes to the network

**How it showed.** A thief wrote `revision = 1000000` into its host's file. Every command then said that the operator's folder was out of date. If the thief's replica
led, its group committed that file, and went on saying so after the machine was destroyed.

**Cause.** The commands believed any node that named a later revision, in order to notice an operator's folder from a backup.

**Fix.** Each saved file has a `seal`: a hash of its digest, keyed with the authority's key. Only a sealed revision shows that a folder is out of date. A node whose own file is
unsealed and ahead counts as silent. If a majority of a group has committed an unsealed one, the operator's revision leaps over it, by 2^24 at most. No command waits for a group beyond that.

**Tests.** `operations`: `a_thief_cannot_keep_its_node…`, `a_stolen_gateway_cannot_keep…`, `a_group_that_has_committed_a_thiefs_file…`, `one_ledgers_stolen_host_does_not_end…`.

**Cost.** One more field in the network file and in a node's status. `restart` and `reload` now need `authority.key`, as the changes always did.

**What failed.** Ignoring only the nodes that are about to be revoked: their peers repeat the number.

**What is left.** Nodes do not check the seal. So a stolen *leader* can still end the changes of its own group, by a revision that is too far ahead or that contradicts the operator's file.
`a_stolen_leader_does_not_end_the_changes_of_its_own_group` is expected to fail. The cure is a signature that each replica checks before it applies a file from its log. That was not tried.

**An independent attempt to break it** checked that the seal covers the number too, so that a thief cannot put a true seal on a higher one.
