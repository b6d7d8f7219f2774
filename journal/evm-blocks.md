# An EVM ledger's blocks: hashed beside the slot, and never denying a part

## The problem

Stock tools expect Ethereum's blocks, with a state root, receipts and hashes that can be looked up. At 20,000 ERC-20 transfers a second, making those takes more CPU than running
the transfers. A ledger's thread must meanwhile answer builders and vote. And a bundle's parts reach their ledgers' blocks at different moments, while no reader may see half.

All figures are from `cargo run --release -p sb-evm-ledger --example evm_blocks`: a million accounts and a million slots of one token, 20,000 signed transfers a block, half of them to
ten sellers. The machine was a busy AMD EPYC with 32 cores, so CPU times vary by a tenth, and waits by more. A range covers the medians of three runs, taken in turn with the other design's.

## When to collect the hashing

| | the ledger's thread waits | a receipt can be read |
| --- | --- | --- |
| hash in the cut, on one thread | 266 to 315 ms in each slot | at once |
| hash on workers, and collect at the seal (the plan; not built) | up to 66 ms, just before the vote | after the seal |
| **hash on workers, and collect at the next cut** | not at all, unless hashing takes a whole slot | 66 to 67 ms after the cut |

The point must be a command, or replicas' stores would differ. But a query changes nothing, so a reading thread can wait for the workers and answer from the block before it is stored.
The costs: a native header covers the hash of the Ethereum block *before* its own, and a checkpoint's head carries the newest block. That is 5 MB, which takes 0.2 ms to copy, since it is shared.
Two reads do make the ledger's thread wait for the workers, once a slot at most: `BLOCKHASH` of the newest block, and state at a hash that no recent block before it has.

The hashing has a pool of its own. In a shared one, the thread that waits for a block could be the only one left to hash it.

## The trie

It takes a block's changes as one sorted batch, and hashes on its way back up, so it needs no dirty marks. `alloy-trie` encodes leaves and extensions and makes the other two roots. It keeps no nodes between blocks.

| each change by itself | CPU ms a block | from the cut to receipts |
| --- | --- | --- |
| the first version | 447 to 456 | 75 to 89 |
| change a branch's children in place, without spreading them over 16 places | 409 to 466 | 65 to 73 |
| **that, and two buffers for each thread instead of each node** | 330 to 355 | 66 to 67 |
| the same on one thread | 266 to 315 | 266 to 315 |

The first change looked useless. It did save about 60 ms, but the buffers were then the only blocks in their pages, it seems, and mimalloc spent as much on taking and returning a page for each node.
Keccak alone takes 200 ms of the 340, so **hashing is 1.7 times its roofline**. Vector Keccak could lower that, but ours is unaudited, and this is not on the ledger's thread.

It is tested against `alloy-trie` on keys that differ in few nibbles, and each engine test compares it with one built anew after every command. Three of Ethereum's `TrieTests` with hashed keys
pass too: `emptyValues`, `jeff` and `test1`. They are not in this tree, and the rest were not run. An ignored test takes their folder.

## The cut

It takes 240 to 260 ms of the ledger's thread, or 12.5 µs a transfer. About 150 ms are `sb-evm`'s. Of the rest, looking up takes 45, writing 30 and the undo 14.
A block touches 50,000 keys, each three cache misses away, so memory alone would allow about 15 ms for those 90.

| tried ([patch](evm-blocks-warming.patch)) | CPU ms a cut |
| --- | --- |
| as it is | 227 to 263 |
| fetch 128 keys at a time before writing them | 239 to 241 |
| also fetch the senders' accounts before running | 237 to 252 |

Neither gain could be told from noise. The slots that a contract will read are not known ahead, and those are the misses that count.

## Finding a transaction by its hash

The plan was an index of the newest four million, in memory. It was built, and a long run of the benchmark then stopped: after 225 s, a landed transaction was *not found*, though its block was kept.
To a stock tool that means that it never landed. An id carries its expiry, and so can be called *pruned*. A hash cannot.

| | memory | a hash that is nowhere | |
| --- | --- | --- | --- |
| the newest four million | 4 to 4.5 million entries | no read | gives wrong answers |
| merged sorted runs | little | a few reads | not built: commands would have to read and rewrite history |
| **16,384 shards, which move to disk one at a time** | 1.4 million entries | a page of 4 KB for each 2.8 million transactions kept | the cut takes no longer: 261 ms against 259 |

A receipt costs 28 µs of a reading thread while its hash is in memory, and cost 57 µs six million transactions later. Searches for unknown hashes get slower as history grows, by about 700 small reads
for each billion transactions. The check after a failed raw transaction therefore looks only at the newest four million.

A block is stored as pages of 16 transactions under LZ4, so that a receipt does not cost the 45 ms that a whole block does. All in all, the engine writes 360 bytes a transfer.

## What is in doubt

Another ledger can show its part of a committed bundle while the part here is open, or settled and in no block. The plan made `finalized` stop at the oldest open link. That is not enough: a reader who has
seen the payment at one ledger's `finalized` would read "no ticket" at another's. So each read that asks about the present waits until no such part could change it.

| read | waits while |
| --- | --- |
| a step's receipt | its part is open, or settled and in no block |
| state at `latest` | an open part may change what it reads |
| state at `finalized` | the same, or a part has changed that since the finalized block. The undo marks such keys. |
| logs up to `latest` | an open part logs from a contract that it names, or a settled one in no block has a log that matches |
| logs up to `finalized` | the same, or any later block has a part |
| anything at a block's number or hash | never |

A committed part that fails counts as open until it lands, so `finalized` stands still while the alarm is raised. Its keys are no longer held, so state at `latest` does show it as absent.

## Memory, and starting

| accounts, each with a slot | JSON | founding | restart | memory, at most |
| --- | --- | --- | --- | --- |
| 1 million | 222 MB | 4.2 to 5.2 s | 0.9 to 1.5 s | 0.7 GB; 1.0 GB after 300 blocks |
| 5 million (one run) | 1.1 GB | 30 s | 5.3 s | 3.4 GB, with the benchmark's own list of accounts |

On real processes of a development build, `up` answered 30 s after it was given five million accounts without storage. Each replica took 1.5 GB, and one whose disk was wiped caught up in 4 s.

`alloy-genesis` would hold the whole file in maps, so the reader is our own, on `serde_json`'s stream. The trie takes more memory than the tables, so a replica needs about 2.7 times what the cap on the state counts.
The undo keeps 64 blocks, but at most a million values: 20 blocks at this load. It is not in checkpoints, so a restart forgets it.
