# Bugs that tests and simulations found

Those that a hostile look found are in [`a-hostile-look.md`](../runs/a-hostile-look.md).

## A leader that committed its own removal panicked

- **Symptom:** a panic inside `raft` at the leader's next fsync.
- **Cause:** a leader refuses to propose its own removal, but it may be elected while its predecessor's proposal is still uncommitted.
- **Found by:** the replica's random fault test.
- **Fix:** a replica steps aside when it commits its own retirement, and peers learn of commits from answers to pings too.

## A group of five, just grown, could not survive losing two

- **Symptom:** no election after two of five were killed right after the fifth became a voter.
- **Cause:** followers would have heard of the commit only with the next heartbeat, and still needed three of the old four.
- **Found by:** the replica's test of growing a group.
- **Fix:** a leader announces a committed membership at once.

## Damage in old history lay unseen until the last copy was gone

- **Symptom:** a wiped replica fetched for ever.
- **Cause:** loading does not read old history. Two replicas had been damaged in the same frame, at different times, and neither knew.
- **Found by:** the replica's random fault test.
- **Fix:** each load is followed by a slow read of the whole checkpoint, and what that finds is mended in place.

## One lost frame of history kept replicas out for ever

- **Symptom:** a group stopped although one member ran well, because the others could not finish fetching.
- **Cause:** a checkpoint was installed only when whole, even if the missing frame was history that no load reads.
- **Found by:** the replica's random fault test, in about one seed of a thousand.
- **Fix:** a replica with no usable checkpoint of its own installs what there is once every peer has refused the rest, and goes on asking for it.

## A fetch onto a slow disk queued a job for every range

- **Symptom:** a replica was still fetching 20 s after its disk had recovered.
- **Cause:** up to 64 small writes waited in line, each paying the disk's delay.
- **Found by:** the replica's random fault test.
- **Fix:** one job writes all the answers that have arrived.

## An outcome was never told

- **Symptom:** a client waited for ever for a single that had landed.
- **Cause:** one id in the call to save was so old that the answer waited for the disk. Meanwhile the notice left, and found no watch at the gateway. The answer then said *pending* under a stamp that already counted that notice, so the gateway saw no gap.
- **Found by:** the simulator, in its first 40 seeds.
- **Fix:** such an answer carries the stamp of the moment at which its statuses were read.

## A bundle that was never saved was acknowledged

- **Symptom:** with retention on, a bundle that had expired long before it was sent got an id.
- **Cause:** its id read as *pruned*, and any status but *unknown* counted as saved.
- **Found by:** the simulator's record check, in its first 40 seeds.
- **Fix:** it is refused as expired.

## An overtaken word from a builder made a ledger wait out its grace

- **Symptom:** a block sealed 400 ms into its slot, although the builder had said that it had no parts.
- **Cause:** the ledger kept the slot of the last *pass* to arrive, and an older one had arrived after it.
- **Found by:** reading the code, then a transcript in the ledger's tests.
- **Fix:** it keeps the highest slot, but none beyond the next.

## A pause put a group's time seconds ahead

- **Symptom:** after a whole group was frozen for 4 s, it failed a bundle as expired a second early, and linked nothing while its time ran slow to make up.
- **Cause:** a peer's clock was taken to have been read in the middle of a ping's round trip, if that was among the best of the last four. After a pause all four are long, and all lopsided.
- **Found by:** the simulator's record check (honest failure), seed 408.
- **Fix:** a slow pong moves the estimate only as far as it proves it wrong.

## Reordering starved a call

- **Symptom:** a single on a healthy ledger took 1.5 to 2.4 s to be acknowledged while its leader's messages were being reordered.
- **Cause:** a pong overtook the answer and listed the attempt as forgotten. The caller made a new attempt and threw away the answer to the old one, again and again.
- **Found by:** the simulator's 2 s check, seeds 36 and 378.
- **Fix:** the answer to any attempt ends a call.

## A node with a bad certificate never learned why it was turned away

- **Symptom:** it dialed 50 times a second, and logged nothing.
- **Cause:** in TLS 1.3 a client writes before the server has judged its certificate. The server's hang-up failed that write before its alert had been read.
- **Found by:** the transport's test of a stranger.
- **Fix:** after a failed write, the connection is read once more for a reason.

