# 839. Singles took over 4 s when a zone was lost

**Found by** an independent test of `cloud` on twelve machines, where the longest single took 4.3 s. We traced it in three more runs, with a driver that logged each attempt.

**How it showed.** Every late single was a raw transaction on the busiest EVM ledger. Of five losses of a zone in one run, one showed it, and had taken that ledger's leader.

**Causes.**

1. **All gateways gave the ledger up just after its election.** They allow an EVM ledger time for its cut, by the number of singles that its last pong names. The new leader ended its first cut before its only follower did. Its next pong named no singles, and said that it heard no majority. That ended the allowance, and the search for a leader was still on.
   About 5,000 calls ended as *outcome unknown* 0.75 s after the loss, and were all sent again. The times are measured. That it was this pong is from the code, and the test shows it.
2. **Each repeat cost three questions,** one of them only for an error's text. The leader answered 23,000 in three seconds, with its thread 96% busy.
3. **A leader started only four reads from disk in a turn,** and whether a transaction has landed is such a read. With the first two mended, a new leader on the robbed host had long turns, answered 300 to 600 such reads a second, and kept repeats waiting for a second at each question. The longest single took 5.4 s.

**Fixes.** Only a pong that hears a majority ends the allowance (`gateway/src/group.rs`). A repeat asks for the details only if it has not landed (`eth/sends.rs`). More reads start while all that run cost less than one block (`group/src/overload/reads.rs`).

**Tests.** `a_cut_is_over_only_once_its_leader_hears_a_majority_again`, `a_repeat_costs_its_ledger_two_questions` and `a_turn_starts_many_look_ups_but_only_a_few_blocks`.

## What is left

With all three, the longest single took 2.8 s in the next run. In [the release's runs](../runs/cloud-of-0.5.0.md) it took 2.1 s on calm hosts. While neighbours took 40% or more of a host that was left, singles were refused and took up to 58 s, as with 0.4.0. That was not traced.

A raw transaction that was saved through a lost gateway needs three attempts. The second waits for the cut and hears that another call has landed it, and the third is held for 300 ms for ethers' sake. That took 1.9 to 2.0 s in the other four losses.
One that is sent during the election misses a cut, and lands with twice the usual number of singles at the next, 1.9 s later.

## Seen on the way

When a zone came back after 7 s, transactions that the driver sent to its gateways took up to 7.6 s. They ended 13 to 15 s after the silence had begun, which is when TCP sends again on a connection that has been stuck since then.
The driver goes back to a gateway once its pings get through on another connection. So this is probably the driver's, but it was not traced.
