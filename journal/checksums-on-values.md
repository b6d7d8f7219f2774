# A checksum on each value that a builder reads

## The problem

A builder's leader logs the values on which a bundle fails, and every replica runs the part on them. But only the leader had seen what the ledger showed, so one wrong bit in its memory failed a good bundle (known issue 6).

## Options

| option | verdict |
| --- | --- |
| One checksum for the whole answer. | Followers could check it only if the whole read were logged. |
| Read the keys of each failing bundle again, with checksums only there. | A round trip more for each failure, and a second read for every loser of a sale. Not built. |
| A CRC-32 of each key and its value, made by the ledger. | Chosen. It takes four bytes a key, and one copy of the answer in the builder. Its time was not measured apart. |

The leader used to log the values with its own link's holds added, which no checksum of the ledger's could cover. It now logs them as they were shown. A part that fails whichever way those holds go fails without them too.
The key is in the checksum, since a leader that asks for a garbled key is truly told that it is empty.

## What is left

A ledger's leader that misreads its own memory makes a good checksum of a bad value. So [a follower now repeats the read](bugs/06-one-replicas-word.md) on which a bundle fails.
