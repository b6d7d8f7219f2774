# A client of HTTP/2 that read all the time was cut off as stalled

**Found by** an independent test of [the fix for a gateway's memory](302-gateway-memory.md). Of 40 answers of 200 KB on a line of 4 Mbit/s, one came whole.

**Cause.** Flow was noted when the library took a frame, or an answer ended. But it buffers 400 KB for each stream, so it took all frames at once, and the streams then took turns and ended together.

**Fix.** Flow is also noted whenever the connection has taken 16 KiB more.

**Cost.** A client that gives no window can stay by sending a thousand pings in each `stall_ms`, as it could by reading one short answer. Its unread answers still count against its address's share.

**Test.** `a_client_of_http2_that_reads_many_answers_over_a_slow_line_gets_them_all`.
