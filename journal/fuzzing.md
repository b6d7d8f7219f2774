# Fuzzing the decoders

## The problem, and the choice (reasoned)

No bytes from the network or the disk may panic a node. Random bytes prove little: a tag or a checksum
turns nearly all of them away, and the panics lie behind the decoder, in what is done with the value.

Coverage-guided fuzzing was not tried, since `cargo fuzz` needs a nightly compiler and a second way to
run tests. `crates/verify/fuzz` is ordinary seeded tests instead. They run real processes on a small host of
their own, take samples from them, and change a little: a varint to an edge value, a node of a JSON tree,
a span of bytes. Checksums are mended and bundles signed again, and messages go into *live* processes
just ahead of the real one. Each test fails if fewer than 1% of its inputs get past the decoder.

    FUZZ_INPUTS=10000000 cargo test --release -p sb-fuzz -- --nocapture

## Measured

One core a test, on a heavily loaded machine, so the times are rough. No panic in any of these runs. The
log, the manifest and replication were run again after the fixes that they led to.

| input | goes into | inputs | decoded | seconds |
| --- | --- | --- | --- | --- |
| every JSON-RPC method's parameters, and re-signed bundles | a live gateway, ledgers and builder | 10,000,000 | 53% | 306 |
| messages between roles | the same | 10,002,859 | 50% | 101 |
| messages between replicas | a live group of three | 10,012,900 | not counted | 13 |
| the log and the marker | a starting replica | 10,000,000 | 94% | 938 |
| the manifest | the store, or a starting replica | 10,000,000 | 41% | 494 |
| frames of streams | tables, a shelf and a registry, read and then written | 10,000,000 | 89% | 568 |
| any file, with no checksum mended | a starting ledger or builder | 10,000,000 | not counted | 2,740 |
| blocks, certificates, receipts | their decoders, and `verify` for the last two | 10,000,000 | 29% | 225 |
| JSON results | the client's decoders | 10,000,000 | 48% | 59 |
| the genesis | its decoder | 10,000,000 | 54% | 26 |
| a node's config | `NodeConfig::load` | 10,000,000 | 60% | 272 |
| the network file | `NetworkFile::load` | 10,000,000 | 33% | 476 |
| a scenario | `Scenario::parse` | 10,000,000 | 41% | 476 |
| the admin port's requests | live ledgers, a builder group and a gateway, each taking its own revisions | 600,000 | 28% | 131 |
| the parameters of subscriptions | a live gateway, in the calls that serve them | 600,000 | 59% | 21 |
| framing between nodes | `Frames`, in `sb-node`'s own tests | 10,000,000 | not counted | 10 |

It found seven panics and an unbounded allocation, which are in `bugs-found.md`. None was in a decoder
itself, and none could be reached by a client.

## A wrong guess

The first test of replication meddled from the start of each episode, and found nothing in two million
inputs. With a calm spell of random length first, and more mutants of live messages, the same number
found a panic. A group that is disturbed from birth probably never gets far enough to be interesting.

## Not covered

- A command or a checkpoint's head that has a good checksum but that a ledger or builder never wrote.
  The replica's files are fuzzed under a machine that takes any command. Replicas are trusted not to lie.
- TLS, HTTP and WebSocket framing, and certificates, which are the libraries' own.
- An override, which breaks invariants by design, and what a lab node does with its switches and traps.
- Wrong answers: these tests look only for panics. The simulator and the record check look for those.
