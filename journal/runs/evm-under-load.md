# EVM ledgers under load: the audit, the driver and the first figures

Every run is in [journal/runs/reports/evm/runs.txt](reports/evm/runs.txt).

## The audit

The built-in kinds are replayed in the order of their seals. An EVM ledger runs a part when it is settled, so token numbers and gas follow another order.
The audit therefore replays the `eth_` blocks, and ties each transaction to a step of the sealed chain.

It keeps every version of every word. A read or a failure is judged by running it on the newest state that it can have seen, and then stepping back to just before
the last write to anything that it read. That needs no model of any contract.

- The first version ran each read's trials afresh. With 6,000 checkouts a second paying one seller, a run of 10 s was not checked after 170 s. Reads of the same call
  now share their trials. That case was not timed again; a whole run of `evm-checkout`, with 780,000 transactions, takes about 130 s, of which 65 are traffic.
- An incremental trie would have been a second copy of the ledger's. The audit works the root out from nothing with `alloy-trie`, and so for a large state only in some blocks.
  `@ethereumjs/vm` checks every block of a small run.

## The driver

Other orders are signed beforehand. A raw transaction cannot be: one refusal would leave a gap before all of its user's later nonces. So it is signed when it is due.

## What misses

**`evm-checkout` met its bounds in three runs of five.** In the two others, healthy singles were refused. In the one of them with a timeline, that went on for over 2 s
after `payments-1` woke from its pause, and nothing of that ledger became final in the first whole second after it woke; in a good run about 30,000 did. The cause is not known.

One guess was the driver's retries. A raw transaction is sent again every 400 ms during an outage, and each sending costs a gateway a recovery of its signature.
[The patch](../evm-paced-retries.patch) makes them wait for a leader, as the driver's other orders do. Retries fell from 213,000-350,000 to 66,000-98,000, and the longest wait from
5.4-9.6 s to 4.9 s. But one run of two still missed a bound, so this is not the whole cause. It is not applied, since it would also make the test gentler.
Untested guesses: the pause leaves 24,000 transfers waiting, which is exactly a block's bound; the gateway's window shrinks after refusals; two late cuts limit the next block.

**`evm-flood` misses.** Honest transfers end within 1.4 s, but honest checkouts that share a ledger with 1,000 looping and 2,000 failing parts a second wait up to 5.1 s.
The four changes against floods together brought that down from 8.1 s. They were not measured one by one on an idle machine.

**The ledger is 1.1 times as fast as anvil, not three times.** A first guess was that anvil is at its best when it mines at once. On a loaded machine that gave 2,700 a second, against 6,700
with blocks of a second. On idle cores its best is 19,300, with everything sent at once. The ledger's bound is its block: 24,000 raw transfers a slot. At 20,000 a second the cut takes 239 ms and
the core thread is 45% busy, so one thread would stop near 44,000 a second. Three times anvil needs transfers to run in parallel.

**Many open nonces above the block's bound stall.** 1,000 senders with 40 transfers open each did not finish; with 20 each they run at 20,000 a second. The likely cause, not confirmed:
a refused nonce makes its successors wait, and those take up the next block's room.
