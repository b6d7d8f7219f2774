# Where the CPU went, and checking signatures eight at a time

All figures are from a 32-vCPU Xeon VM that was busy with other work (load average 30 to 140), mostly from single runs of
`tidewell.toml` with 1,000,000 accounts. They are CPU times and `perf` shares. Waits measured there say little.

## The problem

At 32,000 tx/s, the threads that check signatures took half of all samples, the driver's included. Nearly all of that was
`libsecp256k1`'s field arithmetic, and an eighth was Keccak. Next came clearing fresh pages (8%), and then nothing large.

## Signatures

| option | |
| --- | --- |
| Build `libsecp256k1` otherwise | Not tried. Its window is already the largest, and flags cannot give a multiple. |
| Remember users' keys, and verify | Reasoned: saves one square root, about a tenth, and only for users seen lately. |
| Eight recoveries at once with AVX-512 IFMA | Built: `crates/core/signatures`. |

Measured with `cargo run --release -p sb-signatures --example speed`, the best of 200 tries:

| at once | 1 | 2 | 3 | 8 | 64 |
| --- | --- | --- | --- | --- | --- |
| µs a recovery | 37.7 | 37.4 | 24.7 | 9.7 | 9.1 |
| µs a hash | 0.35 | 0.25 | 0.18 | 0.09 | 0.085 |

The price is curve arithmetic of our own, and two `unsafe` calls made after asking the processor what it has. What bounds the risk:

- It sees no secret. A key counts only if its hash is the address that the bundle names.
- A result must lie on the curve. Every signature that it does not confirm as the named signer's goes to `libsecp256k1`.
- `SUPERBUILDER_PORTABLE_SIGNATURES=1` turns it off.
- Tests compare the field with `k256` on limbs at their bounds, and keys with `libsecp256k1` on random signatures, on numbers at and
  beyond their range, and on signatures made so that a point meets itself or its opposite.
- The audit recovers with `libsecp256k1` alone, so a signature wrongly accepted would fail a run's check.

A processor without these instructions takes the old path at the old cost, and skips the vector tests. `signature_floor_us` still
times `libsecp256k1`, so where the vectors are used it is a yardstick and no longer a floor.

## The rest

- **Batches wait while the slot's start is far off**: up to 16 ms at a gateway (2 ms once there are 64 bundles) and 6 ms in the
  driver. A gateway's batches had held two bundles on average at 8,000 tx/s, which fills no vector. This spends most of the room under
  the 50 ms bound on acknowledgements: p99 went from 21 ms (on a quiet machine) to 42 ms in the calmest run.
- **The log writes zeros ahead of itself.** A write of 2,500 bytes and its `fdatasync`, 1,500 times each way, alternately:

  | | CPU, µs | median wait, µs |
  | --- | --- | --- |
  | appending | 109 | 347 |
  | over 64 KiB of zeros | 65 | 173 |
  | over 256 KiB of zeros | 60 | 165 |
  | `O_DIRECT` and `O_DSYNC` over zeros | 54 | 163 |

  Direct writes would gain little more, and would rewrite blocks that hold acknowledged records.
- **Nodes keep freed memory for 20 s** rather than 1 s. With that, page faults on the replicas' core threads took 0.05 cores against
  0.10 at 24,000 tx/s. With 50,000,000 accounts at 8,000 tx/s, and 10 s, the ledgers peaked at 12,478 MB in all; they held 76 bytes an account
  a replica before, and about 85 now.
- Not measured apart: at most eight threads check signatures, names compare as two numbers, and the driver's alarms are in buckets.

## Together

| tx/s | µs a transaction before | after |
| --- | --- | --- |
| 8,000, two runs each, alternately | 384, 392 | 238, 295 |
| 80,000 | 332, and a third never became final; 231 on a quiet machine with `failover-at-peak.toml` | 81 |
| 144,000 | | 78 |

The later binary had link-time optimisation and other changes that the earlier lacked, and gathered log entries for 16 ms.
An all but idle network (15 tx/s) used 0.34 cores.

At 144,000 tx/s, in cores: replicas' core threads 4.2, signatures 3.1, the driver 1.6, gateways' JSON and sockets 1.1, the log 0.6,
gateways' core threads 0.5, the store 0.3. On the core threads the largest items were page faults (0.5), table lookups (0.4) and
copying (0.3).

## What did not help

- The first run with vectors gained almost nothing (203 µs). It was an incremental build, which left the field's small functions
  uninlined. The crate is now always one codegen unit.
- Turning huge pages off saved a third of the memory and some kernel time with 1,000,000 accounts. With 50,000,000 the one comparison
  was drowned by other load, and it is the large tables that should need them, so they stay on.
- Gathering log entries for 16 ms rather than 12. Acknowledgements passed 50 ms on the busy machine, so it is 12 again.

## Left undone

One field inversion for a whole job rather than for each eight signatures (reasoned: a twelfth of a recovery). A gateway scans each bundle's JSON at least three times.
