# Holding a contract's part: claims, and running it again when it is settled

## The problem

A ledger votes for a part before it knows whether the bundle is committed, and must then be able to land it whichever other parts are void. The built-in
kinds declare their counters. A contract declares nothing, and every mint of an ERC-721 reads and writes one counter, and then a slot that is named by it.
With locks on what a part touches, one ticket would sell in a slot.

## The options

From a model of 500 bundles a slot on one counter, made before the code: the median and p99 of the slots that a bundle takes. *Never* means that the backlog grows without end.

| | each part builds on the last | hold the ticket last | vote on the ticket last | claims and columns |
| --- | --- | --- | --- | --- |
| 10% are vetoed | never | 1, 2 | 1, 2 | 1, 2 |
| the same, with three builder groups | never | 2, 6 | 2, 6 | 1, 2 |
| 1% touch a ledger that misses votes | never | never | 1, 2 | 1, 2 |
| two counters, whose ledgers veto 1% | never | never | never | 1, 2 |

Only the last never makes one bundle depend on another, so it was built: [the rules](../docs/internals/evm.md). Its price is a tracker of about 1,300 lines
in which any flaw is half a bundle. So it pins what it does not understand, and has 29 planted bugs (`Bug::IN_EVM_GUARDS`) for its fuzzer to find.

## What changed from the prototype

| the prototype | now | why |
| --- | --- | --- |
| Ran each part twice. The first run only showed which of two slots to pin where they meet. | One run. A comparison is put off to the end, since its result is plain either way. Only a sum, mask or hash of two slots asks for a second run. | It saves about a settling's work, 14 µs for a mint, in each check and each hold. That is reckoned, and not measured alone. |
| A tag for each byte of memory, up to 64 KiB | A list of the few words that move | A copy costs the same whatever its length, and there is no limit at which all is pinned. |
| Held only storage and balances | Also code, emptiness and nonces | A single could have deployed a contract at a buyer's address, and `_safeMint` would then have reverted. |
| No fees | A fee is a debit of *at most* so much | A store costs 2,900 or 20,000 gas by the fate. The bound is this run's gas before refunds, plus 20,000 for each store. Holding all 2,000,000 would tie up about 25 times as much for a transfer. |
| A failed rebuild of the holds panicked | Rebuilding checks nothing | A promise cannot be taken back. Tests check it with `Evm::do_claims_hold`. |
| Grants and the cap were not there | They are slots of a predeploy | The issuer's steps are then plain calls, and holds, blocks, checkpoints and outside replays need nothing new. |

**Fuel and order.** Any subset of a check's *yeses* must be held in any order, but who pays for reserving a row depends on the order: a part that brings a new column
pays for all the numbers that are open. So a hold charges only for rows that it tried in vain. The fuel that a block's parts share is summed from their stored
claims, so neither batches nor a restart renew it.

**A flaw that an independent check found.** The payee of a call with a value was noted when its frame began. But the 25,000 gas for an empty payee is charged before
that, and if it ran out there was no frame. A part that needed such an inner call to fail was held, a single paid the account, and the part reverted. 57 of 20,000
random histories failed on that code. The principle: note what an opcode depends on at the opcode, never at its effect.

**A second, which a shortcut caused.** After one single has met a hold, the next is tracked at once, to save its plain run. But tracking burns fuel too, so a long
single could fail for good because of the one before it. A guess that is made for speed must never decide a failure.

## Speed

The floor is stock revm on the same state, with no fuel and nothing kept: 4.1 µs for a transfer, and 10.5 for a mint. Below are the medians of three runs of
`examples/evm_speed.rs`, in µs. The three versions ran side by side, on a machine so busy that runs differ by a third.

| | revm's loop for inspectors | our own loop (kept) | and a hand-written hash of keys |
| --- | --- | --- | --- |
| a transfer, as a single | 7.5, 8.6, 7.3 | 5.8, 7.7, 6.5 | 7.4, 7.8, 6.5 |
| the same, to a held seller | 11.3, 12.9, 10.9 | 8.7, 11.8, 8.8 | 10.5, 11.9, 9.8 |
| a mint, checked | 27.6, 37.7, 34.9 | 24.3, 32.7, 31.0 | 28.3, 32.2, 24.9 |
| a mint, held | 28.4, 37.5, 33.0 | 23.7, 32.2, 26.2 | 26.7, 32.9, 24.7 |
| a mint, settled, which has no inspector | 14.5, 15.8, 14.6 | 12.4, 15.2, 14.3 | 14.4, 16.3, 15.0 |

- **Our own loop over the opcodes** gains about a tenth. The guess was a quarter.
- **The hash** took 5% of the profile, and writing it by hand gained nothing that shows. It is [kept as a patch](evm-guards-key-hash.patch).
- A single is 1.6 times the floor, and a held mint 2.5 times. What is left is spread out: Keccak, cache misses in the state, the tracker and copying.

20,000 transfers and 2,000 mints, checked, held and settled, take about 270 ms of a slot, or 320 ms if all the transfers go to a held seller. Two larger steps
were therefore not taken. A leader could keep a check's claims for the hold, but its followers could not, and the saving is 50 ms. Checks could run on several threads,
since a part's run depends on no hold.

## What is left

- **A flood of loops.** Of 21 loops, the worst take 7 ns a fuel, and `ecrecover` 11. A cut with its whole weight of them takes up to 1.2 s, and failure is free.
  A bound on a cut's total fuel would only fail the ordinary singles at its end, where now they are late. Skipping a contract that keeps running out of fuel would
  not stop one that reverts just before it does.
- **A counter that is packed above another field** is pinned, since tags have no scale.