## Overriding one group waited for all the others

- **Symptom:** with two of three hosts lost, the first `admin override` never returned.
- **Cause:** every change ended by waiting until each group had a leader, and the others were still to be overridden.
- **Found by:** the test of the override on real processes.
- **Fix:** a change waits only for the group that it is about.
## An old disk split a group in two

- **Symptom:** two leaders in one term, a forked chain, lost and half-applied bundles.
- **Cause:** after an override, the survivor was grown to three again, and later restarted on a copy of its disk from when it had been alone. By that disk it had nobody to ask, so it took itself for the whole group.
- **Found by:** the simulator, seeds 963 and 1435.
- **Fix:** a replica whose log says that it is alone also waits for every member in the network's description.

## A leader on a lossy link kept the lead for too long

- **Symptom:** singles took up to 2.6 s while the leader's messages, and no other replica's, were lost and reordered.
- **Cause:** loss was measured over 20 pings, which took 2 s, and an overtaken ping did not count. The hand-over then waited out the least time for a lead, and for the successor to catch up over the same bad link.
- **Found by:** the simulator's 2 s check, seeds 46, 2700 and 2916.
- **Fix:** an overtaken ping counts as lost; after a loss pings come every 20 ms; and a leader that is outdone while it loses pings tells its successor to campaign at once.

## The live page showed a new block without its contents

- **Symptom:** a block opened within 200 ms of its seal showed no counts, and never did.
- **Cause:** the view took the block's summary from the lanes, which had not yet fetched it.
- **Found by:** the page's test in Chromium, which clicks faster than a person.
- **Fix:** the view asks for the summary itself.

## An unfunded flood pushed honest clients past 2 s

- **Symptom:** 118 of 14,000 honest transactions took over 2 s during a flood.
- **Cause:** a gateway learns that bundles are unfunded only at the next cut, and until then passed on all of them.
- **Found by:** the flood benchmark.
- **Fix:** a leader gets only 2,048 bundles at a time from senders with no standing. See `edge.md`.
- **Fix:** an overtaken ping counts as lost; after a loss pings come every 20 ms; and followers that agree that only the leader loses pings take it for dead. A hurried hand-over was tried first, and still failed 3 of 400 seeds that had bad links alone: it too must cross the bad link, and a successor with a short log loses.


## One ledger's bad answer could stop the builder

- **Symptom:** a panic, "a cell holds what its rules wrote", on a mutated answer to a read.
- **Cause:** execution took an undecodable cell for a broken invariant, but builders and gateways have their cells from a ledger.
- **Found by:** fuzzing the messages between roles.
- **Fix:** such a step *depends*, so its bundle waits and nothing is wrongly failed.

## A manifest could ask for all of a machine's memory

- **Symptom:** a replica that started on a manifest with a good checksum and an absurd stream length was killed for its memory.
- **Cause:** the read-back after a load, and a fetch, each listed every range that the manifest named.
- **Found by:** fuzzing the manifest.
- **Fix:** the read-back walks the ranges without listing them, and a fetch of more than 2^24 ranges stops the node with a message.

## Messages that no replica would send reached panics in `raft`

- **Symptom:** four panics: a slice out of bounds, a commit out of range, a membership with no voter, and a term that overflowed.
- **Cause:** `raft` takes term 0 to match any index that its log lacks; memberships in entries, and terms in pongs, were not checked.
- **Found by:** fuzzing the messages of a live group, the rarest about once in ten million inputs. The membership also came from the log and the manifest.
- **Fix:** such messages are dropped, and a membership with no voter does not decode.

## Two overflows on unchecked numbers

- **Symptom:** panics on a notice with the highest possible count, and on a network file with a huge `slotMs` or `delayMs`.
- **Cause:** plain arithmetic on numbers from outside.
- **Found by:** fuzzing the messages between roles, and the network file.
- **Fix:** the count saturates, and the network file's check names the key.

## A ledger acknowledged more singles than its block holds

