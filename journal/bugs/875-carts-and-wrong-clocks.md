# A ledger's wrong clocks ended its carts early, and a block then failed on replay

**Found by** an independent check of clients' records.

**How it showed.** Two of a ticketing ledger's three clocks were 100 s ahead, and all others were right. Carts with about a minute left were sold to others, though the ledger knew that its time was disputed.
When the clocks were corrected, the last such sales went into a block with the true slot. By that slot their carts were in force, so a finalized block broke the rule of carts.

**Cause.** The end of a cart cannot be undone once its seat is sold, yet it went by the slot alone. An expiry also heeds the witnesses.
And an early single saw the carts by the slot of the open block, while the chain replays it by the slot of the next. That was assumed to be later.

**Fix, of the false block alone.** From format 12, no single that writes over a lapsed cart runs early. Only a write can rest on a lapse, and the cell of each write is looked up already.

In format 11 the leader lets no single run early while witnesses deny its time.

**Other ways.**

- The next block could take a slot that is not before the ends on which its early singles relied. It would then be dated 100 s ahead after the clocks were right, and its other singles could have expired by that slot.
- To end carts by the greatest slot so far would keep them ended after the correction.
- Every `seat_taken` could wait during a dispute, as in a block that is dated back. A dispute can last for hours, and the losers of a busy sale would fill the ledger's queue.

**Cost.** A single that takes a lapsed cart's seat has its outcome at the cut, up to a slot later. Until that cut, later singles that use the same keys wait behind it. This was not measured.

**The attempt that failed.** [This patch](875-carts-by-the-witnesses.patch) ends a cart by the earlier of its slot's start and the latest time that the witnesses allow. A single that a disputed cart turns away then waits.
It passed the find's own case. But a ledger doubts the gap of an outage for a day, and in that time gateways whose clocks are behind made its carts end late.
Seed 911400011, with `--wrong-clocks --wrong-for-s 170 --liar nobody`, showed both results on a healthy ledger: a bundle failed as `seat_taken` for a free seat, and a single took over 2 s.
So others' wrong clocks would have harmed a ledger whose own are right, and that part was taken out.
Letting the builder groups outvote the gateways would avoid it, but then a ledger and a builder group that are ahead together would sell carts early.

**Left open.** A ledger whose own clocks are mostly wrong ends its carts early (875a) or late (875b).

**Tests.** The stories in `rounds/carts.rs`. They have an expected failure for each open case, and one test that the attempt failed.
