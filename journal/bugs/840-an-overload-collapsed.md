# An overload collapsed (partly open)

**Found by** an independent test under stress. With four builder groups, short-lived bundles and a slow ledger, a quarter of 92,000 tx/s was served, and singles took 8 s.
Four cores showed the like: 1,531 tx/s of about 9,000, when clients sent again after 500 ms.

[The causes, the figures and what is left](../refusing-unread.md) have a page of their own.

| cause | test |
| --- | --- |
| Answers that waited for a processor shrank a ledger's window until its checks stood idle. | `a_leader_whose_answers_slow_down_in_an_overload_is_still_kept_at_work` |
| A builder got seconds of checks at once. | `a_builder_that_has_shown_no_rate_gets_only_a_little_of_a_flood` |
| A refusal waited for the queued bundles of its call, so its client sent again. | `a_singles_refusal_does_not_wait_for_a_bundle_of_its_call_that_is_still_queued` |
| Reading what was then refused went ahead of the checks. | `little_more_of_a_flood_is_read_than_can_be_taken_and_all_is_read_again_once_it_ends` |

The first case has not been run again at its full size.
