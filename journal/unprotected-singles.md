# Singles that are told before the archives have them

## The problem

Two promises pull against each other. Nothing that is told may be lost, so an answer should wait for two archives. And a single is final
in 2 s with everything else down, so it cannot wait. Bundles simply wait. For singles, a ledger answers after 100 ms all the same, and
something outside the ledger must remember what was told, so that a loss can at least be listed. Only the gateway is left.

## What is built

**Two kinds of mark, signed differently.** An archived mark is never given up: a log that lacks one is refused, or stopped. An unprotected
mark names its generation, goes only to gateways, and counts as past once the ledger is in a later generation. That mark is also the flag
on an answer.

| option | why not |
| --- | --- |
| Gateways hold only archived marks. | A ledger that is put back while the archives are down goes on in silence. |
| A gateway forgets its marks when it is fenced. | One that was down is never fenced, and would stop the recovered ledger. |
| Ignore every earlier generation's mark that a gateway shows. | A gateway may be the only witness that the archives were put back too. |

**The gateway holds events, not messages.** Holding a ledger's messages until the fsync would be simpler, but pongs would wait too, and a
slow disk would look like a lost leader. So only answers, outcomes and "ask again for all watches" wait, in order, for each ledger. One write
is under way at a time, for all ledgers. An answer whose note takes over a second is treated as lost on the way.

**One mark says whether a list is complete.** For each ledger a gateway stores a mark beyond which no note is missing. The list is complete
if the recovered log reaches that mark on every gateway. An empty disk has no such mark, damage clears it, and dropping the oldest notes
raises it. So three faults share one rule. The mark must cover all that the ledger has applied: with a pong's archived mark, a gateway
that was emptied during an outage of the archives would have called its empty notes complete.

That rule misses a gateway whose disk was put back. An independent check did that, and a list that lacked about eight singles was called complete.
Doubting every gateway that has restarted would have each recovery after a power cut need consent. So a restart is doubted only if some gateway
has heard the ledger go on unprotected beyond the log. A short list still looks complete if no gateway remembers that.

**Full notes drop the oldest.** Refusing singles instead would break the 2 s. A single takes about 250 bytes, with its outcome. At Tidewell's 6,400
singles a second each of two gateways writes 0.8 MB/s, so 1 GiB lasts about 22 minutes.

**A single that is pending in the log, and was told as final, is lost too.** Running it again could land what was told as failed, or land
it at another height. One that was told only as saved runs again.

**A recovery waits 2 s for a silent witness.** Waiting for all would let any dead group block every recovery. A group that returns drops the
new generation's messages until that has checked its old marks. With that check switched off, the story of a recovered builder group fails.

**After a restore, or an incomplete list, ids of that time are in doubt.** One command opens the span at the log's last time, and the next
housekeeping closes it one lifetime later. The operator's clock is not used, since the old network may run on after `restore` is typed.
Sending such an id again runs it as new. Refusing it was considered, but an id does not say when it was signed, so every new transaction
would be refused for ten minutes as well.

## What went wrong on the way

- **"Ask again" overtook an acknowledgement.** A new leader's first notice is not believed, and the gateway asks for all its watches again. That
  happened at once, while the acknowledgement that creates the watch still waited for its fsync. The single was told after 5.7 s. Both now share one queue.
- **Without archives, other groups could no longer stop a ledger.** They show their marks in answer to a new one, and an unprotected ledger
  has none for them. It now asks them, twice a second.
- **A call overtook the mark that should have stopped it.** A call carried one mark, and the others went in messages of their own. A ledger on old disks called an
  applied payment unknown. All marks are now in the call, and builder groups are shown theirs too.
- **One false mark would have spoilt every later backup.** Checkpoints keep only the furthest mark heard from each group. A leader now checks the signature
  when the lead is new or the index has moved by 64, and not on every vote.

## Measured

Tidewell's traffic at 8,000 tx/s on 1.2 million accounts, with all three archives killed for 20 of 35 s. It ran on a development build, on a 32-core machine with a load of 70 to 150 from other work, so the waits are upper bounds.
No run broke an invariant or lost a transaction.

| data on | longest single | when | singles refused |
| --- | --- | --- | --- |
| one shared disk | 3,296 ms | as the archives returned | 345 |
| one shared disk | 2,305 ms | as the archives returned | 0 |
| one shared disk | 2,018 ms | as the archives returned | 0 |
| memory | 1,502 ms | 7 s after their return | 0 |
| memory | 2,386 ms | before the fault | 0 |

On the disk, each second's p99 stayed under 1.4 s during the outage itself. The notes grew to 32 MB, and were gone within 6 s of the return. Bundles were taken again within 4 s.
The long waits at the return came with fsyncs of up to a second, and did not show in memory. The likely cause is three archives catching up at full speed on the ledgers' own disk. That is not proven.

## Archives as a source of time

A ledger that came back with its clocks behind landed an expired single if only the gateways knew better.

- **Counting the archives as a witness group** fixed that, and broke three other stories of clocks. A group doubts its own steps forward, while an archive has only a wall clock.
- **Using them only to refuse new transactions** fixes both stories and breaks none. This is what is built. A single that was saved before the outage can still land late, and so can a new one while the archives are down too.
