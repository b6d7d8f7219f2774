# Linking bundles on a ledger's verdicts

## The problem

A builder ran every part itself, on a copy of the keys that its steps declare. A call to a contract declares no keys, and builders must run no contract's code.
So an EVM ledger has to say itself whether a part would succeed. The first design had one check in a slot. Since then links [grow by batches](the-new-slot.md), and a check takes
the ledger's thread about ten times as long as a read of the same parts.

## What is built

[The rules](../docs/internals/protocol.md#verdicts) are V1 to V6. In the builder, `LedgerCopy` has a second way to know a part, so the simulation, the chains and the offers are the same code for any mix of ledgers.
The builder's log and state did not change: a failure by verdict is logged as that of a team's own kind is, with no values.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| How does a check meet the batches before it? | It names how many places are linked, and the ledger runs it once it holds those. | The builder waiting for `Held` adds a round trip to each batch. Sending the linked ids again runs them a third time. |
| A *yes* from one ledger, while another is still checking? | It stays good through later questions. If it no longer fits, the hold vetoes it. | Asking again doubles the work just when ledgers are behind, and two slow ledgers could keep voiding each other's answers. |
| What bounds a check? | Time, as the leader has measured it. Only the leader checks, so this need not be deterministic. | The engine's bound on a block: 24,000 mints at 80 µs would keep the thread for 2 s. A fixed count is three times too low for transfers if it is right for mints. |
| What bounds queries? | Fuel: a quarter of the thread. | Measured time, with which the simulator could not test it. |
| A part that finds the shared fuel gone? | It fails as `too_busy`. | Trying it again lets a flood of loops pile up for as long as it lives. |
| Checks on another thread? | No. | It needs a snapshot of the state and the holds, and the hold of the same parts stays on the node's thread. At best it doubles the parts in a slot. |

## What each rule gains

Each has a story in `crates/verify/sim/tests/stories/evm.rs`, which was also run with the rule taken out. Simulated work takes no time, so these are counts of slots, and not speeds.

| rule | story | with it | without it |
| --- | --- | --- | --- |
| V3, ask again | five buyers without funds get the *yeses* for five seats | the four behind them land in the same slot | they are still pending after it |
| V4, to the end | two bundles for a ledger that answers no read get the *yes* for the last seat | the third buyer has it within four slots | it is still pending |
| V4, fewer tries first | 1,500 parts pin one slot, and a check has time for 375 | a new checkout lands in its first slot | it is not tried |
| V5, no waiting | a ledger takes 160 ms over its check | the others' first batch is offered before that, and all land in that slot | the first batch waits for it |

## Wrong guesses

- **The line's own order is fair enough for checks.** A contract that sells one in a slot leaves its whole crowd at the front of the line, where it would use up every check. No story showed it at first,
  since a simulated check is free. Now such parts go last, are asked about once in a slot, and do not count as the ledger's backlog, which would have had new bundles refused.
- **A raw transfer weighs 1.** Data is rounded up, so it weighs 2, and the rule for heavy transactions gave those half of a block: 8,000 in a cut. On an EVM ledger 2 is now ordinary.
- **A busy network has large links.** Under 3,000 failing parts a second beside 500 checkouts, links stayed under 1,000 bundles, so nothing asked for a close, and a slot had hardly more than one check.
  On real processes the checkouts' longest wait was 3.7 s, with the ledger's thread 24% busy. Measuring the pace by weight, and not by call, did not help by itself (4.3 s). Now long checks bring the close too,
  and new bundles take turns by contract (V7). Without either, checkouts waited up to 8 s on 32 idle cores.
- **Fuel bounds a cut's time.** It bounds the work. On a machine with three runnable threads for each core, 2,000 endless loops a second made the backlog grow for as long as they lasted.
  Now two slow cuts in a row limit what is saved for the next. What that gains has not been measured.
- **A deferred bundle can leave the slot.** With a slow check, the bundle that pays it is linked a batch later. It now stays, and is chained then.

## What the seeds found

In the nodes, one thing: a `transfer` on a ledger without money was blamed even if an earlier step reverted. The rest was in the checks: the audit did not expect a raw transaction in both a client's
and a gateway's wrapper, the simulator did not count gateways' wrappers towards a full block, and it stopped copying `eth_` blocks during a disaster.
Two seeds of about 1,000 showed [faults of the archives](bugs/archives-that-needed-their-operator.md).

## What is left

- Each part is run three times on the leader's thread (check, hold, settle) and twice on a follower's. The least is two. A leader could keep a check's claims for the hold, since the settled state seldom changes in between.
- A buyer who comes after the cut and finds the seats gone hears at the next cut. A built-in ledger tells at once, but `reverted` does not say that no saved single could help.
- Data adds to a transaction's own fuel, and only a second slow cut limits a block. On a loaded machine, an independent check saw four elections in 12 s from 600 loops a second, each padded with 4 KB.
- With several builder groups a link is one batch, so each group has one check in a slot.
- A transaction that is sent again after its block was pruned is told *nonce too low*, and not its hash.
