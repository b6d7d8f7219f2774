# Rounds through relays missed slot after slot

Through two relays at 50 ms each way, a bundle was still pending after 6 s with rounds. Without them it landed within 3 s.

## The cause

A round begins only if its offer should reach the ledgers before they seal. That estimate was 554 ms, for a direct way. Through the relays it took 654: 300 for the read, 200 for the log and 150 for the offer.

One miss would cost little. But a round that misses took 1,014 ms until it was void, which is almost exactly a slot. So the next began at the same bad moment: 353 ms into its slot, then 367, then 381.

## The options

| option | |
| --- | --- |
| Go by how long reads have lately taken | A read also waits for a slow cut or check, so one busy ledger would shorten every slot. Not built. |
| Give a round up after its reads, if half their time no longer fits | The same doubt, and it changes every network. Not built. |
| **Count the relays** | Three delays for each relay on the way to a ledger of the draft. Built. |

Every bundle of the three stories of relays now lands within 3 s, at 50 and at 80 ms.

While a draft has a bundle for such a ledger, the other bundles of that draft wait with it for the next slot. A ledger that is simply much farther than most is still not counted.
