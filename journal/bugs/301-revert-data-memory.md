# One slot of reverting calls took gigabytes on every replica

**Found by** an independent test of execution on EVM ledgers.

**How it showed.** A contract reverted with 118,000 bytes, and one key sent 37,000 free calls to it. Each replica went from 49 MB to 4.7 GB. With the memory
that the manual allowed, all were killed, and again at each restart, since the cut was in the log.

**Cause.** A command keeps the verdicts on all its transactions, and each verdict kept its revert data. One unit of fuel buys 32 bytes of that.
Nothing caught a panic in the EVM either, which would have stopped a ledger for good in the same way.

**Fix.** The machine cuts revert data to 256 bytes as a run ends, unless it serves a read. That covers cuts, checks, judgements, holds and settlings.
Every run is also contained: a panic fails its transaction as `rule_broken`, and revm and the tracker are made anew around the state, which a run does not change.
Neither alters what an old log gives, so neither waits for a format.

**What else a command keeps,** by reading. A cut has at most 204 million units of fuel, and so have a block's parts.

| what | bytes for a unit of fuel | kept until |
| --- | --- | --- |
| logs | 0.25 for data, and about 1 for empty logs; twice that while the block is hashed | the block is stored |
| changed words, and their undo | about 2 | the undo's own limit |
| deployed code | 1, and it counts against the cap | for good |
| the claims, and the words read by failed parts, in a check | about 1 | the check ends |
| memory and return data of frames | bounded by one transaction's gas | the frame is used again |

So a slot that is made to be as large as possible takes under 1 GiB, whatever the cap. The manual now says to allow for that.

**Cost.** None measured.

**Tests.** `a_verdict_keeps_little_of_long_revert_data_and_a_read_gets_all` and `a_panic_fails_its_transaction_and_leaves_no_trace_in_the_others`.
