# An override discarded entries that a loading replica held

Found by: a review of the nodes and the operator's tools, on real processes.

**How it showed.** After a power cut, `override` went ahead while the replica with the newer log answered but was still reading it. An applied payment became *unknown*.

**Cause.** A replica that is loading reports an empty log, and the command compared that.

**Fix.** The command is refused while any other replica is loading. It also asks a replica that is [being replaced](22-revoked-before-removed.md).

**Test.** `operations`: `an_override_is_refused_while_a_replica_with_a_newer_log_answers_and_is_still_reading_it`.

**Cost.** The operator waits for the loading, or stops that replica.

**What is left.** A replica that does not answer within 3 s counts as gone, as the guide says.

**An independent attempt to break it** found no way round the refusal. With the check taken out, the test fails.
