# A replica that had missed a key, or was far behind, was no safe spare

**Found by** independent tests of the known issues and of large networks, on real processes.

## A missed change of keys

**How it showed.** A host was down during `change-key`, and came back. Its replicas stood still until `admin finish`. If a second host died first, their groups stopped with two of three replicas running, and `finish` alone did not start them.

**Cause.** Only the operator handed out secrets.

**Fix.** From format 12, a replica that stands still asks its peers twice a second. It adds what they send to its key file, and only then signs with it. It takes only secrets of keys that its own revision names.

| who might ask | why it gets nothing |
| --- | --- |
| A replica that was revoked before the change | A peer gives only keys that its newest revision has, and only to a member of that same revision which its log has as a voter. |
| The thief of the authority, with a certificate for a replica | The question must be signed with the group's first key. The signature covers the asker's id. |
| Any other group, or a relay | The asker must be the other end of the connection. |

To leave out the signature would have been simpler, but the authority's thief would then get every group's key.
To send the secret in the log, sealed to the old key, would give it to the very thief against whom the key is changed.

**Tests.** `a_ledger_outlasts_a_dead_replica_though_another_has_missed_a_change_of_its_key` was expected to fail. `a_new_secret_goes_only_to_a_peer_that_shows_the_first` is new.
The story of a replica that stands still now loses the peers' answers. The test of keys on real hosts asserted the wait, and now asserts the saved secret.

## Far behind

**How it showed.** After a pause on a thin line, a follower passed `/readyz`. `admin restart` took down another replica, and singles took 3 s.

**Cause.** A replica had caught up once, and so counted as caught up for good.

**Fix.** A follower notes the commit that its peers report, and when it has reached that, it knows that it was current at that time. It is not ready once that time is 2 s ago and it still lacks something.
A count of entries would not do: a busy follower always lacks some, and a few can be large. Its standing in Raft does not change, so it still votes.

**Test.** `a_follower_that_is_far_behind_is_not_ready` was expected to fail.
