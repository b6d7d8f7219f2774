# An independent test of early singles

The tester wrote none of the code. It read rules E1 to E6 against the ledger and the builder, and ran [the independent check](../../checks/independent/README.md) on real processes.
Those were release builds without LTO, with three replicas, data in memory and low rates. The machine's load was 60 to 360 on 32 cores, so most waits say nothing.

No outcome was lost or changed, every chain replayed, and no reason or read was false.

## What ran

| trial | commit | transactions | result |
| --- | --- | --- | --- |
| `early`, which is new | a34ef0d1 | 31,287 | Safe. 0.3.0 verified 100 receipts. |
| `early`, seed 3 | 1eca2832 | 23,805 | Safe, with 8,736 reads of early singles, and 10 blocks that were dated back. 0.3.0 verified 100 receipts. Finding 1. |
| `wipeouts` | a34ef0d1 | 41,937 | Safe. |
| `restores`, all stories on one network | a34ef0d1 | 47,527 | Safe. No lies were planted. |
| `clocks` | a34ef0d1 | 20,885 | Finding 2, and otherwise safe. No lies were planted. |
| `orders` | a34ef0d1 | 9,824 | Finding 2, and otherwise safe. |
| `releases`, only `across_the_switch`, from 0.3.0 | a34ef0d1 | 44,767 | Finding 3, and otherwise safe. |
| `limits` | 1eca2832 | 22,891 | Safe, with 890 times `state_full`. |
| `wallets` | 1eca2832 | 13,924 | Safe, and in time. |
| `unprotected` | 1eca2832 | 34,099 | Safe. |
| `old_history` | 1eca2832 | 30,443 | Safe. |

## Findings

1. **A place proof came a slot late**, after 2.0 to 2.1 s, for 57 of 1,328 singles. The gateway asks again as the slot ends. That call waited, was tried again between the seal and the cut, and was told to come back in another slot.
   It is fixed, and `an_early_singles_place_is_proved_at_its_cut_and_no_slot_later` failed before. No trial has run since.
2. **The builder's leader panicked** with "a late ledger is left out", in two of the six runs at a34ef0d1. A seed had shown it too. None of the five runs after its fix did.
3. **`status` was not content 60 s after the last restore.** A builder's leader had yet to look for 16 objects in the history store and its mirror. The lead had moved once, which starts that search again, and the load was 350.
   Starvation is the likely cause, but the trial was not repeated on a quiet machine.
4. **By reading only:** a block that E6 dates back also keeps the carts' clock back, and runs the waiting singles by it. One that is saved between the end of an outage and the first cut could fail as `seat_taken` for a cart that has ended.
   A leader cuts as soon as it wakes, so that may never happen. It was neither reproduced nor changed.

## What changed in the independent check

- A single may follow the linked parts of the block before its own, if the network has had rounds. In return, `told_singles_bind` demands that such a part also succeeds after the singles that had been told.
- A read with `withSingles` must be the first writes of the open block and of the next own section, with all that had been told. A bundle's failure must hold with and without the told singles.
- Two first drafts of that were wrong, and flagged 55 reads and then one. A part can be told while one of its ledgers has not settled it. A read then rightly lacks `withParts`, if the part leaves its key as it is.
- On clocks that are far ahead, E6 gives a block the slot of a single's expiry, which has yet to come. The check took that for the time, and flagged all that followed. It now dates such a block by the one before.

The records of `early` (the first), `wipeouts`, `clocks` and `limits` failed before those corrections, and were judged again.

## The audit's and the simulator's changed checks

Reads, and the failures of singles and of most bundles, are judged as strictly as E5 allows. The changes for carts, and the stories that now run with `singles_wait_for_cut`, lose nothing that they could keep. The audit is weaker than it need be in three ways:

- It does not hold E2 against real time. If `close-sale` is told, and a later purchase lands before it in the chain, that replays and passes. `told_singles_bind` shows a remedy.
- `Judge::order` covers only told parts, so a single may precede one that was told before it was sent.
- A bundle's `state_full` and `held` are not tried with the told singles. And any built-in ledger with rounds is taken to run singles early, whatever its policy.

## What did not run

Carts on real processes, since the check's model has none. `admin leave`, whose wait for two more seals covers early singles by reading. The indexer's feed; only its holdings were judged.
The mixed half of `releases`; `storm`, `rounds` and the other trials; five replicas; EVM ledgers. Checkpoints came only at their usual times, and nothing confirmed that one was restored with early singles in it.
