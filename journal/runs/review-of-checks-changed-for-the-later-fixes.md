# A review of the checks that changed for the later fixes of 0.5.0

A reader who wrote none of them went through the changes to existing tests and checks from b677d1c6 to efc07df7. The verdicts are by reading, except for 858. [The weakened checks](the-weakened-checks.md) gives the reasons for many of them.

## Weaker

| check | what it no longer sees | verdict |
| --- | --- | --- |
| `no_part_lands_late` | A part that is tried again and lands late, unless `sb_sendAndWait` had told its outcome before the other was sent. | Rounds overlap, so the old rule was false. The new one **misses a part that is passed by one which was sent while it was pending**, also with no slow ledger. |
| The wait of singles, after an override | One that was sent before the last look at which a replica carried the override out. | Fair: a fenced ledger is not healthy. |
| The wait of bundles | One that witnesses with wrong clocks held to be expired. | It excuses known issue 18, which has an expected failure. |
| The wait in rounds | 100 ms more for each multiple of the most stalls that a seed draws. | Drawn seeds have the old bound. `--stall-one-in 20` has 400 ms more, for one miss of 12 ms. |
| `has_a_lost_seal` | A receipt's seal from the time that a restore gave up. | It follows the rule that an outcome comes before its seal. |
| `gathering` | With rounds it allows 130 calls to stage, and not 70. | The old bound holds in the run without rounds, which now has this file. |

Seeds with long slots are new, and give a single a slot and a second. Promise 5 in `docs/concepts.md` says 2 s, and names no slot.

## They follow a rule that changed

| check | the rule |
| --- | --- |
| `carts.rs`: the rival's single may be refused, and is then sent again. | 819. Only `Overloaded` is accepted, and both outcomes are now asserted, with and without rounds. |
| `carts.rs`: the lender's story begins 100 ms after the cart's end, and not 3 s. | 931. A later purchase no longer counts, so the old scene could not make the circle. |
| `liars.rs` names the backup's number. | 803: every restore leaves a note. It restores the same backup. |
| `keys.rs` no longer waits for a complaint, and `changed_keys.rs` drops the secrets' messages. | 842: peers give the secret. The second still shows a replica that stands still. |
| `mistakes.rs` reboots a host before its override. The memento's test, and the simulator's memento, keep it over a start. | 10d: a failed start no longer costs the memento. |
| A read of a busy EVM word reaches `ReadByTally`. | 890. Its bounds are the same, and `busy_keys.rs` still reaches the pause. |
| The EVM fuzzer compares 256 bytes of revert data. | That is what a failure keeps. |
| `evm.py` takes 2001 for a repeat that has landed. | It needs the hash and a receipt, and keeps the time limit. |

## As strict, or stricter

- **858, with `stall_ms` of 4,000 in place of 2,000.** The client reads about 160 KB/s, and its system reports that in steps of up to 250 KB, so 2 s left almost no room. The new test failed on the build from before the fix, and passed on the one after it, once each. It reads slowly for 12 s only, but now wants every answer. No test has the old value.
- Expected failures that became tests keep their assertions: 33, 144b, 145, 705, 711, 803, 817, 842, 853, 859, 872, 874, 884, 890 and 923. Those of 854, 857, 861 and 925 have moved to other files.
- The audit has lost its 96 ms, dates the refusal 1015, and checks refunds without consent. `drive` no longer allows format 10's answers.
- More seeds, lengths or modes: once-failed seeds, the staircase, relays, chains, thin lines, `instalments`, `lost_decisions`, hidden blocks and held bundles.
- The simulator's fetch of chains has no line and no limit while it advances, and its operator waits behind stalls. The fetch comes after the recovery is judged.
- The audit dates a raw transaction by its first sending by anyone, and the copy of `eth_` blocks ignores a deposed leader. Both were errors of the check.
