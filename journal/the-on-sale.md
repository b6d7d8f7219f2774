# The on-sale, slot by slot

## The problem

Whole runs of `on-sale.toml` gave bundles a p99 of 2,195 to 4,770 ms, against a target of 1,100, though the mean slot was on time.
**The mean hid it.** A lost slot leaves no sample, and one lost slot is over 1% of the run's bundles. So `bench/slots.py`, which went with batches, printed each slot.

Figures are from whole runs on virtual machines of 32 EPYC cores. Each group of runs had a fresh machine. They are single runs unless several are given.

**As built, three runs gave 1,333, 1,600 and 1,088, with nothing refused.** So the target is met only when the machine does not disturb the run. [All runs](runs/reports/deputy/on-sale.txt) are listed.
The one comparison that alternated with the old code met a stalling disk, and shows no gain: 4,311, 9,877 and 1,715 against 9,207, 2,094 and 3,587. It included the patch below.

## Four causes

| | what the slots showed | now |
| --- | --- | --- |
| **The seats run out**, in second 40 | 20,000 bundles a second then fail. That costs about as much as landing them, but it is all done before the close, where booking is done after it. The builder's thread was already full there. Offers went from 20 ms after the close to 70 to 140, and one run lost a slot and ended at 4,937. | mended |
| **The disk stalls** | Fsyncs of 100 to 230 ms for up to 13 s, while the machine wrote a flat 390 MB/s; once 1.7 s, at 50 MB/s. A slot needs over ten fsyncs in a row. It struck both old and new code. | **open** |
| **Memory that the machine has never used** | Touching it takes 3.3 s a GB, against 0.65. The nodes grow by 3 GB in the sale's first 3 s. The first run on each fresh machine was bad, with turns of 200 to 400 ms on the hot ledger. | **open** |
| **The host takes processors** | Slots were late whenever it took about three cores or more. | not ours |

The pace and the link's size started none of these. They do prolong them: a late slot shrinks the limit to two thirds, which is below what is offered, though the lateness
did not come from the link's size. One line took 7 s to drain after the disk was back.

## What each change gains

| change | by itself |
| --- | --- |
| **A deputy** encodes, encrypts, writes and wakes other threads for a busy core thread. | Off and on, back to back: the builder's thread 74% and 59%; p99 1,082 and 1,063; the worst second after the seats ran out 1,242 and 1,064. CPU 250 and 251 µs. |
| **A hush**: nothing is saved or staged from the close until the link is told. | Off and on: p99 1,084 and 1,063; close to told 44 and 35 ms. The host was 6% slower in the run without it, so the gain is less than that. |
| **Late buyers hear of the last seats** once the link is settled, not after the next cut. | The two seconds around the last seat: 1,226 and 1,207 before, 1,083 and 1,052 after. |
| **Packed blocks**: each name once in a record, each address once in a bundle. | 5,730 to 4,730 bytes written a transaction. Reading a whole block now decodes it, on a reading thread. |
| **Archives spread a checkpoint's fetch** over half the time in which it gathered. | Not measured alone. The busiest seconds still write 640 MB. |
| Staging without copies, smaller books, fetching ahead, a leaner entry of votes. | Not measured alone. Together about two points of the thread: 76% to 74%. |

With all of them, an undisturbed run is flat: its seconds have a p99 of 1,049 to 1,085. A slot goes: close 400, simulated 411, offered 415, sealed 425, voted 427, told 435.
The floor is 990 ms and seven fsyncs of 3 ms, so about 1,015.

A bundle takes 15 µs of the builder's thread, where it took 19. The target is 8. What is left is flat: drafting, simulating, applying, reading sockets, and four tables by id.

**Why a deputy that dozes.** Sockets and TLS were 27% of the thread, but the cipher was 2%. About half of a write is waking the receiver, and waking an I/O thread costs the same.
So the deputy looks for errands every 150 µs by its own timer, and only for a thread that is over half busy. A quiet node has none.

## What did not work

- **Dropping idle files from the page cache**, so that the sale grows into memory that has been used. The one undisturbed first run with it got through the step. But five of six runs then had fsyncs of 65 ms or more in second 16 or 17,
  about when the first checkpoint falls, and no run on used memory had before. We suspect reads of what was dropped.
- **An archive's fetch that gives way to a slow journal.** The stalls went on, at 360 MB/s. It ran only together with the last, and both are in [a patch](the-on-sale-page-cache-and-giving-way.patch).
- **Checking signatures at `nice` 19**: 1,100 against 1,089 at 129,000 tx/s.
- **We guessed that retries feed the line.** The driver retries one order in twenty at most.

## Capacity

Nothing here raised it much. 129,000 tx/s gave 1,089 for 14 s, and 145,000 gave 1,586 for 12 s, with nothing refused; on a contended host 145,000 collapsed.
No core thread is then over 52% busy, and the nodes take 25 cores. At 176 µs each, 170,000 would take 30 of the 32, so that target needs cheaper signatures.

## Not tried

- Writing each body once: a block would point into the log. The nodes still write about 400 MB/s at the peak.
- Keeping all retired files of a log to be written over. Only one is, and a disk that discards what is deleted may stall on the others.
  The one stall that was watched for this came with 20 to 1,150 ms of discarding a second. But seconds with 300 ms passed without one.
- Touching a reserve of memory before it is needed.
- Shrinking a link only for the time that its size took.
