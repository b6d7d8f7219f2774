# A gateway that had told "applied" told "expired", by a poll or a notice

Found by: an independent tester of the clients, on real processes. The notice was then found by reading, and shown in the simulator.

**How it showed.** A gateway told that a single was applied. Its ledger went back to backups after the single's expiry, while that gateway was cut off. Once the cut was mended, a subscriber of the same gateway heard *expired*. Only then did the ledger stop.

**Cause.** Only [calls showed a ledger the gateway's marks](a-gateway-showed-only-its-oldest-mark.md). A poll showed none, and any replica's answer was believed.
A notice follows a call, but a leader on a snapshot still has the watches of earlier calls.

**Fix.** A poll carries the same marks as a call, and a replica that does not account for all of them stays silent.
A gateway takes no outcome from a ledger's notice while it holds a mark that the notice's lead has not checked. It asks again instead, by a call.
A relayed message goes through the same checks. A pong tells no status and no state, only a height, which may be old anyway.

**Tests.** `a_ledger_on_old_disks_tells_no_other_outcome_when_it_is_polled` and `a_ledger_on_snapshots_tells_no_other_outcome_in_a_notice`.

**Cost.** A poll is up to four marks longer. A ledger's follower that has applied less than the gateway has heard of answers none, so when a leader dies some outcomes wait for the election.
A notice that comes before a new leader has checked the old one's mark costs a round of watches. Neither was timed.

**What is left.** A leader on a snapshot whose clocks show no leap keeps the number of its lead, so its notice is believed. That is part of known issue 1.
