# Each change of leader puts `never` off (open)

**Found by** an independent check of clients' records. After 40 hand-overs, with no slot missed, `never` came 41.7 s after the expiry, and with none, 7.7 s.

**Cause.** A leader logs each second how long it has run. The time between its last such entry and the next leader's start is in no entry, so it is doubted for a day, like an outage.

**No fix was tried.** A leader could log that time before it hands over, which would leave elections as they are.

**Test.** `changes_of_leader_do_not_put_never_off` is expected to fail.
