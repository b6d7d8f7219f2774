# `eth_getLogs` over 250 moved blocks never succeeded

**Found by** an independent test of old history.

**How it showed.** With a healthy store 20 ms away, `eth_getLogs` and `eth_feeHistory` over 250 blocks of 200 kB failed on every try, and told the client to call again.

**Cause.** Each block's head took a request of its own, one after another, and a read has 1.8 s in all.

**Fix.** With the store in reach, 32 blocks are read at a time (`read_each`). The store starts the threads, so the simulator still has none.
Threads that need the same piece fetch it once, or a search of small blocks would have become slower.
If time runs out while the store is answering, the error is "too large", on which clients narrow their range.

**Cost.** Up to 31 more threads for each such search, while it runs.

**What is left.** A search of thousands of moved blocks can be too large, though it was answered before the move. The cure is to keep heads apart from bodies, or to answer in instalments. Neither has been tried.
`a_search_gets_the_same_answer_however_slow_the_store_is` is an expected failure.

**Tests.** The other two in `evm_ledger/moved.rs`, and `a_job_reads_on_many_threads_and_hears_when_it_has_asked_for_too_much`.
