# Long reads took a healthy ledger's singles to 9 s, and deposed its leader

**Found by** an independent test of stress and bad input.

**How it showed.** Four readers fetched 18,000 logs, eight calls at a time, through gateways with links of 1 Gbit/s. Up to half of that ledger's singles took over 2 s, and its term rose by up to 5.

**Cause.** Sixteen answers of megabytes could be under way, on the connection that also carries pongs, notices and the answers to saves. With no pong, the gateway gave up all its calls.
That freed its window while the old answers were still queued, so the queue only grew.

**Fix.** From format 10, a long answer to a gateway travels in pieces, which the gateway acknowledges (`infra/group/src/rpc/pieces`). The leader shrinks its window of pieces once they queue for 25 ms, as LEDBAT does,
and sends all else at once. Answers take turns. A call stays charged until its answer has come or is unwanted, and the gateway waits for as long as pieces come.
Long reads also have a window of their own at the gateway, so that short ones do not wait behind them. Now none of 49 singles is late, the longest takes 1.07 s, and the term stays.

**Not chosen.** A second connection for long answers would still fill the link's own queue, and the simulator could not test it. A window in bytes needs an answer's length before it is asked for, and the link's speed.

**A first form** let the window shrink to one piece. A busy node is slow to acknowledge too, and would then get one answer in each round trip, however short. So four pieces may always be under way.

**Cost.** Two new messages. A lost answer of over 1 KiB is sent again after 300 ms, and not 75. The first long answers from a far leader take several round trips. A network has this bug until it is switched to format 10.

**Tests.** `long_answers_on_a_narrow_link_all_come_and_neither_delay_a_single_nor_depose_the_leader`. The other story in `long_reads.rs`, and the tests beside the code, lose pieces and leaders.
