# Polls filled the builder's line

**Found by** an independent test of limits. A builder group was behind 30 Mbit/s, and needed 6 in and 12 out. One ledger was paused for 12 s, and the builder's leader was restarted meanwhile. For the next 30 s the gateways sent its followers 19 to 22 Mbit/s, and bundles of healthy ledgers took 4 to 14 s.

**Cause.** While a question to the leader was open, each gateway sent up to 4,096 ids to every follower every 60 ms, whatever the link was still carrying. That is up to 17 Mbit/s for each pair. It made the leader's answer late, which kept the polls going. The ids were also the same each time, so the others were never polled for.

**Fix**, in the gateway's `polls.rs`. No message has changed.

- No follower is polled while the link to the leader is behind, since the answer is then only late. Nor is one whose own link is behind.
- The pause after a poll grows with its size, to 1 s after 4,096 ids. Polls of up to 240 ids keep their 60 ms, and the first after an election still leaves at once.
- A poll goes on from where the last one ended.

In one run of the same test the line carried 6.8 Mbit/s in and 16.9 out in the first 10 s after the pause, and its usual load from then on. No bundle of a healthy ledger took over 1.1 s. The three parts were not measured apart.

**Cost.** While a leader is late with a large backlog, followers tell at most 4,000 outcomes a second.

**Not chosen.** A follower's answer cannot pace the polls, since it sends none if nothing has ended, and those of 0.4.0 cannot be changed.

**Elsewhere.** The gateway's other repeats were read for the same mistake. Questions for a tail have a pace, and those for a revision are a few bytes. Calls are sent again only if the leader lacks them and their link does not carry them.

**Tests.** `no_follower_is_polled_while_its_link_or_the_leaders_is_behind`, and `polls_for_a_backlog_fill_no_line_and_reach_every_id`: without the fix a follower is sent 204,800 ids in 5 s. A story with a line of two or three times the builder's need did not show the bug, and was left out.
