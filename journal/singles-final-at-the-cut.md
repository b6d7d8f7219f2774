# Singles are final at the cut, not at the seal

## The problem

Promise 5 gives a single 2 s whatever happens to the builder. If its outcome waits for the seal, the worst case on
paper is 1,000 ms for the slot, 400 for the grace and 500 for an election at the end of the grace: 1,900 ms before any
real work. There is no slack in that.

## The choice (reasoned)

The cut is an entry of the ledger's log, like the seal. It fixes the own section and its order; any later leader must
seal exactly that section before it can cut again, and parts come after it, so nothing that happens later can change a
single's outcome. So outcomes are told when the cut is applied. The worst case becomes 1,500 ms, the builder is not on
a single's path at all, and reads need no overlay of "executed but not yet final" state.

The cost: for a few milliseconds (400 ms in the slot where a builder dies) a single is final while its block has no
hash. A reader who asks for that block, or for a receipt, waits for the seal. It is never told that there is none.

## Not done: executing singles as they arrive

Parts run between one block's own section and the next, so a single that arrives after the cut cannot run until the
seal, and then only into an overlay that readers must not see. That is a second copy of the state logic to save the
time of the cut, which `docs/performance.md` shows to be a small part of the slot.

With rounds that changed: see [early singles](early-singles.md).
