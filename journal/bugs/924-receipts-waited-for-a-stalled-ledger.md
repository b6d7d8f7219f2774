# 924. Healthy ledgers' receipts waited for a slow ledger that had stalled

**Found by** an independent test of overlapping rounds. One ledger had fsyncs of 400 ms, and froze for 3 s now and then. Of the other ledgers' receipts, 13 to 20% came over 1.5 s after their outcomes, and at most 3 s. In 0.4.0 the longest took 1.15 s.

**Cause.** A round waited for 450 ms and twice its ledger's last vote, of which a whole slot counted. A link cannot end before its rounds, and a receipt needs that end.

**Narrowed.** Half a slot counts at most, since a ledger that is slower still cannot cut its blocks in time. The script was not run again. The rest is known issue 886, with its expected failure.
