# An independent check of the promises

The project's own audit shares its authors' assumptions. [`checks/independent`](../checks/independent/README.md) was written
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

## Where the documents and the system differed

- Rule 3 says that a single which *depends* waits for the next cut if it can then still end within 2 s. Singles failed as `held`
  after as little as 0.32 s, when the next cut would have come at 1.32 s. The reason was true, so no promise broke.
- A cancellation signed by a stranger is refused (1009) only while the bundle is pending. Otherwise it returns the status.
- Not stated: who is `from` and who the merchant in `earn`; that an action's fields must not be zero; the bound of 64 numbered
  seats in a step; that `deny` also covers a step's `to`; which forms of `s` and `v` are accepted; and the bytes of keys and
  cells, without which a header's `effects` cannot be recomputed nor `sb_getValues` used.
