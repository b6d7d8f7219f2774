# Five transactions end somebody else's holdings

**Found by** an independent test of the clients. It is open.

**How it shows.** A factory on an EVM ledger makes 1,750 contracts, in five calls of 16 million gas. Each contract's constructor logs one ERC-2309 run of 500 ids, from 2^255 on, to the victim, and leaves no code.
`sb_getHoldings` of that account then fails with -32008, *Response is too big*, so its money and tickets on the built-in ledgers cannot be listed either. Each such call costs the indexer 0.4 s.
The victim cannot get rid of the tokens, and a new index would count the same logs. It needs a grant to deploy, which anyone has under `up`. With the tokens sent to another account, the answer takes 5 ms.

**Cause** (read). `tokens.rs` in the indexer bounds the ids of one contract, but not the contracts, and an answer has 64 MiB at most. Events, items and seats are listed without a bound too.

**A fix to try.** Bound the ids of the whole answer and then its contracts, and name the ledger in `notCovered` beyond that.

**Test.** The known issue 872 in `e2e/open-bugs.test.mjs` has the contracts and the calls.
