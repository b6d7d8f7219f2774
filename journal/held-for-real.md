# A bundle fails as `held` only if it really is

## The problem

Bundles that wait for each other have a bound, and those beyond it failed as `held` on the simulation's word. [`weight.md`](weight.md) took that to be honest.
It is not. The simulation counts parts as open that may never be sealed, and it cannot tell a bundle's own void part from another's.

Measured in simulated time, in `crates/verify/sim/tests/stories/held.rs`:

| story | failed as `held` before | now |
| --- | --- | --- |
| a payroll of 2,000 with exactly enough money, whose void parts are still open at the next read | 976 | 0 |
| the same, funded in the same slot, with no fault | 976 | 0 |
| 107 buyers of different seats, whose void parts are still open | 46 | 0 |
| 91 buyers of the same seats, with every offer lost, or every part vetoed | 29 | 0 |

## The choice

The missing principle was rule 7: a failure needs a state that was read from the ledger. All the options are reasoned.

| option | why not |
| --- | --- |
| Fail nothing after a miss | One ledger that never votes would switch the bound off for all. It also does nothing for vetoes, or for the funded payroll. |
| Work out from the vote what was open | The base's holds may end before the seal, so their sum with the accepted parts may never have been. |
| Spare whatever fits once the link is settled | A sender who funds and drains an account in every slot is spared for ever. |
| **One more try, then ask the ledger while the link is open** | Chosen. |

The read is the one that the *judge* step already makes, but it does not wait for the certificate. It is made only once the ledger's pulse shows every earlier link of this group settled,
so no part that it shows is the bundle's own. That alone makes the failure honest. The extra try is for the funded payroll, which was truly held for one slot, but would have landed in the next.

## What it costs (reasoned)

- A flood's surplus is simulated twice, and takes room in one link as new bundles do. It fails about as soon as before: at the next slot's vote instead of its start.
- Surplus that cannot be shown to be held stays in line as new bundles, under the bounds on its ledger's backlog. That takes a ledger that misses, vetoes or does not settle.
- The read races the certificate. It leaves first and needs no write, and if it loses, the bundles are asked about again in the next slot.
- A new leader does not know who has had the extra try, and gives another.

The stand-in ledger of the builder's tests now reports its last sealed slot and answers that read. Their floods and bounds are unchanged, and a flood against real ledgers is among the stories.

## The flood on real processes (measured)

Four ledgers, 100 honest bundles a second, and `conflicting_transfers` at 12,000 a second for 15 s. The machine was heavily loaded by other work, so the waits show no difference either way.

| alternately | the flood's failed | left pending | honest refused | honest p99, ms |
| --- | --- | --- | --- | --- |
| before | 52,460; 63,384 | 32,618; 32,648 | 1; 0 | 1,374; 1,548 |
| now | 56,822; 61,066 | 32,648; 32,678 | 0; 0 | 1,232; 1,426 |

An earlier run of the new code, with the machine more than twice as loaded, left 32,648 pending too, refused 18 honest bundles, and had a p99 of 2,524 ms.

## Singles that expired in an outage

They stay pending, since an outage looks like a wrong clock and `expired` might be false ([`way-back.md`](way-back.md)). But they also counted against the block: after 63 s down with
a full block of 200, all 200 new singles were refused (measured). Now they count for nothing. If the step is taken back, they and the new ones may need two blocks, once (reasoned).

## Never failing a bundle as `held`

A rival can fail as `held` by a bundle that then never lands. Nobody can know that beforehand, so the only cure is to keep it pending. That was tried, on the branch `waits-attempts`, and
`no_rival_fails_as_held_by_a_bundle_that_never_lands` passed. But one sender's flood then stayed in line: 134,914 bundles were pending in `a_flood_of_them_fails_from_the_ends_of_its_longest_lines_and_keeps_nobody_out`.
That test failed, and so did two more that demand the bound.
