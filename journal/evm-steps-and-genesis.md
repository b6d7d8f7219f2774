# EVM ledgers: a step's data, and the genesis

## A step needs bytes

A step had ten fields, encoded by position, and signed as one EIP-712 type. A call of a contract needs bytes. Format 8, `docs/vectors.json` and every
wallet that follows the released documents had to keep working.

| option | verdict |
| --- | --- |
| An eleventh field on every step | Not built. It changes every signature and id, and every stored bundle. |
| A list of data beside the steps, in the bundle | Not built. A wallet would show the bytes apart from their target, and a bundle has no spare value by which to tell old from new on disk. |
| **The field only where it is used** | Chosen. A bundle with any data signs a second `Step` type. On disk, such a step begins with an empty name, which no saved step has. |

The prototype held a `Vec<u8>`, which adds 24 bytes to every step. `Data` is one pointer, and a clone shares the bytes. For a step without data, against the derived code
(release build, best of 2,000 runs of 1,000 steps, on a busy machine):

| | before | after |
| --- | --- | --- |
| in memory | 160 bytes | 168 |
| encoded | | the same bytes |
| to encode | 13 ns | 18 |
| to decode | 60 ns | 61 |

A signature takes 37,700 ns. The vector code hashes only the steps of bundles without data many at a time.

The plan was to have `Field::check` refuse data on other kinds. That is not enough: a team's own rules need not call it, and would then ignore bytes that a
wallet had shown. `Governed`, which wraps every kind, refuses it.

## The genesis

`Genesis` is one record for the whole network, and is encoded by position, so it could not grow. An EVM ledger also needs its own, which may be added years later.
So the network file has a hash for each EVM ledger. The operator's seal covers it, and no revision can change it. It is left out of the digest when there is none, so old seals fit.

- **A file** is parsed and hashed in one pass before anything is saved. Every later reader, a copy too, hashes what it reads and fails at the end.
- **The shop** of `up`, scenarios and a plain `add-ledger` is made by each founder from the network's genesis, through a pipe, and is checked against the same kind of hash.
  A scenario's hosts so still get only a recipe.
- **Backups leave the file out**, unless the ledger is still being added. The operator's folder is one object, which is read into memory at each backup and written again after
  each change. A test restores without the file, and then replaces a replica.

A wrong guess: that only founders read a genesis. A replica with no checkpoint, whose peers give it none, falls back on it if it has the whole log. So every replica's
host gets the file, if the operator's folder has it.

A mistake: the copy was first made where a deployment writes its hosts' folders, which `up` does not use. The test of the guide found that. It is now made with a node's keys.

With 5,000,000 accounts in 390 MB, three replicas, a test build and a load average of 20, in one run:

| | |
| --- | --- |
| to check the file and copy it twice | 10 s |
| until the network is ready and archived | 32 s in all |
| to refuse a slip on line 4,000,000 | 5.9 s |
| a replica's memory | 1.9 GB, for a state that counts as 640 MB |
| a backup | 126 MB |

Parsing runs at about 50 MB/s, far below a disk. It happens once, so it was left alone.

## Smaller choices

- `up` gains two ledgers, `payments-evm` and `ticketing-evm`, in place of changing the kind of two. The examples' names keep their meaning. With `--ledgers` it has none unless asked.
- A query's answer had no place in the chain. `sb_getBalance` promises an exact `asOf`, and a second request for it could straddle a cut. So the answer carries it.
- A token balance above 2^53 - 1 is an error, and is not cut down to fit.
