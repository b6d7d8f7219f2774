# A lying group in the simulator

**The problem.** Every fault that the simulator drew was an accident. A review by hand then found that one flipped bit in a vote left other ledgers'
bundles half applied, and three more holes of that kind. The fuzzer feeds one node bad messages and sees only whether it panics, so it cannot see
harm that is done to a third party several steps later.

## Where the lies are told

| option | verdict |
| --- | --- |
| switches in the nodes | They would be in production code, and would only tell the lies that someone had thought of. |
| a node written to lie | It must speak the whole protocol to get anywhere, and be rewritten with it. |
| **honest nodes, and a filter on what they send** | Chosen. The honest node keeps the conversation going, and its chain can be audited afterwards. |

## How a field is found

| option | verdict |
| --- | --- |
| changing bytes, as the fuzzer does | Reasoned: it cannot repeat an item of a list, or put an id where an id was. |
| through JSON, as the fuzzer also does | Reasoned: it loses the types, so it cannot fill an empty list or change a variant. |
| **a `Serializer` that builds a tree, with each field's type name** | Chosen. Any field can take an overheard value of its type, which gives other groups' ids, other variants and invented messages for nothing. |

A field is drawn by its name and type, and not by its place, or the ids in a list would get nearly all the lies. A lie is kept up for a while, with the same
dice for each message: a lie told once costs a bundle one slot, which no check can tell from a fault.

A cell is opaque bytes in a message, so a price of 0 has a script. So do the lies that need several fields to agree.

## What is excused

Filtering the audit's violations afterwards was set aside: it describes only 20 of each promise, so excused ones could hide a real one. Instead the liar's own word stays
out of the record, and the audit is told who lied. A lying gateway excuses nothing there, since its client asks another.

## What it found

Measured, on the code before the fixes, with a lying ledger and no other fault: 42 seeds of 70 failed, by halves, false successes and a vote too long for the log.
A price of 0 took 21 seeds more. With those fixed, it found three that nobody knew of:

| what | seeds | fix |
| --- | --- | --- |
| A gateway repeats singles, and each repeat takes room in the block, so a small block refuses everyone else. | 1 of 36 | A repeat takes no room. |
| A builder group asks for the longest grace and offers nothing. Ledgers seal at 850 ms, and every other group has closed its link at 600. | 12 of 24 | A ledger seals by the overtime of the least patient group that has offered. |
| A pong of the leader's session comes from a follower. Callers send their calls there for as long as that leader lasts, while relayed pongs keep it alive. | 4 of about 130 | A caller follows the session to the node that answers for it. |

The second was guessed from reading and then given a script; the general lies had not found it in 36 seeds. Its fix has a price, which is reasoned only:
a builder group that offers early can now deny another the extra grace of a very large link. With one seal for all groups, one of the two must give way.

## What went wrong

The first liar had no budget. A lie that makes its hearer ask again was told every millisecond, and long lists of signed bundles were checked again and again: 70 seeds told
4 million lies, and a run with a lying builder group reached 15 GB. Now a lie is told 100 times at most, and long lists end after 2 MiB, but for two of the transport's full length in a few seeds.

## Two checks that were too kind

A bundle's wait was excused when its ledger *said* that its time was off, so a ledger whose time was wrong by a bug of ours excused itself. The simulator now works out from the clocks that
it set how far off the time can be. Any refusal stopped a single's clock, so a ledger that refused everything passed. Now only a block that really is full does. Neither found anything in 700 seeds,
but the first finding above could not have been seen without the second.

## Two false alarms

Both came from changes to the protocol that were made at the same time. A ledger that claims a higher slot offset has every ledger renumber its slots, which the check for missed slots
took for a gap; with a liar it now also asks whether a slot's time went by. And a certificate must now repeat the instalments before it, so the liar could no longer void a link of
which it had sent a false one; it now keeps those too.
