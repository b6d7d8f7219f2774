# 925. Later buyers on a quicker ledger got every seat

**Found by** an independent test of overlapping rounds. A single created an event of 20 seats, so all purchases waited for the cut. Twenty came through a ledger whose fsyncs took 30 ms longer, and 300 ms later twenty through another. The earlier ones got no seat in 8 sales of 8, and in 5 of 8 with 15 ms. In 0.4.0 they got all, and lost them at 100 ms. No document promises an order.

**Cause.** The first reads of a slot wait for each ledger's cut. The slower ledger's bundles are left behind, and nothing keeps a key for them meanwhile.

**Open.** No fix was tried. The round that goes on could run the known parts of those that it leaves behind, in their turns, and count them as held without lending their credits. That would give them one more beat. To wait longer at each slot's start would cost all bundles beside a slow ledger.

**Test.** `the_earlier_buyer_gets_the_last_seat_though_its_ledger_cuts_a_little_later` is expected to fail.
