# An independent check of the new slot

Links now grow by batches and are told before they are booked. Ledgers check signatures in batches, the rules for overload and the public port are new, long log entries
are compressed, and there are seven new actions. This check looked for lost data and wrong answers in all that. Its author wrote none of it.

**No bundle was lost, split or told in two ways, and no forgery passed.** One wrong reason for a failure was found, and mended.

## The promises

[`PROMISES.md`](../../checks/independent/PROMISES.md) has four new rows: `sb_sendAndWait` (A20), outcomes that are told before they are booked (A21), the new actions (A22) and hints (S10).
The new trial `batches` checks them, with a model of the actions that was written from protocol.md. It agreed with the ledgers on its first run, down to each state's size in bytes.
Any trial can now force batches (`--min-close-ms`) and send by `sb_sendAndWait` (`--waiting-share`). [`batches.toml`](../../checks/independent/batches.toml) strikes at `after_hold`, `after_batch` and `after_tell`, for the audit.

## What was run

All ran as real processes on one shared machine of 32 cores, at a load average of 30 to 150. So a bound on time that was missed shows little, and one that was kept shows more.

While the code was still changing:

| run | close | replicas, builder groups | safety | time |
| --- | --- | --- | --- | --- |
| `batches`: 36,700 transactions, 42 faults | 400 ms | 3, 2 | kept; see the hang-up below | kept |
| `batches`: 18,905 transactions, 40 faults | 550 ms | 5, 1 | kept | kept |
| `storm`; `rush`; `overrides`; `wipeouts` | 300 to 400 ms | 3, 2 | kept | kept |
| `wallets` | 550 ms | 5, 1 | kept | kept |
| `fsyncs`; `restores` | 300, 400 ms | 3, 1 | kept | kept |
| `liars` | 400 ms | 3, 2 | kept | singles up to 2.4 s and swaps up to 4.3 s, at a load of 83 |
| `limits`, twice | 400 ms | 3, 2 | kept | kept, once the check knew of the archives |
| `limits`, twice | by the load | 3, 2 | kept | once no link for five slots, at a load of 121 and beside an overloaded network on the same disk; then kept |
| `waiters`; `framing`; `answers`; `upgrade` from format 8 | by the load | 3, 1 | kept | kept |
| `unprotected`, with half of the sends by `sb_sendAndWait` | by the load | 3, 1 | kept | kept |
| audit, 2,400 tx/s, twice: 124,000 transactions each | 400 ms | 3, 1 and 5, 3 | kept | not judged |
| audit, 21,000 tx/s: 774,019 transactions | by the load | 3, 1 | **two false `too_busy`** | not judged |
| the same after the fix: 772,722 | by the load | 3, 1 | kept | not judged |
| audit, 13,000 tx/s with hot seats: 481,109 | 300 ms | 3, 2 | kept | not judged |

The last three were far beyond what the busy machine could carry. Up to about half of the bundles were refused, the others waited 15 to 33 s in the median, and singles on healthy ledgers took up to 2.9 s.
They say that overload with faults loses nothing. They do not say how well the rules for overload work.

On the last code, at a load average of 100 to 149:

| run | close | replicas, builder groups | safety | time |
| --- | --- | --- | --- | --- |
| `batches`: 22,008 transactions, 42 faults | 400 ms | 3, 2 | kept | kept |
| `batches`: 19,570 transactions, 41 faults | 550 ms | 5, 1 | kept | kept |
| audit, 9,000 tx/s: 339,700 transactions | 400 ms | 3, 2 | kept | singles on healthy ledgers took up to 6.2 s, and bundles 13 s in the median |

That last run was starved of processors, so its waits are not counted, and their cause was not looked for. It still had 174 `too_busy`, none of which the audit found false.
One change earlier, `batches` also kept every promise with links of one batch. Its demand that batches took place then fails, as it should.

## What was found

**A covered payment failed as `too_busy`.** It paid 10 from a balance of 628, beside open parts of −443, +502 and −370, so it succeeded in every fate. The range of rule 2 left a doubt, and other singles had used up
the cut's 262,144 steps among 41,611 open parts. In that run 12,419 singles, or 7%, ended as `too_busy`, and the audit could show two of them to be false. protocol.md allowed this, and the audit did not.
The search from each open part now has eight steps of its own. The same scenario, with another seed, then had no `too_busy` at all. That is no proof, and a later run had some: a part with more than about three lenders can still be left undecided.

**Changed tests.** The first reading found ten that were kinder than before, or might be. The worst took it as a pass that a list of lost singles was called complete after a single had been lost. It is now an expected failure.
Tests of a wallet's wait beside a flood, and of one address's connections, were made strict again. These stay kinder, because a burst is now queued and links start smaller:

- The bound on a gateway's queue in an overload holds from 8 s, not 5. A leader "cannot keep up" at 2,500 a second, not 4,000.
- Beside a flood of rivals, the honest bundle must be a light sender's, and the flood is cut down one slot later.
- Heavy bundles get about 5,240 places in a first link, not 11,200. One address may have 8,191 subscriptions to chains, not 512.
- The simulator does not time singles on a generation whose override has begun. The reason is the fence, but the excuse starts at the first attempt, even a refused one.

## What was read

**The batch of signatures.** The factors are hashed from every byte of every claim and hint. `r` and `s` must be in range, both points on the curve and in range, and the point's parity that of `v`. The key must hash to the signer.
Infinity has no encoding, two points with one `x` give no answer, and after any no every signature is recovered. No flaw was found.
Through the public port, with `client_hints` on, went 14 kinds of forgery, each among 24 true bundles. They included a pair whose errors cancel under equal factors, a negated `s` and point with the old parity, and the key of all zeros.
None was acknowledged. Eight odd but true kinds were all taken: a high `s`, a repeated nonce, keys that are the generator or derived from it, duplicates, and wrong hints.

**The two slots.** Looked for, and not found: a vote for places that a ledger had not run; a credit lent twice across batches or after a restart; a hold cleared by an earlier link's settlement between two batches;
room under the cap that was counted before such a settlement; a told bundle that is cancelled, expires or reads as pending; a late bundle failed on an older copy; a shared read that is older than its call; an error from `sb_sendAndWait` after it had saved.

## Wrong guesses, and faults of the check itself

- Ordinary bundles were refused beside heavy ones, 67 times, and this was first reported against the new rules. Two archives were paused just then, and rule 13 demands those refusals. The check now leaves that time out, for bundles only.
- One paused node died of a hang-up signal. The shell that had started the trial ended at that moment.
- `framing` needed a leader that tells accounts apart, and none does any more. It now compares the victim with its twin whenever others are refused for delay. It no longer plants a lie for `overload_saves_nothing`, which `storm` does.
- `answers` did not know `sb_sendAndWait`, and `overrides` aimed at a link's end before its close. Both failed loudly, and were mended.

## Not covered

- Waits under load, and any rate above 21,000 tx/s. A bulk that is cut into several batches needs over 12,000 bundles, so only the overloaded runs can have had one.
- HTTP/2 and TLS were judged only by the audit, not by this check's own model. No real proxy was used.
- False hints from a builder to a ledger. They use the same code as a client's, but only the ledger's own tests send them.
- The vector code, short slots, delays between nodes, and the trials that are not named above.
