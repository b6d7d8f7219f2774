# An independent check of EVM ledgers

The fuzzer, the simulator and the audit share their authors and types with the EVM ledgers. This check shares neither.
It lists what is promised ([rows E1 to E13](../../checks/independent/PROMISES.md#evm-ledgers)), records what clients of real processes send and get, and judges that record.

[`evm.py`](../../checks/independent/evm.py) runs 18 processes: two EVM ledgers, a built-in one, a builder group, gateways and archives. Each second, clients send 40 checkouts, 40 traps and about 50 raw transactions.
All runs used a development build, on 32 cores with a load of 30 to 100 from other work. So a wait here is an upper bound.

## Results

The first whole run had 36 stories in 8 minutes, 49,000 bundles and 25,000 raw sends. **No safety promise broke.** Six sales of 100 seats each ended at exactly 100.
The builders were down three times for 60 s with a link open. Of the 4,958 singles that were timed then, 3 took over 2 s (2.31 s at most).
So did 16 when a leader was cut off (2.25 s). Each time, both ledgers were late in the same second, which points to the machine but does not prove it.

| finding | state |
| --- | --- |
| **A payment without its ticket.** A `call` that named a payment was applied though its `to` had no code, as after a typing error. `sb_simulate` said that it would succeed. | Mended: a step fails unless its target claims the payment. 3% of the check's checkouts are now mistyped. |
| **A long cut makes a healthy ledger look dead.** It seems that all replicas run it at once, and are silent for longer than gateways and followers wait. With 600 loops a second of 4 KB each there were 4 elections in 12 s. 51 of 380 honest singles got 2001, 2002 or *pending*, and 98 of 226 checkouts took over 2 s. | Open: `loops_delay_no_single`, with `--stories flood:heavy`. |
| **Loops fail a checkout of three seats.** It needs more than its own fuel, and 600 looping parts a second take all that is shared. 53 of 54 failed as `too_busy`. None of one or two seats did. | [Mended later](../bugs/raw-sends.md#loops-that-took-all-the-shared-fuel): `loops_fail_no_checkout`, with `--stories flood:parts`. |

The second whole run, with seed 2, came after the last change to the nodes. It had 37 stories and 38,000 bundles, and again no safety promise broke. Every mistyped checkout left its payer's money alone.
No single took over 1.79 s, nor over 1.37 s in the builders' 60 s outage. Both open bugs remain. Under the padded loops, 127 of 234 singles got no outcome from their call, and 99 of 124 checkouts took over 2 s.
Now that bundles take turns by contract, 4 of 20 checkouts of three seats failed as `too_busy`.

By hand, the guide ran as it is. 19 odd geneses and about 55 odd calls and steps each got a fitting answer or refusal, and stopped no node.

## Can the check see a flaw?

It plants lies in each record, and must catch them all. Two of the deliberate bugs were also run, for 30 s each. With both, [the 33 traps](../../checks/independent/Traps.sol) made committed parts fail.

| bug | the nodes' alarm | the chains alone |
| --- | --- | --- |
| `evm-output-is-plain` | caught | caught, as a late part |
| `singles-ignore-holds` | caught | missed: each part landed at a retry, with no later part ahead of it |

Against the true guards no trap worked, and a reading of them found no hole.

## Wrong guesses

- That a part which fails at its settling would be missing from the final chain. It is tried again at each cut, and in these runs it always landed. Hence `no_part_lands_late`.
- That a delegation (EIP-7702) in a genesis could hide an empty account's code from the guards. Such a genesis is refused.
- That the state at `finalized` is never in doubt. It waits as `latest` does, which is stronger, so both are judged by `no_read_shows_half`.

## Not checked

State roots and gas, overrides and restores, wrong clocks, power cuts, pruning, five replicas, two builder groups, and high rates.

## The tests that changed

`history_that_no_replica_has_any_more_is_not_called_well` is as strict as before. Its assertion is the same, it waits for a later checkpoint, and it now removes the archives' copies too, which its premise needs.
The scenario's bad setting for `network.evm` had to change once that key existed, and is still refused by name. `messages_of_every_size` gained a second case, and the ledger's tests only a conversion.
