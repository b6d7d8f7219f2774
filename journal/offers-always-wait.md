# Every offer waits for the archives

## The problem

Where `delayMs` was over a twelfth of a slot, a builder sent its offers as soon as the link was committed. A ledger could then hold a link that a recovery
takes back, or that only a faulty leader had (known issue 6).

## Options

- **Keep the exception, and mend afterwards.** Link numbers jump with each generation, and a link that the group lacks is voided. This keeps recovery in the normal path, and leaves the known issue. It was not built.
- **Always wait.** A link then takes nine one-way delays to reach a ledger, and not seven.
- **Always wait, and win a delay back.** A read waited for its ledger to confirm its leader. Where the base is unconfirmed anyway, that protects nothing: no bundle fails on such a base, and an offer on a false one is refused.

In the simulator, with every node and archive that far from every other, 100 bundles were sent one at a time, evenly over the slot. The table has the mean and the longest wait in ms. A dash means that none landed.

| slot | each way | before | always wait | and reads unconfirmed | and grace up to 95% |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 10 | 754, 1,244 | 754, 1,244 | 754, 1,244 | 754, 1,244 |
| 1,000 | 40 | 1,400, 1,895 | 1,400, 1,895 | 1,361, 1,852 | 1,361, 1,852 |
| 1,000 | 80 | 2,278, 2,773 | 2,278, 2,773 | 2,201, 2,694 | 2,201, 2,694 |
| 1,000 | 100 | 2,516, 3,011 | - | 2,621, 3,117 | 2,621, 3,117 |
| 1,000 | 110 | 2,716, 3,212 | - | - | 2,831, 3,325 |
| 1,000 | 118 | - | - | - | - |
| 100 | 10 | 267, 319 | - | 1,502, 9,037 | 280, 332 |
| 100 | 11 | 289, 524 | - | - | - |

Waiting alone lands nothing at 100 ms, since the grace ended at 85% of the slot. A grace of up to 99% gave the same figures as 95%.

## Choice

The last column, with the longer grace only where `delayMs` is over a twelfth of a slot. It gains one delay between a fortieth and a twelfth of a slot, where `three-regions` is, and costs one beyond that.
It gave up the very edge of the old range: slots of 100 ms, with all nodes 11 ms apart. [A longer overtime](the-new-slot.md#decisions-on-the-way) has since won that back.

A ledger's word that it has staged a bundle still does not wait, since that would make more bundles miss their slot. If a recovery loses one, the ledger vetoes the part, and the builder would have sent it again only after 15 s.
It now asks at the first veto.
