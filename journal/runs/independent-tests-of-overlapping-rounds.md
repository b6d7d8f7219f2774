# Independent tests of overlapping rounds, and of the later fixes

Five tests ran optimised builds as real processes, for 30 to 60 minutes each, on two to six cores of a shared machine. Three had `0b9aeb0f`, and two had the fixes that followed.
None split a bundle. One lost confirmed singles, when a gateway was replaced while all archives were down and the ledger's disks were then lost (1081, since fixed).

| part | what held | found |
| --- | --- | --- |
| The core | Its own checker judged 179,000 transactions and 133,000 reads under 915 faults, with power cuts, old disks, overrides and the switch of format. 11,874 small contended histories were linearizable. | 1000 to 1004 |
| The limits | The product's audit passed 55 runs and 4.4 million transactions. Four overloads with faults each ended within about 6 s of the load's fall. | 1020 to 1023 |
| Tools and clients | About 15 long runs through the upgrade and back, 21 restores beside slow or dead groups, and five lists of bundles at risk. | 1040 to 1046 |
| The fixes of reads, order and receipts | About 69,000 reads fit one order across five ledgers, 16,000 of them by tally. No impossible simulation passed in format 12, and none of 239 late receipts was lost. | 1060 to 1064 |
| The fixes of commands, keys and the index | A revoked replica got no secret. Old disks with repeated crashes beside a dead host lost nothing. | 1080 to 1084 |

**The fixes caused five of those:** 1063, 1064, 1080, 1082 and 1084. Each is mended, or its cause is taken back. 1002 and 1021 are now known issue 885, 1004 is 33, 1046 is 144, 1061 is 819, 1062 is 925, and 1083 is 10d.

2,075 fresh seeds ran on `0b9aeb0f`, 1,000 of them plain, and five failed.

## Not tried by anyone but its author

The last mend of 819, 1060, 1063 and 1064. The fixes of 705, 861, 935, 1020, 1022, 1023, 1081, 1082 and 1084, relays for a far builder, and a heavy bundle's second share.
Only read: the index's log and its bounds on holdings, the foresight of nonces, overtaken polls, slow readers, the readiness of a follower, and backups beside an unreadable manifest.

## Leads that nobody has followed

- By reading: a node that is run by hand beside its host leaves the host's memento stale, since a failed start no longer clears it. A disk that is put back after that could be trusted.
- By reading: the time at which a purchase was first staged is not in a checkpoint, so 1060 may show again after one. If the builder fails over just after a purchase has failed, singles for that seat may be refused for 30 s.
- By reading: the index's reserve may keep an abandoned chain's blocks across a restore. Late receipts across a restore or a departure are untested.
- A restore from before the switch to format 12 makes filters repeat their logs. For a lifetime after a restore, a closed ledger answers 2003 and not 1015 (1045).
- With several builder groups, a repeated order often fails for the money that its own order took, as with 0.4.0. With one group that was seen once, among heavy faults.
- A part that empties a listing and then buys from it fails as `wrong_amount`, where the manual says `sold_out`.
- Of four simulations of 1.8 million gas at once on two EVM ledgers, two got 2002. Before the fix of 817 all were answered.
- Four builder groups at 38,000 tx/s on six cores served 1,600 to 6,000 a second, with singles of up to 5.8 s, once. 100 ledgers on six cores had not drained 100 s after their traffic ended.
- In a soak of 400 s under faults, the ledgers' memory went from 1.45 to 2.17 GB, and had not levelled off.
- With slots of over a second, the simulator gives a single a slot and a second. Promise 5 names no slot.
