# A bundle's wait while machines fail

A ledger makes one block a slot, so a bundle that misses its slot by a millisecond waits a whole second more. All of this is about not missing it.

## The measure

The simulator's traffic contends on purpose, so its waits say little. It now also sends *probes*, which no state can stop, and times those whose
groups are healthy ([`bundle_waits.rs`](../crates/verify/sim/src/bundle_waits.rs)). Below, a probe *lost a slot* if it took 1.5 s or more in one-second slots.

## One change of leader

Reading the code showed four ways in which an election of 300 ms cost a whole slot:

| cause | now |
| --- | --- |
| A new builder leader had heard no ledger yet, took them all for down, and passed the slot, however early it was elected. | It waits for their first pongs, and may begin until 370 ms. |
| It knew of nothing staged, and the reads came back before the staging did. | After a change of leader on either side, the link waits for the staging too. |
| The builder gave up on a ledger at 200 ms, and did not ask one that had been silent for 350 ms. | It waits until 370 ms, and asks any that has been silent for less than 600 ms. |
| A ledger's leader that was elected after the grace sealed before the offer could find it. | It allows 60 ms. |

Each step on the same 600 seeds, with `--faults pause,crash-at-point --delay-ms 0`, and in one run of `builder-crash.toml` at 2 million accounts.
All three are from before [elections were made faster](failover.md):

| | probes that lost a slot, of about 7,000 | `builder-crash`: p99, longest |
| --- | --- | --- |
| before | 115 | 1,368 ms, 2,048 ms |
| the above, with reads until 300 ms | 53 | 1,358 ms, 2,081 ms |
| until 370 ms, and a grace of 470 ms for a builder that has read and is still heard | 15 | 1,300 ms, 1,513 ms |

With the faster elections too, two runs had 1,056 and 1,091 ms at p99, and 1,256 and 1,408 ms at the longest. At a delay of 20 ms these steps did much less (453 to 361
of about 4,200), since an election there took longer than the slot has room for.

The price is that a ledger which really is gone delays the others' bundles once: `slow-ledger.toml`'s longest healthy bundle went from 1,074 ms to 1,223 and 1,249 ms.
That scenario's own longest wait (5.1 s) and `rough-weather.toml`'s (14.8 s before, 15.5 s after, one run each) are the length of an outage of a whole majority, and none of this shortens them.

Set aside, by reasoning: linking a late ledger in a second link of the same slot. Its partners seal once, so they would have to wait for it all the same.
And a longer grace for everyone, which would put off every seal when a builder dies.

### Under load

At 18,000 bundles a second on four ledgers, the builder's leader was frozen 50 ms before a slot, four times in each of three runs. The machine's load average was 30 to 67, so these counts are rough.

| the new leader | slots kept, of 12 |
| --- | --- |
| sends its whole line ahead again | 1 |
| asks the ledgers what they have (`Recall`) | 3 |
| and may begin a large draft until the grace ends, at 400 ms | 10 |

Our guess had been that checking signatures again was the cost. Logging showed the election ending at 190 to 265 ms, and drafting the line taking 35 to 90 ms more, just past the last moment.
A line twice as long would probably lose the slot again; asking the ledgers for more grace *before* drafting is the next step.

Those logs also showed a deposed leader waking and passing on its slot. By reasoning, that could seal a block before its successor's offer, so a ledger now ignores the pass of a replica other than the one that read.

## A builder whose clocks are all wrong

Its time follows them at 5%, and it began its slots by that time. Once 200 ms ahead, it gave up on reads before the ledgers had cut; once 400 ms behind, they had sealed. So a skew of
*t* seconds stalled all its bundles for up to 2*t*, less the time to drift out and back in. It now begins its slots by the median of the ledgers' times and its own
([`leader/slot/clock.rs`](../crates/roles/builder/src/leader/slot/clock.rs)); pongs already carried them. Expiry still goes by its own time.

`builder-skew.toml`, with 2 s of skew for 15 s each way, one run each: the longest bundle took **23,206 ms** before, and **1,076 ms** after.

## The bound

Tracing the longest probes found [three bugs](bugs/bugs-found.md). Of those traced since, each had a second fault in the same slot or the next, or an election that took 400 ms. Faults are aimed
at the slot's steps up to four times a second, so no bound can hold from a bundle's sending. The check is that no fault holds a bundle up *by lasting*.

We hunted with a bound of 2 s from the last fault that began or ended. It held in 2,400 mixed seeds, but not in 3 of 400 with `--faults bad-link --delay-ms 20` (20179, 20182 and 20377), where
the one that we traced lost a slot to a slow leader and its hand-over. The check that went in is 3 s: the wait for a slot, one slot lost, and a late third. It held in 3,000 fresh seeds:

| slot | probes | one slot | two | three | more |
| --- | --- | --- | --- | --- | --- |
| 1000 ms | 16,233 | 16,133 | 96 | 4, up to 2,798 ms | 0 |
| 500 ms | 5,921 | 5,841 | 77 | 2 | 1 |
| 250 ms | 6,027 | 5,855 | 163 | 6 | 3 |
| 100 ms | 6,134 | 5,936 | 100 | 72 | 26, up to 14 |

It is not checked for shorter slots. A delay that is too small to get a leader replaced can exceed their deadlines, and then stops bundles for as long as it lasts.
