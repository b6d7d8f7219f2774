# In format 9, a builder group's links stopped moving

**Found by** reading [the fix of bug 101](101-unsettled-link-moved.md), and then shown in the simulator. With a link in every slot, 7 of 20 timings kept over 15 times `keep_bytes`, and 3 moved nothing in 100 s.

**Cause.** Format 9 keeps all of a ledger's links as one run, which can be let go only while the newest is settled. The leader asks every 5 s, which is the same moment of every fifth slot. If a link was open then, it always was.

**Fix.** When a run has outlasted one such question, the leader asks that ledger again each time it has answered a certificate. The log is unchanged.

**Cost.** One more call for each link until then. A ledger that always joins the next link before it has settled the last still holds the moves up, until the switch to format 10.

**Tests.** `a_builder_group_of_format_9_goes_on_moving_though_every_slot_has_a_link`.