- **Symptom:** on a healthy ledger with small blocks, a single waited two slots: 2.4 s.
- **Cause:** the count of singles for the next block was reset when a cut was applied, which forgot those taken in while the cut was on its way through the log.
- **Found by:** the simulator's 2 s check, seed 1001264.
- **Fix:** they count towards the block after.

## Two leaders in a row died, and a single took 2.05 s

- **Symptom:** in a group of five with a delay of 20 ms, the second election took 530 ms.
- **Cause:** the first voter in line waited out the turn of the first leader, which was still rejoining.
- **Found by:** the simulator's 2 s check, seed 3384.
- **Fix:** voters that are rejoining get no turn, which saves 70 ms there. **This narrows the case and does not close it**: by reasoning, a slot's wait and two elections can still come to 2.2 s at that delay.

## One slow ledger could starve the bundles of another

- **Symptom:** by reasoning, not seen in a run: a healthy ledger gets no bundles for as long as another answers its reads late.
- **Cause:** one miss can bring a ledger's cap down to 1,024 parts, and only a vote raised it. If the first 1,024 in line also touch the slow ledger, none is linked, so there is no vote.
- **Found by:** reading: the simulator's lines are shorter than the smallest cap. `crates/roles/builder/tests/builder/starvation.rs` now reaches it, and fails without the fix.
- **Fix:** a ledger that answers its read and is offered nothing has its cap raised too.

## A ledger's bundles could be refused long after its backlog had gone

- **Symptom:** by reasoning, not seen in a run: new bundles for a ledger are refused as overload while it is idle.
- **Cause:** the count of what it had left over was kept through any slot with an empty draft, which is every slot if all that is pending waits for a ledger that is down.
- **Found by:** reading. `starvation.rs` now reaches it, and fails without the fix.
- **Fix:** only a slot that is passed over keeps the count.

## Held bundles could fill the draft, and a full share of staged bundles could not be renewed

- **Symptom:** by reasoning, not seen in a run: bundles that could land wait behind ones that cannot, until those expire.
- **Cause:** only a decided link widened the draft, and a draft of held bundles makes none. A ledger refused all staging from a group whose share was full, renewals too.
- **Found by:** reading. `starvation.rs` and `crates/roles/ledger/tests/ledger/staging.rs` now reach them, and each fails without its fix.
- **Fix:** a slot with no link widens the draft too, and what is already staged may always be renewed.

## The check called a true failure dishonest

- **Symptom:** a single of several transfers failed at its second, with 103 in hand for 80 and 85, and the check said that this was never true.
- **Cause:** the check, not the ledger. It tries the states at which a key that the steps *need* changes. In the ones that it tried, the first transfer's payee was at the ceiling, so the first step overflowed and left enough for the second. The state in which the single really ran was never tried.
- **Found by:** the simulator, seed 7009732, the one failure in a run of 10,000. The balance was confirmed both in the ledger and in the check's own replay.
- **Fix:** for a part of several steps, the check follows every key that they touch. It still accepts only states of the replay within the window.

## Certificates cost the cube of the number of ledgers

- **Symptom:** at 100 ledgers and 250,000 tx/s, builder leaders were 74% busy on 8,000 bundles/s, and bundles missed slots.
- **Cause:** a vote's shares were hashed again for each peer, and pulses during the voting drew a needless instalment for four links in five.
- **Found by:** the growth run on 24 machines.
- **Fix:** one tree for each vote, and no instalment before the grace has passed.

## A busy ledger was left out of links

- **Symptom:** with 58,000 singles a slot on one ledger, some of its bundles waited a second slot in 8 seconds of 20.
- **Cause:** the deadline for reads grew with the link's bundles, but not with the singles that a ledger must cut first.
- **Found by:** the growth run on 24 machines.
- **Fix:** it grows with both.

## `report` could not fetch a large block

- **Symptom:** "no leader could be reached in time" for a block of the hub at 350,000 tx/s.
- **Cause:** by reasoning, the client asked one more gateway every 500 ms, and each made the leader send the block again.
- **Found by:** the search for the ceiling on real machines.
- **Fix:** it waits 5 s, and fetches two blocks at once. The same rate's chains were then fetched.

## Writing a genesis held up every log on the disk

