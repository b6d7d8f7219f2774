# In an overload, singles were late and leaders were deposed (partly open)

**Found by** an independent run of `scenarios/overload.toml`, alone on 32 cores. Acknowledged singles took up to 4.7 s, with a p99 of 2.5 s and six elections. [Bug 37](37-late-singles-under-overload.md) has the earlier work.

It was traced on four cores, with four ledgers and two gateways, by logging every attempt of each late single.

## Causes and fixes

| cause | fix | test |
| --- | --- | --- |
| A leader that is short of processors checks a few thousand singles a second. A gateway took an answer's time for the round trip with up to 1,024 under way, so the leader's queue passed for distance and widened the window. Answers took 1 to 2 s, and clients asked a second gateway. | The round trip is timed only with 256 or fewer under way. In an overload the window may shrink to that. | `a_leader_that_is_short_of_processors_is_left_no_queue` |
| A copy that waited in a second gateway reached the leader just after the first was refused, and counted as a new attempt. | It is late too, until the refusal's `retryAfterMs` has passed. | `a_copy_that_waits_in_a_second_gateway_is_refused_or_final_within_2_s` |
| In an overload's first second, only 300 ms were left for the cut and the way back. They took up to 560. | Half of the time that a single's check took is kept back too, up to 350 ms. | `a_single_of_an_overloads_first_second_is_refused_or_final_within_2_s` |
| A leader handed over since calls "kept getting lost". Its pongs were late, so its callers kept changing their routes, and pings overtook calls. | Such a call is sent again, but counts as lost only if it went the ping's way, or is 500 ms old. | `a_call_that_a_ping_has_overtaken_by_another_way_is_not_held_against_the_leader` |

**An attempt that failed.** Followers also deserted a leader for a "bad link", on loopback. By reading, a ping had waited 100 ms for a thread, and the leader was taken for deaf.
[This patch](409-patience-with-a-busy-leader.patch) gives a leader that has lately been busy up to 300 ms more. But one that then really goes deaf is replaced too late:
a single took 2,056 ms in `a_single_is_final_within_2_s_though_that_cut_heals_and_strikes_again`.

## Measured

A development build on those four cores, driver included, at 7% of the scenario's rates, with its files in memory. Three runs each, in turn, of the four changes and that patch together.

| | singles over 2 s | p99, ms | longest, ms | singles applied | bundles applied |
| --- | --- | --- | --- | --- | --- |
| before | 1,846; 435; 169 | 2,672; 1,909; 1,689 | 3,243; 2,812; 2,722 | 88,382; 87,979; 89,225 | 68,258; 51,149; 52,586 |
| after | 56; 2; 0 | 1,510; 1,565; 1,496 | 2,738; 2,340; 1,779 | 65,542; 78,542; 75,057 | 67,962; 68,005; 48,305 |

None of the six had an election, so they say nothing of the last change, or of the patch. A least window of 128 was tried once: 20 singles were late, and only 53,231 were applied.

**Cost.** About a sixth fewer singles land in an overload.
The scenario has not been run at full size since. It may miss its bound on applied singles, as well as that on the longest.

## What is left

- Every late single of those six runs had been sent more than once, and the scenario counts from the first attempt. Most were from the first second, in which each gateway may still send a leader 2,048.
  A smaller first window would refuse bursts, and singles behind a stalled disk, that land in time today.
- A machine can be shorter of processors after the acknowledgement than before it, and no refusal can foresee that. `a_single_is_refused_or_final_within_2_s_however_busy_its_gateway_becomes` is expected to fail.
- A leader that gets no processor for 400 ms cannot be told from a frozen one, nor one whose pings wait for 100 ms from a deaf one. Both are replaced. One other run, with all changes but the first, had an election.

**Why that test cannot pass for every pause.** Take two runs that are the same until a single is acknowledged. In one its gateway goes on, and in the other it then gets no processor for 2 s.
A refusal would be right only in the second, and no node can tell them apart. The single is final in its ledger in time, and another gateway would have told it.
