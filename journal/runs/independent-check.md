# An independent check of the promises

The project's own audit shares its authors' assumptions. [`checks/independent`](../../checks/independent/README.md) was written
from the documents and the public API alone, in Python, with its own signing, hashes and rules.

## Decisions

- **Honest failure and reads use one idea.** The replay numbers each ledger's states. A state cannot be current before its
  last part was sent and its slot began, nor after any client saw a later part applied. A reason or a value must be true
  in a state between those bounds. No search over orders is needed, since the chain gives the order.
- **Faults aim at open links.** The first four runs passed with not one `held` and a single *in doubt*, though the builders
  were often down: a link is open for a few milliseconds, and the faults missed it. The nemesis now stops a builder group early
  in a slot, asks the ledgers whether a link is open, and tries again if none is. Each run since has had 26 to 134 `held`.
- **Wall-clock promises get their own verdict**, with the load average, so that a busy machine cannot hide or fake a loss.

## Measured

On 32 cores shared with other work, at a load average of 36 to 98. Seeds 1 to 5 ran 60 s at 400 bundles/s, and seed 7 ran 120 s at 800.

| bundles | faults | safety promises broken | singles on healthy ledgers | their longest wait | slots skipped by them |
| --- | --- | --- | --- | --- | --- |
| 243,823 | 238 | 0 | 82,181 | 1.65 s | 0 |

Every check caught its mutation in every one of those runs.

### Repeated on commit 75aa730

The check was unchanged. Three fresh seeds ran once each, side by side, for 60 s at 400 bundles/s, at a load average of 152 to 175.

| seed | bundles | faults | void parts | `held` | safety promises broken | singles on healthy ledgers | their longest wait | slots skipped by them |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 27,995 | 33 | 309 | 224 | 0 | 8,865 | 1.46 s | 0 |
| 102 | 28,780 | 30 | 717 | 116 | 0 | 10,920 | 1.42 s | 0 |
| 103 | 26,823 | 35 | 246 | 79 | 0 | 8,291 | 1.36 s | 0 |

Every check that has a mutation (all but `recovers`) caught it in each run.

## What the documents promise and this check does not test

