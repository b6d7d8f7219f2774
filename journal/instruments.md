# Instruments for the next bottleneck

**Bytes written.** The first version read `write_bytes` from `/proc/PID/io`, and a small on-sale showed 2,130 MB written for 263 MB of files.
Measured on ext4 with Linux 7.3: overwriting 200 bytes of a file of zeros and syncing, as the log does, counted 21 KB each time, while the device
wrote 5.3 KB. Reasoned: the kernel charges a whole large folio each time that one becomes dirty. The device's own count is true, but covers the
whole machine and knows no roles. So each node counts what it writes to its files. That leaves out the rounding of each fsync to whole pages.

**The busy seconds** come from the scenario's rates and not from what was sent, so two runs of one file compare the same seconds. Nine tenths
of the peak keeps a small stream that stops early from making the rest of a run count as quiet.

**A core thread's share** is its CPU time, from the kernel. It costs the node nothing, but a thread that is starved of a processor looks idle.

**Regions** are two more fault switches, which the lab adds wherever it sets a node's switches, as it did `delay_ms`.
Measured: with slots of 100 ms and 150 ms one way, every bundle expires, with `delay_ms` as with regions. With slots of 250 ms and one ledger
that far away, so does every bundle among the near ledgers, which is a limit of the slot and is not fixed. The first test of regions asked for bundles
to land in slots of 100 ms, and failed, also when they stayed in one region. It now makes two runs with the same faults: bundles must land across
regions in slots of 1 s, and in slots of 100 ms a far single must take a round trip.
