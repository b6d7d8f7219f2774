# Five transactions end somebody else's holdings

**Found by** an independent test of the clients.

**How it showed.** A factory on an EVM ledger makes 1,750 contracts, in five calls of 16 million gas. Each contract's constructor logs one ERC-2309 run of 500 ids, from 2^255 on, to the victim, and leaves no code.
`sb_getHoldings` of that account then fails with -32008, *Response is too big*, so its money and tickets on the built-in ledgers cannot be listed either. Each such call costs the indexer 0.4 s.
The victim cannot get rid of the tokens, and a new index would count the same logs. It needs a grant to deploy, which anyone has under `up`. With the tokens sent to another account, the answer takes 5 ms.

**Cause.** `tokens.rs` in the indexer bounded the ids of one contract, but not the contracts, and an answer has 64 MiB at most. Events, items and seats were listed without a bound too.

**Fix.** Each ledger has bounds of its own in an answer, and is named in `notCovered` beyond them. Contracts get equal shares of the ids, since a stranger can choose addresses that sort first. The shop's own contracts are outside the bounds.

**Cost.** An account with tokens of over 100 contracts on one ledger is told fewer than 500 ids of each. Beyond 5,000 contracts, spam can hide others, though not silently. Pages would mend that, and are a new feature.

**Tests.** "tokens of many contracts do not end an account's holdings" in `e2e/spam.test.mjs`. The bounds of built-in ledgers have none.
