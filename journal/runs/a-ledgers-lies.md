# A ledger's lies

## The problem

Slot offsets, marks, lost links and several smaller messages were added side by side, after the older messages had been checked against a lying group.
The simulator's liar altered their fields at random, which seldom hits a number just under a bound, or the moment of an election. So they were read again, as a ledger that wants to harm the others.

## What bit (measured)

Each was shown by a test that failed first. The first five were in a file that went with [the slot offsets](../no-shared-numbers.md).

| the liar | did this to bundles that it had no part in | now |
| --- | --- | --- |
| raises the offset to the bound while a builder's clock is 3 hours ahead | No ledger took the offset, and the builder could not give it up. Nothing landed after the clock was put right, and by reasoning nothing would for 3 hours. | The limit goes by no clock. |
| the same while all clocks are ahead | Each ledger stepped back to an offset of its own, all above the bound, so they never agreed again. | the same |
| sits at the bound | A ledger that came back from 50 years ahead was not followed: by reasoning, for 53 minutes. | Each ledger has an allowance of its own. |
| has the slots renumbered while another ledger elects | That ledger was told 2 s later, and lost two slots. | A ledger whose pulse is behind is told at once. |
| hides from one builder group that another has renumbered, while one ledger of four is down | That group lost a slot. | The majority is of the ledgers that are up. |
| a builder group repeats a failing part until the block's weight is used up | Every group after it had all its parts vetoed. | Each candidate has a share. |

The simulator's new lie `renumber`, with wrong clocks, failed 2 of 24 seeds before the fix.

## How far a ledger may raise the offset (reasoned)

The bound was 500 slots for each millisecond since 1970. It was one pot for all, and was measured by the very clocks whose errors it was there to mend.

| option | why not |
| --- | --- |
| Go by the time that the group believes, without doubted steps | A ledger that was off for a week could not follow for a day. |
| Let ledgers take twice what builders pass on, and add 500 for each millisecond of uptime | It ends the hours, but the pot is still shared, so a large error waits a minute for each year. |
| **An allowance for each ledger, kept by the builder's leader** | Chosen. |

An offset up to 2^44 costs nothing, so a network without a liar never touches the allowances. Beyond that a ledger is charged only once it has been ahead for longer than another
group's renumbering takes to show, or a liar could spend an honest ledger's allowance through a second builder group. A new leader starts the allowances afresh. With one-second slots
a liar needs about 200,000 elections of builder leaders to reach the bound that ledgers keep, and that bound moves on by one allowance in under three hours.

## What bit and is not mended

**A builder group can stop the others**, by sending each ledger another offset in every slot. With the simulator's liar changed to do so, 4 of 16 seeds had an honest group's bundle wait for over 3 s.
That lie is not kept, since it fails. A limit on how often a ledger takes an offset does not help: honest groups must pass on whatever the liar has placed, and run out first.
The cure is evidence: a ledger takes only an offset that some ledger has signed, in a header. A builder whose last link lies ahead would show a vote on that link instead.

By reading only:

- A ledger that lists an old link as open keeps the builders from pruning. Pruning past it would void the links of a ledger that was merely down, so its links would have to be copied forward.
- A ledger prunes its index of heights by the distance in slots, so not while a renumbering lies within the retention. That is about 32 bytes a block.
- The room for unchecked signatures, the lobby, the polls that await a majority and the memory of recent calls are shared by all gateways.

## What did not bite (by reading, unless a test is named)

| tried | why not |
| --- | --- |
| offsets near 2^53 or 2^64 | Builders and ledgers both keep a bound (`a_ledger_that_keeps_raising_its_slot_offset_…`, which [went with the offsets](../no-shared-numbers.md)). |
| a renumbering that makes a ledger cut twice, expire early or keep holds | An offset changes at a slot's start, expiry goes by the offset of the cut, and certificates go by the link's own number. |
| a mark that is replayed or stale | Marks are of committed entries, so a sound group holds them. One from before an override has a lower epoch, and one older than 128 leads is let pass. |
| a mark of another group or network | Both names are signed. A network that is founded again with the same name and keys would be stopped by its old marks. |
| a lost link's certificate, forged or shown to another ledger | The builder group signs it, with the ledger's name. A liar gets one only for itself, and for a slot in which no link can still be opened. |
| listing a link that was never opened, to have a slot skipped | Only a slot that is two slots past is skipped. |
| another group's certificate, padded or shifted | Each open part's id must be at its place, and the decisions are signed. |
| `NotLeading` | It counts only for the sender's own group. |
| a false *state full* | It fails a bundle that the liar has a part in, and counts against no sender. |
| `sb_getSettledCertificate` on a lost or unknown link | *Not found.* Places are checked before the evidence is kept. |
| posing as another gateway, to spend its allowance | No gateway is believed as a relay. |
| an early, empty offer, to cut the grace short | The overtime of the least patient group is never less than an ordinary link's. |

## A height that JSON cannot hold

Found by: not recorded for the first way in, and an independent check for the second.

A ledger's height was bounded in its headers, but not in its base. So a lie of 2^53 or more got into the other ledgers' certificates, where a JSON reader would round it and find the vote forged.
A builder now takes such a base for a missed read, which costs only that ledger's own bundles. `no_certificate_has_a_height_that_json_cannot_hold` failed before.

An independent check found a second way in. After an override of the builder group, a ledger could show a lost link at such a height, and sign its vote for that. The vote went into another ledger's certificate.
Such a section now counts as no answer. `no_certificate_of_a_lost_link_has_a_height_that_json_cannot_hold` failed before.
