# A group's time

## The problem

A ledger cuts one block a second and judges expiry by its group's time (rule 8). A leader's wall clock may be an hour off, or a whole group's may jump. The roles keep
the time that they log from going back, so one wrong reading *ahead* would stop a ledger for as long as it was wrong.

## Options (reasoned)

| option | why not |
| --- | --- |
| The leader's wall clock | One bad clock stops the ledger, or expires every bundle. |
| The median of the wall clocks | When all jump back 2 s, two slots are missed. When all jump ahead and return, the same. |
| Uptime alone, from the founding | Drifts away from wallets and from other ledgers for ever. |

## What is built

Each replica keeps a *steady clock*. It starts at the wall clock, runs on uptime, and leans towards the wall clock by at most 5%. The group's time is the median of the voters' steady
clocks, each read from a ping's answer with half the round trip. Answers that were slower than the best recent one by over 4 ms are not used, since they waited somewhere. A silent
peer's last offset is kept. Of an even number the earlier is taken. A leader always has readings from a majority, because it can get a vote only from a peer that has answered a ping.

A steady clock steps in two cases, each either way: when its wall clock has not been set for 20 s and is still over 100 ms away; and when its wall clock agrees with the group's time and it
does not (it started on a wrong clock that has since been put right). At first it stepped only forward, after a minute, and a group's time never went back. [`way-back.md`](way-back.md) says why that changed.

## Measured, in simulated time (`crates/infra/replica/tests/group/time.rs`)

- One of three clocks off by an hour either way, or a replica paused: the group's time stays within 2 ms of the truth.
- All clocks off by 0.9 s, 2 s or an hour: for 19 s no second is longer or shorter by more than 55 ms, and after 21 s the group has followed.