- **Symptom:** `builder-crash.toml` missed three bounds in one run of three, with fsyncs of over a second on ledgers that no fault touched. `slow-ledger.toml` missed one by 35 ms.
- **Cause:** each miss came about ten seconds after another network was started on the same disk. A store synced only at a checkpoint, so its 36 replicas each wrote a whole genesis and then synced it, 4 GB in all. Adding a ledger does the same to its hosts, on a smaller scale.
- **Found by:** running scenarios side by side. A probe that syncs 4 KB every 5 ms saw a longest fsync of 130 and 201 ms in two starts of `tidewell.toml`, on a quieter machine. It did not reproduce the stalls of a second.
- **Fix:** a stream is synced after every 2 MiB. The probe then saw 21 and 41 ms, in runs that alternated with those. A fetched checkpoint is synced after every 4 MiB, for the same reason; that was not measured.

## Finishing an interrupted `add-builder-group` lost bundles

- **Symptom:** a bundle that had been acknowledged ended as `unknown`.
- **Cause:** the command fixed the new group's first expiry before any node had heard of it. Killed, it left the old group saving bundles past that expiry. `finish` then published it unchanged, which gave them a new home.
- **Found by:** killing the command on real processes, and running `finish` after the notice (`crates/app/cli/tests/operations/interruptions.rs`).
- **Fix:** the group is [announced, and then confirmed](../changing-a-running-network.md#a-new-builder-group). `status` also reports a group that is still being added, which it had not.

## A degraded leader and a failover took a single past 2 s

- **Symptom:** in 4 of 10,000 seeds, with replicas 20 ms apart, a single on a healthy ledger was told its outcome after 2.0 to over 2.2 s.
- **Cause:** no one thing. Elections took turns, a hand-over crossed the slow link twice, a new leader cut just before singles were sent again, and only the leader told outcomes.
- **Found by:** the simulator, seeds 8000407, 8000429, 8004460 and 8004930. Seed 5002341 was not traced.
- **Fix:** [`failover.md`](../failover.md). `failing_leaders_leave_slack_under_two_seconds_at_20_ms_each_way` bounds the tail.

## Two voters split their votes again and again

- **Symptom:** two replicas of three, connected and in good standing, 20 ms apart, had no leader for up to 22 s after a cut between them healed.
- **Cause:** voters take turns by number, and pass over the last leader as dead. If it was alive, it and the next voter both had the
  first turn. With equal logs they campaigned in step, each voting for itself, until chance moved them a whole delay apart.
  In a group of two a refusal also ends a campaign at once, so that it was not counted as one, and patience never grew.
- **Found by:** the replica's storm, once it had groups of two and distant replicas: 4 seeds of 3,900.
- **Fix:** the last leader is passed over only until a voter has asked for votes, and every lost campaign is counted. Over 60 such cuts the wait fell from a mean of 4,958 ms
  and a worst of 22,263 ms to 384 ms and 684 ms.

## A gateway believed any group about any outcome

- **Symptom:** a builder's replica could make a gateway tell its clients that a single had been applied.
- **Cause:** notices, and answers to polls, were not checked against the home of each id.
- **Found by:** review, and then a test of the gateway.
- **Fix:** a caller drops the outcomes of which the sender's group is not the home.

## A new builder leader whose time was behind kept a link open for ten seconds

- **Symptom:** with the builder's time 9 s behind the ledgers', a change of leader and one ledger down, a bundle on healthy ledgers waited 9,945 ms.
- **Cause:** the new leader fixed the open link's deadline by its own time, before it had heard the ledgers'. The link seemed to lie ahead.
- **Found by:** review, and then a test of the builder.
- **Fix:** no link is waited on for longer than `close_ms` from its offer.

## One sender could close a ledger to everyone's bundles for ten minutes

- **Symptom:** after 5,000 bundles that each gave one cell another value, the builder refused every bundle for that ledger as overload.
- **Cause:** one of them lands in a slot and the rest are held, and held bundles counted as a standing backlog, of which 4,096 are too many.
- **Found by:** review, and then a test of the builder.
- **Fix:** they count only towards the bound of 48,000. A sender who has that many taken can still do it: there is no bound for each sender.

## A read that was sent twice cost a ledger's bundles their slot

- **Symptom:** a bundle took 2.06 s though its ledger had a leader again 4 ms into the slot.
- **Cause:** a ledger kept one read for its next cut, and answered the one that it displaced with *missed*. Both were attempts at one call, which the first answer ends.
- **Found by:** tracing the longest waits of probes in the simulator, seed 20383 with `--faults clock-jump,kill --delay-ms 5`.
- **Fix:** up to four reads of a group wait for the cut.

## A builder whose time was put right stalled for 16 s

- **Symptom:** a builder group opened no link from 17 s until 33 s, with every machine well.
- **Cause:** new with following the ledgers' time. How far each was ahead was kept against the group's own time, and believed to fall only slowly. The group's time then stepped forward.
- **Found by:** the simulator's check of bundles' waits, seed 20143 with `--faults clock-jump,kill --delay-ms 5`.
- **Fix:** the ledgers' times are kept against the uptime.

## Leaders that were slow, but not slow enough to be replaced, stopped all bundles

- **Symptom:** no bundle landed for as long as every leader's messages took 81 ms longer.
- **Cause:** reads came back 40 ms after the builder had given up on them, though the ledgers would have waited another 200 ms for an offer.
- **Found by:** the same check, then set to 2 s: seed 20374 with `--faults bad-link --delay-ms 20`.
- **Fix:** the builder waits longer for a ledger, for as long as that gets it linked.

## An overloaded builder linked only every second slot

- **Symptom:** at twice the capacity bundles waited up to 12 s, though no link took much more than a slot.
- **Cause:** drafting waited for the last link's decision, and a draft that was not whole 200 ms into its slot was not used.
- **Found by:** logging each slot of an overloaded builder.
- **Fix:** drafting starts beside a late link, and a partial draft goes as it is.

## Probation held acknowledged singles past their promise

- **Symptom:** in an overload singles took up to 3.7 s, and hardly any were refused.
- **Cause:** a sudden crowd waited up to 2 s in the gateway, where no leader's admission could see it.
- **Found by:** timing each queue under `overload.toml`.
- **Fix:** the gateway times the whole way to the acknowledgement, and refuses what would wait too long.

## A node that was started just after a kill gave up

- **Symptom:** `up`, run again right after it was killed, stopped with "another process is using this data directory".
- **Cause:** a dying process leaves the process list's command lines before it lets go of its locks.
- **Found by:** `up_takes_its_nodes_down_with_it_and_carries_on_next_time`, once, on a busy machine.
- **Fix:** a node waits up to 3 s for the lock.

## A ledger whose log was ahead of its clocks did not say that its time was off

- **Symptom:** a bundle waited 5.8 s for a ledger that looked healthy, and made its blocks 700 ms early.
- **Cause:** the ledger's time had run a second ahead, and then all its replicas restarted on right clocks. Its time cannot go back, so for 20 s it was off, which rule 8 allows.
  But its health compared only the clocks, and said nothing. The simulator reads the same figure to know which ledgers are off.
- **Found by:** the simulator, seed 50009313, the one failure of 80,000.
- **Fix:** the figure includes how far the log is ahead. The bundle waits as long as before, and is now excused by rule 8; the check itself is unchanged.

## One stall left a builder's quota small, and could close it to all bundles

- **Symptom:** after one stall of 800 ms between a small link's offers and votes, an idle builder took 4,096 of 20,000 bundles a minute later. With 4,096 held
  bundles in line it refused every bundle, for any ledger, in each of 30 slots.
- **Cause:** only a decided link raised the quota, and a full line that could not land made none.
- **Found by:** review, and then tests of the builder.
- **Fix:** a slot that is read in time and has nothing to link raises it too.

## A ledger whose time was ahead stopped the bundles of all the others

- **Symptom:** with one ledger 600 ms ahead, its bundles were taken until 140,000 were pending. Bundles on healthy ledgers then did not land, and were refused.
- **Cause:** it answers each read with *missed* at once. Only a read with no answer shrank a ledger's share, or counted towards its backlog.
- **Found by:** review, and then a test of the builder.
- **Fix:** a missed read counts as a late one does.
