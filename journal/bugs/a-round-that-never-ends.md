# A subscriber heard nothing while its gateway's questions to a leader were lost

Found by: an independent tester of the clients, by reading.

**How it showed.** With a leader that answers pings, while every call to it is lost, a subscriber to an id heard neither its outcome nor a warning, for as long as that lasted.
The gateway also polls the replicas, but that covers only some ids, and may be lost in the same way.

**Cause.** The calls that put watched ids to a leader are never given up. Subscribers were warned only if no leader was heard, or if it said that it could not tell.

**Fix.** A round of such calls that has been open for 2 s counts as a leader that is not heard, so the warning comes after 4 s. The id stays watched.
The caller's `CallsLost` would not have been enough, since an answer to any other call puts that off.

**Test.** `a_subscriber_is_told_when_the_leader_is_heard_and_its_questions_are_lost`.

**Cost.** A leader that takes 4 s over a round causes warnings too.
