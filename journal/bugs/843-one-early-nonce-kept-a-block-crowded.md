# One early nonce kept a small block crowded

**Found by** fresh seeds of 0.4.0: 1700000261 and 1800001928.

**How it showed.** An idle, healthy EVM ledger refused one raw transaction as overloaded, at each attempt, until it expired. It took all others meanwhile.

**Cause.** A crowded block gives a share of its places to singles that wait for an earlier nonce, and a refusal of one keeps the next block crowded. With a `block_size` of a few singles that share rounded down to none.
So the client's own repeats kept the state that refused them. This was read from the seeds' logs and the code. The seeds were not run again on a mended 0.4.0, and newer code redraws them.

**Fix.** The share is at least two places, of which one is for any nonce. The single is then saved, and its cut tells it that its nonce is too high.

**Test.** `one_early_nonce_does_not_keep_a_small_block_crowded`.

**The other late seeds** are still open, as known issue 843.

| seed of 0.4.0 | what its log shows |
| --- | --- |
| 1700001523 | Two archives came back damaged, and all three then had 47 ms of jitter and loss, just as the singles were sent. |
| 1800000728 | One archive had just restarted, and another paused for 0.4 s. The leader's link then went bad, and an election followed. |
| 1700001824 | A liar's complaint moved the lead to a replica that then lost 59% of what it was sent. |
| 1700010065 | A single was late, with `--evm true --retention-s 1`. Not traced. |

**The late bundles** are known issue 18. In 4013, 1810000119 and 1823500011, most gateways and most of the builder group's archives were ahead together, so it refused every bundle as rule 8 says. The simulator excused that only for singles.
It now does for bundles too. 1700000896 and 1700004226 also had wrong clocks, and pass since, but were not traced themselves.
