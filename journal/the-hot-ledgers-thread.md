# The hot ledger's thread

## The problem

`hot-ledger.toml` puts 100,800 singles and 25,200 parts a second on one ledger. Its leader's own thread took about 10 µs for each, so it could not keep up. The target is 5 µs.
Before this work, a shortened run on a 32-core EPYC VM served 96,000, 98,000 and 88,000 of 140,000 tx/s, refused about 600,000 singles, and had that thread 75 to 78% busy.

## The instrument

`examples/hot_thread` gives a real leader of one replica that load, with 4.2 million accounts, and reads its thread's processor time step by step.
**It leaves out sockets, TLS, followers and archives.** In a profile of a real leader at 30,000 tx/s, which took 10.4 µs an item, sending was 18%, and new pages 15%.
A run takes about a minute, nearly all of it signing and checking. Runs of one binary differ by up to a third on a busy machine, so versions ran side by side.

## Where the time goes

Of 5.1 µs under the profiler, no function had over 6%. Most of it is waiting for memory.

| | share |
| --- | --- |
| tables of ids: pending, taken in, watched, statuses | 25% |
| decoding bodies twice, and encoding them twice | about 20% |
| fetching balances | 8% |
| first touches of a bundle that another core has checked | 5% |
| BLAKE3 | 2% |

## Each change by itself

Three runs each, side by side on a busy machine. Times are ms a slot.

| change | before | after | kept |
| --- | --- | --- | --- |
| Settling clears the holds and the set of open parts when it ends them all, and checks votes against lists made at the hold | settle 48, 64, 63 | 31, 43, 40 | yes |
| A part's keys are found once, for fetching and for running | hold 43, 48, 50; cut 134, 146, 146 | 33, 49, 38; 127, 183, 185 | yes: no clear gain |
| Bundles are fetched 64 at a time before they are admitted or shelved, and the own section's record is sized first | 4.01, 4.25, 4.49 µs | 3.79, 3.85, 3.99 | yes |
| The set of ids taken in keeps only those on their way, and watches are added in a short loop | 3.79, 3.85, 3.99 µs | 3.82, 4.12, 4.22 | no |
| The table of singles and the list of outcomes are sized first | 3.82, 4.12, 4.22 µs | 3.88, 4.25, 4.48 | no |

The first two rows came in one commit with the [engine's seam](the-engine-seam.md), and are told apart by step. The third row's gain is not sure: on an idle VM, one after another,
it was 4.23, 4.26 and 4.35 µs before, and 4.13, 4.83 and 4.53 after. The last two are in [a patch](the-hot-ledgers-thread-tables.patch).

## Wrong guesses

- **That hashing should move off the thread.** It is 2%.
- **That a table's share of the profile could be won by making it smaller or its loop tighter.** Three tables had about a tenth between them, and the total did not move.
- **That the first profile's page faults were the ledger's.** They were 16%, from a disk in memory that grows. The benchmark now touches its memory first.

## Distance from the roofline

The benchmark gives about 4 µs. Two transfers' worth of lookups, one status and one copy of the body would be about 1 µs.
The rest is spread over five tables keyed by id and six passes over each body. Getting near that needs one record for each single from its arrival to its notice,
with its place in line as its name, and bodies that stay encoded. Neither was tried.

With sending added, a real leader is likely to be between 5 and 6 µs, which is reasoned and not measured. `hot-ledger.toml` was not run after these changes.
