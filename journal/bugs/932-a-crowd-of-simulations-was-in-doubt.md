# 932: A crowd of simulations was in doubt

**Found by** an independent test of [the fix of 817](817-a-simulation-saw-half-a-bundle.md), which caused it. No release had it.

**How it showed.** On an idle network, 200 shoppers each simulated a purchase of 8 seats, again and again. In 4 s they got 570 answers, and error 2003 9,937 times. Other gateways' clients got it too.

**Cause.** A leader watched 512 keys for all gateways together. When one ledger refused a watch, the gateway began again at once, and left its watches on the other ledgers to expire. Those filled the other ledgers, whose refusals then left watches on the first.

**Fix.**
- When a ledger does not begin a watch, the gateway ends those that have begun, and answers that the ledger is unavailable. It does not try again.
- A leader has room for 8,192 keys, and the asking gateway's count twice. So one gateway gets about 4,096, and leaves the rest to the others.

**Cost.** A full leader looks up 16 times as many keys in each turn as before. That was not measured. A watch whose answer is lost still stays until it expires.

**Result.** In one run on real processes, those 200 shoppers got 22,624 answers and no error. With 64 seats each they got 17,505 answers, and error 2002 3,804 times, while another gateway's clients got no error.

**Test.** `a_crowd_of_simulations_puts_none_in_doubt_and_leaves_no_watches`.
