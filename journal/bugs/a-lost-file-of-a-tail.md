# A gateway did not notice a missing, emptied or cut file of its tail

An independent test of storage found it. With the archives and the other gateway down, a gateway restarted without its oldest `notes-*` file, and confirmed 8 more singles. The ledger then lost its disks, and the override failed all 8 as `lost`. A flipped byte in the same file was noticed and mended.

A start knew damage only as bytes that do not parse. The entries themselves cannot show a loss, because a gap between two stretches is normal where the archives had caught up.

From format 10 the file `gateway` also lists the segments that must exist, and is written before any is dropped. A segment that is missing or empty reads as damaged, so the tail is fetched again. A damaged segment is now kept as long as the later ones that were found with it. Before, one with no readable record was dropped at once, and a second restart, or a gateway that copied the tail, saw no gap.

It costs one more write of that small file, at most twice a second, while segments are being dropped. The loss of the newest files looks like an old disk: what is left has no gap, and the rest is fetched.

An older file that was cut exactly between two records still passed for whole. So the list now has each segment's size, and is also written before a segment is begun, which is once for each MiB of tail.
By reading, a start also relied on the last write of a killed run, which may never have been synced. It now syncs that file. No test shows this last one.

`a_gateway_fetches_its_tail_again_if_a_file_of_it_is_missing_empty_or_cut` shows it.
