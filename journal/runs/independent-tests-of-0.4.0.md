# Three more independent tests of 0.4.0, and 2,000 fresh seeds

Each test had the release build, the promises and the known bugs, for about 35 minutes on two or three cores. None found lost data or half a bundle. Together they found twelve bugs.

| part | what held | found |
| --- | --- | --- |
| Clients' records, under faults | Six runs with 118,000 transactions, three and five replicas, kills, pauses, cuts, bad disks, delays and wrong clocks. Safety held in five. With most clocks wrong, nine answers on carts were wrong. | An undecided cart never ended. Wrong clocks ended carts early (875). A clock's step set off 832. Receipts were in doubt after an outage, and with slots of 2 s. A dead host's clock still votes (877). |
| Clients and connectors | 45,000 random bundles against a model of its own, 3,400 raw sends under faults, 942 receipts and 297 place proofs. | 871 to 874. |
| The operator's tools | About 65 overrides, restores, replacements and changes of keys, with EVM ledgers under load. | An index kept lost token numbers after a restore (876). A filter outlived a restore ([812](../bugs/812-filters-lost-logs.md)). |

The promise of 2 s was judged in only one run, where the longest single took 1.32 s. Not tried: lost or reordered packets, S3, real syncs, browsers, forge and cast.

**Leads, from reading.**

- After an override, the doubt lasts for the present `max_lifetime_s`. If that was lowered in the time given up, a lost single may read as unknown.
- `operator/lost/` lists wrappers. After a fork the same raw bytes may have landed in another, while the manual says to sign again.
- A raw mint that fails as `not_issuer` is told to send the same bytes again.
- The wait for a full block is exactly a slot, so a client that obeys it returns at the same moment of the next.
- With rounds too, ledgers whose times are 0.6 s ahead and 0.6 s behind take no common bundle. That was seen once.

**Seeds.** Of 2,000 from 1800000000, two failed, both on a late single: 1800000728 and 1800001928. [One cause is mended](../bugs/843-one-early-nonce-kept-a-block-crowded.md).
