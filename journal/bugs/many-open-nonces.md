# Senders with many open nonces stalled

**Found by** the benchmark against anvil (known issue 45). [A first fix](raw-sends.md#many-open-nonces) was not enough.

**How it showed.** In the simulator, 100 senders send 300 nonces each over 16 connections, so out of order. After 10 s, 2,400 of the 30,000 had landed.

| cause | fix | test |
| --- | --- | --- |
| The gateway searched the chain for each transaction that had failed behind a gap. They failed faster than it could search, so the one that would fill a gap waited over a second to be sent again. | It does not search while the sender's nonce shows that it has not landed. | `a_failure_behind_a_gap_is_told_without_a_search` |
| A crowded block's room for early nonces went to the first that came, most of them far from landing. | Half of that room is kept for those just after each sender's gap. | `senders_with_a_whole_block_of_open_nonces_do_not_stall` |
| Such failures made their sender a suspect, whose throttling opens more gaps. | 32 of them count as one. A flood of gaps is still throttled. | `failures_behind_gaps_are_waste_only_if_next_to_nothing_lands` |

With all three, the 30,000 land within 6 s. The rule of waste was the old suspect, but mending it alone changed nothing.
The benchmark's own case, 1,000 senders with 40 open each, was not run again on real processes.

**Cost.** A flood of gaps escapes the rule of waste if one in 97 of its transactions lands and pays, where it took one in four. It still gets only a quarter of a crowded block.
If a copy lands at a later cut, before a slow gateway has heard of the failure, that call now reports *nonce too high* in place of the hash (known issue 120).

## What is left

A gateway whose queue is too long turns back the newest, whatever their nonces. `versus_anvil 300 30000 15000` on three cores overloads the gateways, since its client sends
again after 200 ms. With a development build, about 1,400 then land in a second. `a_full_queue_turns_back_a_senders_highest_nonces_first` is an expected failure.

[One attempt](many-open-nonces.patch) limited early nonces in every block, crowded or not. That helped in the simulator, but those real processes fell to about 1,000 a second:
a refused transaction came back five times a second, and a saved one only after its cut. Ordering the gateway's queue by nonce was not tried.
