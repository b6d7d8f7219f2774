# An independent test of 0.4.0's fixes to EVM ledgers and their clients

The tester had written none of them. It used real processes, with viem, ethers, web3.py, Ponder, the SDK and the command.

## What did not hold

All of it is fixed. Each fault was seen on real processes, or in the audit's verdict, except where the table says *read*.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A filter lost logs when the answers of its batch passed 4 MiB. ethers polls for all its listeners in one batch. | The cursor moved, and then the batch put an error in place of the answer. The tests' proxy took batches apart. | A cursor moves only as its response is sent. | `pollInOverfullBatch` |
| viem, watching several contracts from a `fromBlock`, never heard the logs before the present block. With 0.3.0 it searches by itself from there. | It now got a filter, which began at the newest block. | A filter with a `fromBlock` and no `toBlock` begins there. | `listenFromEarlierBlock` |
| In format 10, the same watcher repeated 577 events in two restarts of its gateway. A rolling upgrade restarts every gateway. | Only the gateway knew the cursor. | There are no filters before format 11. | `there_are_no_filters_until_…` |
| In format 11 it would repeat everything once gateway and leader had both restarted (*read*), and would stay on a filter that a restore had ended (*read*). | viem installs another filter only on -32000. | A lost cursor gives that code once, and a replaced or pruned block always. | `pollFilterThroughRestarts`, `listenFromEarlierBlock`, `pollOtherFilters` |
| A listener of ethers that began during an outage never heard anything. | ethers asks for its filter once, and falls back to searches only on certain words. | An installation that fails for a passing cause uses those words. | `beginListeningInOutage` |
| Two equal payments were both confirmed, and one arrived, in 3 of 3 runs in which the gateways were paused across the cut. | The block after the last sealed one always counted as past. | It counts so only once its slot has begun. Then 0 of 3. | `a_call_that_came_before_the_cut_…` |
| The audit took `reverted` for true of bytes that would have reverted before anyone had sent them. | For remembered reverts, its window had been opened back to the genesis. | It opens at the first sending of those bytes. | a lie in `evm_audit.rs` |
| The audit took `rule_broken` for true of a transaction that ran out of its own gas. | It did not ask whether the limit was its own stand-in for fuel. | It asks. | a lie in `evm_audit.rs` |

To keep all of viem's watchers off filters would have been safer. But only the order of keys tells their calls from those of ethers and web3.py, so that was not done.

## What held

- **An upgrade from 0.3.0 under traffic:** mixed nodes, then format 10, then a kill of all nodes while a ledger was frozen and bundles were pending, the switch, and more kills. A contract counted 302 calls, and 302 were confirmed.
  Every transaction had its receipt, in both forms of a step's nonce, and no replica stopped. With the fixes, three watchers of viem missed and repeated nothing. Three of ethers missed nothing.
- **Paying for nothing.** After the switch, every call of an address without code and every missing log failed its bundle. Before it, `expect-log` was refused. Of bundles that expected one counter's next value, at most one landed,
  also while the other ledger or the builder was frozen, or the EVM ledger killed. A contract that an earlier step has created can be called.
- **Reverted bytes** stayed refused after their cause was gone, and after all replicas were killed. Another gas limit landed.
- **The time of a call** was within a second, during 9 s of a frozen builder or partner, and straight after the ledger's own freeze of 8 s.
- **Takings** matched the organizer's balances on two ledgers, with a purchase from oneself and three kinds of partial refund, in an index that 0.3.0 had begun.
- A genesis with another chain id, and an empty name in `accepts`, were refused in clear words.
- The original reproductions pass: the wrong ledger, refunds, refusals, ERC-1155, vanished sockets, `earliest`, and both of Ponder's.
- The other changed tests are as strict as before, by reading. With the stricter audit, seeds 1 to 24 of `sim --evm` pass.

## What is left

- A watcher of viem on several contracts, or on none, loses the logs of a lost answer, and may repeat a few behind a proxy after an election. With 0.3.0 it did neither. One contract for each watcher avoids both.
- ethers never installs a second filter. So its listener ends after a restore, or if the cursor is lost and the filter's first block is pruned.
- A send that a library repeats while the first still waits gets 2001, where 0.3.0 gave the hash. The next repeat gets the hash.
- The audit has no allowance for "has never been in format 11", so it accepts that format's `not_found` and `rule_broken` in a run of format 10, if they are true.

**Only read, and not run:** withheld denials after a rollback, the index after a restore, the indexer on a slow line, overrides, and filters with a retention.
