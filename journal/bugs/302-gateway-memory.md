# A few megabytes of requests took a gateway to 3 or 4 GB

**Found by** an independent test of stress and bad input.

**Cause.** Limits counted calls, while the cost is in bytes, and the count ended before the work did. It showed in four ways, none of which needs a key.

| how it showed | cause | peak before | after |
| --- | --- | --- | --- |
| HTTP/2 streams with no window ask for a page. | Only a request with a body was checked for room, and only a full socket counted as a stall. | over 4 GB | 332 MB |
| 60,000 equal `eth_call`s share one read. | Each decoded its own copy, and asked for room only once that was JSON. | 3.8 GB | 372 MB |
| A client asks for blocks and hangs up. | Hanging up freed its turn, while the decoding stayed in a queue with no bound. | 3.9 GB | 147 MB |
| Slow readers subscribe to logs. | Each subscription held a block's logs, and only those handed out were counted. | 3.4 GB | 416 MB |

The last column is of one run each, with a debug build.

**Fix.** Room is claimed before the work, in bytes, and freed when the work has ended.

- The gateway hands a long answer to the port still encoded. Each call that shares it counts all its bytes, in the new pool `fetched`.
- `rpc/results.rs` is the one place where an answer becomes JSON. It first claims room for that, and does nothing for a client that has gone.
- A call's turn and its memory travel with it, until the gateway has ended it.
- Every HTTP/2 stream needs room, and a connection whose answers have not moved for `stall_ms` is closed, unless it is a trusted proxy's.
- A block's logs all count as unread at once.

**The same mistake elsewhere,** fixed likewise: `sb_simulate`, certificates, the explanation of a failed raw send, outcomes that wait for a subscriber, and checks of health that were given up.

**Cost.** One address that makes thousands of calls for one long answer at a time has most of them refused. Long answers are written on a quarter of the cores.

**Tests.** `e2e/edge/memory.test.mjs`, `hanging_up_does_not_free_the_turn_of_a_read_that_goes_on` and `a_client_of_http2_that_gives_its_answers_no_window_is_refused_more_and_cut_off`.

**Found beside it.** A read that was made again at length could join an equal short one, and so hear "too long" twice. Now only reads of one cost are shared:
`a_read_at_length_does_not_join_an_equal_short_one`.
