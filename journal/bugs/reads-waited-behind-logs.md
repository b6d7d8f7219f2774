# Statuses and blocks waited behind other clients' logs

**Found by** an independent test of [the fix for long reads](303-reads-cut-off-singles.md).

**How it showed.** Four readers fetched 6 MB of logs, eight calls at a time, over 100 Mbit/s. Another client lost 7 to 12 of 20 calls for 305 statuses, and over half of its calls for the latest block.
Also, 16 readers of 88 MB of logs took a leader from 100 MB to 1.6 or 1.8 GB, and on four busy cores it was deposed.

**Cause.** A gateway sorted reads by their cost alone, so all costly ones shared a window of 16, which logs kept full. A leader counted its answers, and not their bytes.

**Fix.** A gateway has four windows for each group: for short reads, for many statuses or keys, for blocks, and for logs and contracts' long answers (`Lane` in `roles/gateway/src/reads.rs`).
In the same test no call for statuses or blocks fails, and the longest takes 90 ms.

A leader shares 256 MiB among the gateways for answers on their way, by the rule of space. Beyond that, an answer of over 2 MiB is `unavailable`.

**Cost.** A gateway may have half as much again under way at a leader. Readers of logs still share one window with each other, and are told to ask again when it is full.

**What is left.** The bound stops a leader's memory from growing with the number of gateways, but it hardly lowered the peak in the test of 88 MB: 1.6 GB, in one run of a development build, with no change of leader.
By reading, that is what the four searches that run at a time use, and what the allocator keeps of it.

**Tests.** `statuses_and_blocks_do_not_wait_behind_searches_of_logs` and `a_leader_holds_only_so_many_bytes_for_one_gateway_and_has_room_for_others_and_for_short_blocks`.