From reading its list against the design, the README and `docs/internals/protocol.md`. All eight promises and rule 6 have a check. Besides
what [its README](../../checks/independent/README.md#not-tested-here) owns up to, these have none:

- That a single fails as `held` only when it can wait no longer (rule 3), and that a read waits 700 ms at most (rule 6).
- How long a *bundle* waits: that the losers of the last seats hear in the winners' slot, and that one ledger's fault delays no other bundles.
- That singles win a contested key over bundles, and that a ledger's chosen order is the one in its block.
- That a faulty builder gets nothing, and that each node may speak only in its own role. Every process here is honest.
- That the clients retry and switch gateways, and that the examples run. The check has its own client.
- `sb_simulate`, `sb_getListing`, `sb_getValues`, `sb_getCertificate`, `sb_getBlockBySlot`, `sb_getEncodedBlock`, `sb_getSummaries`,
  `sb_waitForHeight`, `sb_watchOutcomes` and `sb_subscribeHeaders` are never called.

## Where the documents and the system differed

The last column is `docs/internals/protocol.md` at commit 75aa730, by reading: the check does not yet recompute `effects`.

| found | since |
| --- | --- |
| Rule 3 said that a single which *depends* waits for the next cut if it can then still end within 2 s. Singles failed as `held` after as little as 0.32 s, when the next cut would have come at 1.32 s. The reason was true, so no promise broke. | Closed: the rule names the 700 ms kept for an election. |
| Not stated: who is `from` and who the merchant in `earn`. | Closed. |
| Not stated: that an action's fields must not be zero. | Closed. |
| Not stated: the bound of 64 numbered seats in a step. | Closed. |
| Not stated: which forms of `s` and `v` are accepted. | Closed. |
| Not stated: the bytes of keys and cells, without which a header's `effects` cannot be recomputed nor `sb_getValues` used. | Closed: "Keys and cells". |
| A cancellation signed by a stranger is refused (1009) only while the bundle is pending. Otherwise it returns the status. | **Open**, in `docs/reference/api.md` too. |
| Not stated: that `deny` also covers a step's `to`. | **Open**, in `docs/operating/deploy.md` too. |

## On `81b8968`

Seeds 201, 202 and 203, 60 s each, side by side at a load average of 39 to 60: 84,159 bundles, 110 faults, no breach of a safety
promise, and all 42 mutations caught. The longest of 29,648 singles on healthy ledgers took 1.55 s. The last two gaps in the documents are closed.

## On `de2f4c7`

Seeds 301 and 302, 60 s each: 52,407 bundles, 70 faults, no breach, and all 28 mutations caught. The longest of 17,765 singles on healthy ledgers took 1.30 s.

## Partitions, five replicas, wrong clocks, overload and growth

Added from the documents alone, like the rest. [The README](../../checks/independent/README.md) has the five new checks.

- **Proxies and a preloaded clock, not the lab switches.** The documents do not say how to move a switch on a running node, and a switch
  is the system's own code. One seam: a new network file bypasses the proxies, so the builder group is added last.
- **A stale answer is usually still true**, so linearizability alone would seldom catch a leader that answers unconfirmed.
  `minority_is_silent` forbids the answer itself.
- **Overload without load.** 200 unfunded bundles a second were never refused. Forgeries are, after about 10,000, and a ledger whose
  blocks hold 20 singles refuses at 60 a second. Both are cheap, and the second goes through that ledger's failovers.
- **Bundles are timed in a calmer phase.** In the storm alone, one run had just 8 swaps whose three groups were all healthy.
- The old checks allow a group's time to be off only while all its clocks are wrong, by 5% of that while. Nothing else was loosened.

While the check was being written, seeds 401 to 407 ran on earlier builds. Two failed, both by the check's fault: in 401 it timed singles
whose sender never waited, and reached no overload; in 403 it gave `--notice-s` less than the least allowed, 8.

Every run since, one at a time on a shared machine. The seconds are the storm's; the other phases follow it.

| commit | seed | replicas | seconds | load average | bundles | faults | asked of a minority | refused as overloaded | healthy singles, and the longest | healthy swaps, and the longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cc85da7 | 501 | 3 | 60 | 42 to 109 | 60,588 | 83 | 1,006 | 5,719 | 20,074, 1.33 s | 1,463, 1.25 s |
| cc85da7 | 502 | 5 | 60 | 27 to 55 | 60,434 | 80 | 1,116 | 6,262 | 19,911, 1.28 s | 1,297, 1.06 s |
| cc85da7 | 503 | 5 | 90 | 13 to 24 | 87,501 | 121 | 4,118 | 8,461 | 27,256, 1.23 s | 1,703, 1.36 s |
| 4f194fa | 504 | 3 | 90 | 20 to 31 | 92,060 | 107 | 5,506 | 8,393 | 29,138, 1.31 s | 1,906, 1.32 s |
| 4f194fa | 505 | 5 | 90 | 16 to 34 | 85,246 | 120 | 3,163 | 8,393 | 28,071, 1.32 s | 1,914, 1.25 s |
| 4f194fa | 503 | 5 | 90 | 5 to 12 | 87,831 | 121 | 5,887 | 7,888 | 26,538, 1.32 s | 1,920, 1.48 s |
| 4f194fa | 506 | 5 | 60 | 8 to 16 | 68,761 | 82 | 3,338 | 6,685 | 23,037, 1.30 s | 1,785, 1.24 s |

**None broke a promise, of safety or of time**, and each caught all 19 mutations. The longest single through two leaders in a row took 1.15 s.

Seed 503 ran twice, though it passed. In its first run a minority answered 92 calls in ways that the check allows, and the record was not kept.
A storm on cc85da7 whose only splits were such cuts (seed 601; no growth, so `one_home` could not be mutated) broke nothing, and got no answer to 23,962 calls.
In the second run there were 353 answers, all final outcomes from `sb_waitForOutcome` while no replica could reach another, and all true. Rule 6 allows
that. The first 92 were probably the same. From that second run on, the check also forbids *pending* and *unknown* from `sb_waitForOutcome` and `sb_cancel` there.

Seen and not judged: besides the forger's bundles and the crowd's singles, up to 3 a run (6 in seed 601) were refused as overloaded.

## Grants, caps, weight, lost disks and clocks that are wrong at boot

Added from the documents alone, as three more trials beside the storm. [The README](../../checks/independent/README.md) has their checks.

- **Each trial has its own network.** Caps and heavy traffic would have changed the storm's workload, and a group that rightly stops, or is a year
  off, would have excused most of its waits. Side by side they take as long as the longest.
- **The model measures the state**, from the documents' encodings. So `no_reverts` enforces the cap and `honest_failure` judges `state_full`, with no
  new idea. Its size agreed with every ledger's `state_bytes` to the byte.
- **A wrong clock is taken out, not excused.** The offsets are too large to be confused, so a header's time is mapped back to the true time, and
  the old checks keep their bounds through the fault.
- **The true disks are kept and put back**, so that the whole record must still be one history.

The old checks changed only where the documents had: a slot's time is its number less the offset; `held` may come from a grant or from the last room
under the cap; 1011 is allowed while a group may be behind; and a send that names an outcome subscription which the gateway has just ended may be
refused as invalid, if it saves nothing.

| commit | seed | trials | load average | bundles | faults | safety | time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13ecc04 | 701 | storm, disks, clocks | 73 to 255 | 146,140 | 78 | 46 bundles stayed pending (second finding). Two health pages were not read in time by a client that was 3.5 s late | missed in all |
| 13ecc04 | 702 | limits | 51 to 79 | 55,435 | 74 | the check expected 1002 for 65 seats, which get 1005, and had not allowed for an ended subscription | 8 "swaps" that could fail as `state_full`, and should not have been timed |
| d63afec | 703 | all | 47 to 104 | 200,345 | 199 | **10 bundles stayed pending** (first finding) | the second finding; 180 singles took up to 3.03 s, with the client up to 1.3 s late |
| d63afec | 704 | limits and disks, five replicas | 74 to 106 | 86,149 | 104 | kept | 66 singles and 9 swaps were late, 65 ordinary bundles were refused as overloaded, and a cut-off gateway was slow to let go, with the client up to 1.4 s late |

In seed 701 the limits trial gave no record: the shell that had started it ended, and the hang-up signal killed the four nodes that were paused just then.

### Found

1. **A bundle that is saved while its builder group is ahead does not end when the time goes back.** The group booted 400 days ahead, and acknowledged bundles from
   a wallet as wrong, with 20 s to live. The ten whose expiry it had not reached when it stepped back were still pending 195 s later.
2. **What a group saves while it is behind stays pending long after its expiry.** Every group booted 400 s behind, and acknowledged transactions that had really expired.
   Three singles and a bundle were still pending 155 s after the clocks were right. Rule 8 allows this, for as long as the life that they seemed to have.

## On `c6ba6a0`: heights and links, missed changes and busy wallets

The check had given each node a network file with addresses of its own. Those now travel in the log, so a preloaded `connect` leads each node to its proxies
instead, and cuts work after a change too. Three trials are new: `wallets`, `hosts` and `changes`.

Measured at a load average of 10 to 250 on 32 cores: all seven trials twice with seed 1, and the new three with seed 2 and five replicas.

### Found

1. **A replica that missed `replace-host` does not return while the new replica leads.** `builder-1/2` turned away its leader, `builder-1/5`, as not in its network file,
   so it never got the log that would have told it. It was not ready for 140 s, until `finish`. The operations guide says that it learns from the log, and may lead.
2. **A group on old disks can elect a leader before its witnesses are heard, although they are ready.** Two builder replicas came back on old disks 0.45 s after all
   other nodes had restarted. One led after 59 ms, and the group stopped 0.6 s later with two histories. It gave no wrong answer, but a true disk did not bring it back.
3. Singles took 2.06 s once, and 2.02 to 2.07 s three times, in `hosts`. Each time the client itself woke 0.84 s late.
4. What a group saves while it is behind still stays pending, as rule 8 allows.
5. After a step forward a ledger cut 917 ms into a slot, and again 0.1 s later. Their slots differ, so no promise is broken.

### The check's own errors

- The first run's shell ended, which killed the paused nodes again. Its `limits` trial was given up.
- It took the issuer's cancellation for a forgery where the issuer had signed, and timed a single that no client waited for.
- The new `one_block_a_slot` allowed for a leaning clock during a fault, and forgot at the fault's end that those blocks stay. The saved record passes the mended check.

### Planted in the product

`spend-open-credit` broke `no_reverts` 61 times and `money_adds_up` 8 times in a storm of 10 s. `unknown-without-home` broke `saved` 268 times.
With `decide-by-own-file` the `changes` trial did not end within 280 s, and gave no verdict.

The second replacement of the `hosts` trial was changed to prefer groups that the first did not touch. No reason was written down; a second reader took it for wider coverage.

## After chains

All seven trials ran again on 9ea80da, beside other work, with `checks/independent/run BINARY`. Every safety check passed, and thousands of parts were chained. `clocks` was late, on `expired_within_30_s` as before.
