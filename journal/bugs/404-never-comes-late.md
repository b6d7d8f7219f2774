# Each change of leader put `never` off

**Found by** an independent check of clients' records. After 40 hand-overs, with no slot missed, `never` came 41.7 s after the expiry, and with none, 7.7 s.

**Cause.** A leader logs each second how long it has run. The time between its last such entry and the next leader's start was in no entry, so it was doubted for a day, like an outage.

**Fix.** Every replica notes its own uptime when it applies such an entry. From format 10, a new leader adds the time since then to its first one (`infra/group/src/time/unlogged.rs`).
The old leader had measured its time before the entry was applied, so the sum still never outruns the true time. At most 3 s are added, since more is an outage, and they do not count towards the retention.

**Not chosen.** A leader could log its time before it hands over, but that does nothing for a crash or an election.

**Cost.** With a retention, one more small entry for each change of leader. A replica that has only just restarted has little or nothing to add, as after any outage.

**Test.** `changes_of_leader_do_not_put_never_off`, which was an expected failure.

## The fix failed a bundle too early

Seed 951100022 of `failed-seeds.txt` found it. A builder group with right clocks came back from an outage while all its witnesses were 14 s ahead, and failed a bundle as expired 1.35 s early.
The added time had passed before that bundle was saved, and still came off its life. A leader now adds nothing while most gateways are ahead of it.
By reading, witnesses that go ahead only after that first entry can still take up to 3 s off such a bundle. Logging the time before the lead saves anything would close that.
