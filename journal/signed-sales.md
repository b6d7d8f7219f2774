# Sales that the organizer signs

## The problem

While a sale was open, anyone could buy straight from a gateway, past the shop's queue. An event also had one price at a time, so a shop could offer no voucher and no free seat.

## The design

`sell-ticket` is the organizer's own step. It names the buyer and a price, and works while the sale is closed. A shop closes the sale, and signs a bundle for each buyer whose turn has come. The buyer signs the same bundle, since it holds the payment.

- **It needs no new stored form.** An event already has its organizer and a flag for a closed sale, and a bundle can already have two signers. The step waits for format 11 only because older programs do not know it.
- **It only reads the event.** A shop could already have opened the sale, set a price, sold and closed it again in one bundle. But that writes the event, which every other sale reads, so the sales would depend on each other.
- **Its price is bounded by what a refund pays**, which is the highest price that the event has had. The ledger does not record what a seat has cost, and a refund needs no consent. So a dearer seat could be taken back for less than was paid. Raising that bound with each sale would again write the event.

## What it costs

An independent test had 2,000 buyers take the 2,000 seats of one event at once, each paying the same organizer. The calls were signed beforehand, and sent on one WebSocket.
A development build ran two ledgers, a builder group and the client on three cores, with rounds of 40 ms. The two kinds took turns, and every bundle was applied.

| from the first call, in ms | to the median outcome | to the last |
| --- | --- | --- |
| `buy-ticket` | 225, 172, 195 | 282, 253, 221 |
| `sell-ticket` | 254, 272, 253 | 319, 286, 306 |

So signed sales took about a fifth longer to the last outcome. Each has a second signature to check, which is the likely cause. They did not wait for each other: each run's 2,000 landed in one link.

## What the test found

The guide put the buyer's payment first, and told shops to give a voucher's code as the reference. But the SDK gives a reference to the first signer. So a shop that used its option would have let every buyer use the voucher once.
The guide now puts the organizer's step first, and a test has two buyers try one voucher.
