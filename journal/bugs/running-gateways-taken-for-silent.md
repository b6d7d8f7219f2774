# An override took running gateways for silent, and repeated requests drowned downloads

An independent test of storage found both. A ledger lost its disks after 30 s without archives, and was overridden on a replica that received at 20 Mbit/s. Both gateways ran throughout. In mid-transfer the command said that a gateway had not answered, and asked for `--accept-data-loss`. With that, 37,028 of 75,060 applied singles were gone. At 50 Mbit/s, an override that needed 18 MB from the archives had received 562 MB after 90 s, and had not ended.

## Cause

A request was repeated every 200 ms, and each repeat was answered in full, with 1 to 4 MiB. On a slow link the copies queued up until the next page took over 2 s. That was how long a recovery waited for any gateway, even one that had just named its next page.

## Fix

- `Pace` decides when to repeat a request with a long answer: after twice the time that the last answer took, and later with each try. A delay that the answer's size cannot explain, at 0.5 Mbit/s, is an outage and is not learned. It serves the gateways' pages, a recovery's entries, ranges, a checkpoint's head, and an archive's questions to another.
- A recovery first asks each gateway for an empty page. One that has answered is running. No consent is asked for, and nothing is finished, until it has given its last page or has been asked in vain for 20 s.
- A recovery keeps its source while a request is open, since that archive's reports wait behind its answer.

The first case now ends in 16 s, with no consent and no loss.

It costs a round trip for each override, and about 20 s if a gateway dies in the middle of one. A lost answer is asked for again later on a slow link. A gateway from which nothing at all comes for 2 s still counts as down.

## Tests

The stories of `narrow_links.rs`, and `a_slow_link_carries_few_ranges_twice`.
