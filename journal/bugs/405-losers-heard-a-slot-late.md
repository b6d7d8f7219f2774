# With several builder groups, losers of the last seats heard a slot late

**Found by** an independent test of the slot. With three groups, 48 buyers asked for 5 seats. In 6 sales of 8, 26 to 35 of the 43 losers heard `sold_out` only in the next slot.

**Cause.** After a veto, a ledger has the groups read in turns. A later group then finds the seats held, links nothing there, and gets no vote. Bundles that were blocked were judged only on a vote.

**Fix.** A group also judges them on a ledger that has no part of its link, once that ledger's pulse shows the block as sealed (`judge_unvoted`). An earlier look would not see the rival's holds.
In the same 8 sales, no loser is late.

**Cost.** One more look at such a ledger in that slot. These losers hear up to 100 ms later than those of the winners' group, which is the time between pulses.

**Test.** `the_losers_of_a_seat_hear_in_the_winners_slot_whichever_group_is_their_home`.
