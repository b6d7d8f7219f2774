# Fresh seeds on the final code

**The goal was 20,000 fresh seeds with no failure, and it was missed.** When this was written, 8,750 had run, and 12 had failed. None of those that were traced lost data that the promises cover, split a bundle or gave a wrong answer.
All of them need about 19 core-hours, and the sweep shared its machine with the other final checks.

It goes through the 30 modes of `scripts/sweep` in rounds, from `FROM=3100000000` on, with 10 seeds a round. The eight modes with wrong clocks [cost most](the-cost-of-seeds.md), and get 8 in every fifth round: one seed in 40.

| seed and mode | what failed | cause | state |
| --- | --- | --- | --- |
| 3101300100, `staircase-members` | Blocks came about 6.5% fast for 72 s, where 5% is allowed. | The clocks stepped forward every 21 s, and the lead moved three times. Each new leader has two spare cuts of its own. This was read from the times of the cuts. | Known issue 22. It takes fewer changes of leader than its test has. |
| 3101200150, `staircase` | Too many blocks over about 130 s. | The same, with one change of leader in that time: the lead went back to where it was placed. | Known issue 22. Leads that go home make it likelier. |
| 3100700153 and 3100700200, `clocks`; 3101000200, `clocks-changes` | Too many blocks. | The same: each drew a staircase, and a lead went back. | Known issue 22 |
| 3100000210, `default` | The audit found a single in a block that nobody had sent. | A lying gateway was altering all that it sent, and passed on a client's `raw` single under another id with the same expiry. Anyone may wrap a signed transaction anew, but the audit allows that only for those sent through `eth_`. | The audit's error, by the log and by reading. No fix was tried. |
| 3102600153, `batches` | A subscription never told of a single. The run then stopped before it had asked again about another, so the audit lacked that one's outcome too. | The gateway was frozen during an override, whose list was therefore incomplete, and left the id in doubt. By reading: a subscriber is warned once, and had already heard `unavailable`. | Known issue 64, found after the last change to the nodes. |
| 3102900086, `evm-disks` | The audit wanted an outcome for a single that an override had listed as lost. | The simulator's error. That attempt died before its loss was accepted, both gateways were then wiped, and the last attempt rightly called its list incomplete. | Passes since the simulator was mended. |
| 3101500145, `stalls` | The run passed its bound of 5 million events. | The simulator's error. It counted an input again for each stall that it waited through, and only about 216,000 messages had been delivered. | Passes since the simulator was mended. |
| 3101000252, `clocks-changes` | sovereignty: payments-1 reached block 79 faster than one block a slot | Not traced. | It looks like known issue 22. |
| 3101500258, `stalls` | panic: the run does not end: at 50254 ms it waits for Some("ticketing-0/0 to have the entries that its leader has applied") | Not traced. | It looks like the other seed of `stalls`. |
| 3101500264, `stalls` | panic: the run does not end: at 16066 ms it waits for Some("the operator's Begin(ReplaceMachine)") | Not traced. | It looks like the other seed of `stalls`. |

Blocks that came too fast across a change of leader [have since been fixed](../bugs/40-blocks-and-clock-steps.md#too-fast-while-the-lead-keeps-moving).

In 3101500145, messages had also grown sevenfold in 4 s, and the commonest were relayed ones. The network came to rest once it was healed, and that growth was not traced.
