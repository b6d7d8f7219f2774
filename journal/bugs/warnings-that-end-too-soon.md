# The archives' warning ends too soon, or never comes (open)

**Found by** an independent test of [the reminders](110-running-nodes-that-knew-better.md), on real processes. It is part of known issue 2.

Machines are put back to before an `add-ledger`, and the added ledger returns late.

| how it showed | cause, by reading | to try |
| --- | --- | --- |
| The warning stopped a ledger. After two archives had restarted, it served again and called its part of a landed bundle absent. A pause of the two freed it too. | A warning counts only against a ledger that is no older than the archive's incarnation. | Let only an all-clear or a `vouch` end a warning. |
| If the added ledger was 45 s late, no warning came. | Archives compare only indexes, and an idle builder group soon outgrows the mark. | Compare the mark's hash. |

No fix has been tried, and neither case has a test yet.
