# Attacks as a benchmark

A hostile look found several ways for one stranger to stop everyone. Each had been shown with a script of its own, so nothing would notice one coming back.

## Choices

- **In the scenario format**, as `[[attack]]`, and not as a benchmark program. The old `flood` benchmark had its own network, honest clients and
  percentiles, and no check of the promises. Its three floods are now `forged`, `unfunded` and `replayed`. It signed beforehand and offered 200,000 a
  second; attacks sign as they go, so forged and unfunded floods are now about a tenth of that. The report has `due` beside `sent`, to show a shortfall.
- **The strangers' transactions are in the record.** The check has an allowance for other clients, but with it a transaction that nobody sent, or a false `held`,
  passes. Their answers are not recorded, so what the network promises to the strangers themselves is not checked, beyond the replay of what lands.
- **They share the honest clients' address** unless the file says otherwise. From an address of their own, any limit by address stops them.
- **A heavy attack finds the heaviest transaction that the network takes**, by asking `sb_simulate`. With a fixed size, a cap on weight would pass by refusing it unread.
- **Strangers who need something get it beforehand**, as anyone could: money from the issuer, and seats by buying them.
- **Bundles that conflict with no authority** are transfers of a whole balance round a ring, so that after each link all are as good as before.
  If one key misses a link, the next has nothing and its bundles fail. So the attack is strongest against a healthy network.

## Measured: whether each bites

The code before any fix, built for development, with Tidewell's traffic on 1.2 million accounts. Each attack ran for 10 s of 12, once, at the rate in `attacks.toml`.
**Other work kept the machine's 32 cores at the load shown**, so differences of a second say little. About 77,000 singles and 19,000 bundles were due, and 450 receipts.

| attack | load | honest refused | longest single, ms | bundles' p99, ms | also |
| --- | --- | --- | --- | --- | --- |
| none | 46 | 0 | 1,047 | 1,050 | |
| `heavy_bundles` | 35 | 6,557 | 1,074 | 26,823 | only 1,770 were acknowledged, and they lived 20 s; the builders took 3.2 GB |
| `heavy_singles` | 20 | 0 | 11,216 | 21,619 | |
| `heavy_simulations` | 24 | 13,686 | 12,162 | 3,111 | unsigned, and with no state changed |
| `new_events` | 37 | 23 | 1,615 | 4,027 | a million new keys |
| `dust` | 45 | 751 | 2,767 | 4,971 | half a million new keys |
| `forged` | 53 | 0 | 1,235 | 1,145 | no harm, but 168,000 of 198,000 had their signatures checked |
| `unfunded` | 81 | 3,405 | 1,866 | 3,129 | may be the load |
| `replayed` | 83 | 5,104 | 1,638 | 1,385 | may be the load; 260,000 of 500,000 reached the leader |
| `receipts` | 65 | 0 | 1,098 | 1,098 | 74 honest receipts refused |
| `watches` | 64 | 0 | 1,180 | 1,468 | 62 honest waits refused |
| `conflicting_programmes` | 52 | 4,359 | 1,131 | 1,526 | 63,000 left pending |
| `conflicting_transfers` | 49 | 4,076 | 1,155 | 1,477 | 64,000 left pending |

No run broke a promise that the check knows. `blocks` came later, and is in [sharing.md](sharing.md).

- The conflicting bundles got honest ones refused, but no run here reached the 135,000 pending at which no bundle lands at all. Two longer runs
  were made at loads of 87 and 135, and show nothing.
- Reconnecting after each refusal defeats the gateway's rate for suspects, since every new connection has its opening credit. The old benchmark never reconnected.
- A mistake of the first version: an attack that fell behind signed without a pause, and kept a thread from the others. With all at once, one sent 1,500 of 37,500.
