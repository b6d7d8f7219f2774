# The final proof, in short

The last change to the nodes is `ecd6d12e`. Later commits change only tests, checks, scripts and documents. The misses come first.

| what | result |
| --- | --- |
| 20,000 fresh seeds | **Missed.** [Fewer ran, and some failed](final-seeds.md). |
| Every scenario that fits one machine | **Missed.** [Many were not run](../../bench/reports/final/runs.txt), and [some missed their bounds](../../docs/performance.md). |
| The independent check, with three and with five replicas | **Missed.** [63 of 77 runs passed](final-independent-check.md). None found a bundle lost or split. |
| `nation.toml` | **Missed.** [A fifth of its rate meets its bounds](nation.md). |
| `cargo run --release -- demo` in a fresh clone | Passed. |
| `scripts/check-installs` | Passed, from the packages and from a git URL. |
| Data of 0.1.0 | Passed: the specimens of `operations upgrades::`, and the independent check's trial `upgrade`. |
| Example programs of 0.1.0 | Both checkouts landed unchanged against `up`. The source of `examples/parking` differs by one comment, and CI runs it. |

The first run of `evm-checkout` was stopped after 120 s with no report. [The second](../../bench/reports/final/evm-checkout.txt), on another idle machine of 32 vCPUs, took 124 s with its audit and met all its bounds.
So the limit was most likely too short.

Three checks in `checks/independent` were changed for this proof: the aim of a freeze in `evm.py`, the starvation in `framing.py`, and the resending of a bundle with too distant an expiry in `clients.py`.
A second reading found each as strict as before.

`a_gateway_holds_200_000_waiting_clients_at_16_kb_each` failed once, with 16,428 bytes for a WebSocket. The test took its baseline while the gateway was still making its threads, and so charged those to the clients.
It now waits for the gateway's first answer, with the same bounds. Twelve runs side by side gave 14,856 to 16,263 bytes before, and 14,774 to 14,914 after.

The two tests with an S3 server failed when they ran at once. SeaweedFS names some sockets in `/tmp` by port alone, so two servers share them. The tests now take turns.
