# One lost answer hung a backup for 40 minutes

An independent test of the operator's tools found it. The fix of bug 305 for slow lines had raised each request's timeout from 30 s to 40 minutes, so one answer that never came stopped a backup or a restore for that long.

The client cannot report an upload's progress. So `patiently` begins a request again after 45 s, 3 minutes and 12 minutes. On a very slow line that can double the time.

`a_lost_answer_costs_under_a_minute_and_a_slow_one_still_comes` shows it.
