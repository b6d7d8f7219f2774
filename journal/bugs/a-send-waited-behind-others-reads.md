# A raw send's answer waited behind others' reads

**Found by** an independent test of reads. While eight addresses each asked for 2,000 receipts at a time, another's `eth_sendRawTransactionSync` took up to 2.95 s.

**Cause.** The gateway held its question about a raw send back for up to 2 s while the queue of reads was long, whoever had filled it.

**Fix.** An address with fewer than 16 reads in the queue is not held back.

**Not covered.** With 256 addresses or more in the queue, all are held back as before. Otherwise one cut's sends from a crowd could overflow it.

**Test.** `a_send_is_answered_though_others_have_filled_the_queue_of_reads`.
