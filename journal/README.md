# The journal

How the system came to be as it is. [`docs/`](../docs) says what is true now, and [`open.md`](open.md) what is still wrong.
Where an entry names a branch, that held an attempt which was not merged. Its code and its tests are not in this tree.

## Bugs

Each says who or what found the bug, how it showed, its cause, the fix, the test, what the fix cost and what is left.
The numbered ones come from separate reviews of each part of `bc5612f`, and from an independent check of its promises on real processes.

- 1: [Checks that passed by a lucky seed](bugs/01-lucky-seeds.md)
- 2: [A test failed whenever the machine was quiet](bugs/02-a-histogram-that-came-late.md)
- 3: [The driver called a bundle refused that then landed](bugs/03-driver-gave-up-too-soon.md)
- 4: [A failed fsync left data that a restarted replica took for durable](bugs/04-failed-fsync.md)
- 5: [A group that started on two old disks answered before any witness was heard](bugs/05-old-disks.md)
- 6: [One machine that was restored to just after an override served alone](bugs/06-restored-machine.md)
- 7: [A new builder group became the home of bundles that an old one had saved](bugs/07-second-home.md)
- 8: [After an override of a builder group, a payment landed without its ticket](bugs/08-builder-override.md)
- 9: [A leader that was reached through its followers had no witnesses](bugs/09-marks-not-relayed.md)
- 10: [One replica founded again and one empty lost data in silence](bugs/10-founded-again.md)
- 11: [One damaged entry made an override drop every entry since the checkpoint](bugs/11-damaged-entry-and-override.md)
- 12: [An override discarded entries that a loading replica held](bugs/12-override-while-loading.md)
- 13: [The true disks of a group with two histories were marked as diverged](bugs/13-true-disk-diverged.md)
- 14: [`replace-host` deleted the disk that a stopped group was waiting for](bugs/14-replace-host-deleted-a-disk.md)
- 15: [`superbuilder send` said that sending again is safe, and running it again paid twice](bugs/15-repeating-a-command.md)
- 16: [The clients said "nothing was changed" of bundles that their own retry had saved](bugs/16-a-retry-forgotten.md)
- 17: ["Never saved" was said of bundles that then landed](bugs/17-not-yet-and-never.md)
- 18: [Commands said "Done." with their work undone](bugs/18-done-with-work-undone.md)
- 19: [A replica's number was given to two machines](bugs/19-one-number-two-machines.md)
- 20: [A single failed as `held` though it succeeds whichever way the open parts go](bugs/20-false-held.md)
- 21: [One group's wrong clocks gave wrong answers about expiry](bugs/21-wrong-clocks-and-expiry.md)
- 22: [A replacement revoked a voter before its group had removed it](bugs/22-revoked-before-removed.md)
- 23: [A new replica that answered once and died made any restart stop its group](bugs/23-new-replica-that-died.md)
- 24: [A damaged checkpoint under the longest log stopped a group](bugs/24-damaged-checkpoint.md)
- 25: [A replica that missed a replacement stayed out](bugs/25-missed-replacement.md)
- 26: [The operator could be locked out](bugs/26-operator-locked-out.md)
- 27: [One id that a leader could not tell kept other subscribers from hearing](bugs/27-one-id-held-up-all.md)
- 28: [One faulty builder replica could stop a ledger](bugs/28-a-costly-builder.md)
- 29: [Networks in which bundles only ever expired](bugs/29-bundles-that-only-expired.md)
- 29: [One wrong clock of two stopped a ledger's bundles](bugs/29-two-voters.md)
- 30: [Every unnamed network was named `local`](bugs/30-networks-named-local.md)
- 31: [A stranger could take a gateway's memory](bugs/31-a-gateways-memory.md)
- 32: [A stranger could fill a node's log](bugs/32-a-gateways-log.md)
- 33: [A stolen host could veto its own revocation, and end all changes to the network](bugs/33-a-thiefs-revision.md)
- 34: [A few addresses took every connection, and all room for waits](bugs/34-connections-and-waits.md)
- 35: [An empty key filled the backlogs of ledgers that were down](bugs/35-backlogs-of-down-ledgers.md)
- 36: [Singles and bundles were refused after a builder outage](bugs/36-refused-after-an-outage.md)
- 37: [Acknowledged singles took over 2 s under overload](bugs/37-late-singles-under-overload.md)
- 38: [One slow ledger stalled bundles that do not touch it](bugs/38-a-slow-ledger.md)
- 39: [Singles were late when a link flapped, lost much or turned slow](bugs/39-failure-detectors.md)
- 40: [Steps of the clocks made blocks come too fast, or twice in a slot](bugs/40-blocks-and-clock-steps.md)
- 41: [What had expired stayed pending, and clocks that were ahead closed future expiries](bugs/41-expired-stays-pending.md)
- 42: [Subscribers waited in silence, and clients stopped at a stale gateway](bugs/42-silent-and-stale-gateways.md)
- 43: [A block that was long in doubt was pruned as soon as it could be read](bugs/43-pruned-at-once.md)
- 43: [One ledger that was cut off stopped all pruning of links](bugs/43-pruning-of-links.md)
- 44: ["Stock tools sign them" was true only of viem](bugs/44-stock-tools.md)
- 45: [Heavy bundles seemed to crowd out an ordinary one](bugs/45-heavy-crowded-out-ordinary.md)
- 45: [Small faults of the operator's tools](bugs/45-operators-small-ones.md)
- 45: [Small faults of the API](bugs/45-small-faults-of-the-api.md)
- 46: [The simulator excused too much](bugs/46-the-simulator-was-kind.md)
- 47: [Figures and statements in the documents were false](bugs/47-false-statements.md)
- new: [A group with two histories told its operator to give up the one that it had been serving](bugs/advice-chose-a-history.md)
- new: [An overridden ledger lost its parts of bundles](bugs/a-ledgers-lost-parts.md)
- new: [An overridden ledger never served again if an old link was damaged for good](bugs/a-damaged-link.md)
- new: [Nor did it if it had the damaged link open](bugs/a-damaged-link-that-is-open.md)
- new: [The inquiry after an override never ended if a link in question was in a ledger's first block](bugs/a-link-in-the-first-block.md)
- new: [An override of a builder group that had two histories split bundles](bugs/override-of-two-histories.md)
- new: [A group waited for the damaged entry of a replica that it had forgotten](bugs/a-forgotten-replicas-damaged-entry.md)
- new: [A builder group on snapshots of running machines split its open link](bugs/snapshots.md)
- new: [Leaps of a clock kept a ledger on old disks from being stopped](bugs/leaps-hid-old-disks.md)
- new: [A leader that had diverged told wrong outcomes, votes and certificates](bugs/a-leader-that-diverges.md)
- new: [A landed bundle was told as failed, because its ledgers had pruned it](bugs/a-failure-from-what-was-pruned.md)
- new: [After an override, a builder group believes its own false commit](bugs/a-false-commit-outlives-an-override.md)
- new: [Seven tests that failed on a starved machine](runs/seven-failures-under-load.md)
- new: [Five seeds that failed: three errors of the simulator, and two cases of a known issue](runs/five-seeds.md)
- new: [The last fresh seeds: four that failed, all after an override of a ledger](runs/last-seeds.md)
- new: [After an override, the receipt of a bundle that had landed was "not found"](bugs/receipt-denied-after-an-override.md)
- new: [After a restart of a builder group, an instalment took back an earlier one](bugs/an-instalment-after-a-restart.md)
- new: [After a step back of the clocks, what was saved before it got wrong answers](bugs/steps-back-and-what-was-saved.md)
- new: [`grow` stalled after an override of a builder group](bugs/grow-stalls-after-an-override.md)
- new: [Small corrections of the clocks kept a ledger 50 years ahead](bugs/small-corrections-kept-a-large-error.md)
- new: [A leader is too slow to vote, and not slow enough to hand over](bugs/a-leader-that-is-not-slow-enough.md)
- new: [A bundle was judged by one time and logged at another, and three more seeds](bugs/judged-by-one-time-logged-at-another.md)
- new: [A single that expired only by its ledger's witnesses stayed pending](bugs/a-single-between-two-times.md)
- new: [A ledger on old disks answered a gateway that had seen more](bugs/a-gateway-showed-only-its-oldest-mark.md)
- new: [`sb_simulate` judged expiry by the gateway's clock](bugs/simulate-by-the-gateways-clock.md)
- new: [Subscriptions stayed silent while no leader was heard](bugs/silent-subscriptions.md)
- new: [`superbuilder send` named no id](bugs/send-named-no-id.md)
- new: [An id in doubt was said to have an unknown home](bugs/a-doubt-called-an-unknown-home.md)
- new: [A faulty builder group crowded the others out of a limited block](bugs/a-faulty-builder-group-and-the-others.md)
- new: [A builder group pruned an outcome that an outage had held back](bugs/a-late-outcome-was-pruned.md)
- new: [With two builder groups, a bundle that wrote what others kept reading only expired](bugs/a-writer-out-of-step.md)
- new: [Near their caps, two ledgers kept vetoing each other's choice](bugs/the-last-room-and-two-orders.md)
- new: [A backlog for a narrow ledger took the room of another](bugs/a-backlog-for-a-narrow-ledger.md)
- new: [A bundle that was only ever refused read as overridden](bugs/refused-and-then-overridden.md)
- new: [A failover set off a storm of marks, which caused more failovers](bugs/a-storm-of-marks.md)
- new: [One garbled call shut a builder group out of a ledger for good](bugs/an-unsigned-epoch.md)
- new: [Killed commands left ports and keys to the wrong owner](bugs/what-killed-commands-left.md)
- new: [Any change undid the addresses and ports that a host had edited](bugs/edited-ports-undone.md)
- new: [After a network was put back, `finish` revoked the voters of a serving group](bugs/finish-after-a-network-was-put-back.md)
- new: [A restart upgraded nothing if the program was installed as a symbolic link](bugs/an-upgrade-by-a-symbolic-link.md)
- new: [A repeated override threw away a newer log that had come back](bugs/a-repeated-override.md)
- new: [Commands wrote a node's config anew, without its policy](bugs/a-config-written-anew.md)
- new: [The parking example's policy was skipped on a parking ledger with another name](bugs/a-policy-chosen-by-name.md)
- new: [A power cut could have lost a new key's name](bugs/keys-in-unsynced-folders.md)
- new: [A subscriber to blocks was not told that an override had forked the chain](bugs/a-subscriber-and-a-fork.md)
- new: [Subscriptions to blocks in doubt held up those to a healthy ledger](bugs/doubts-held-up-other-blocks.md)
- new: [Subscriptions to a ledger with no leader held up a healthy ledger's blocks](bugs/a-leaderless-ledger-held-up-other-blocks.md)
- new: [A gateway that had told "applied" told "expired", by a poll or a notice](bugs/polls-showed-no-mark.md)
- new: [A ledger that was behind saved singles that had been expired for over a second](bugs/a-second-that-was-two.md)
- new: [A subscriber heard nothing while its gateway's questions to a leader were lost](bugs/a-round-that-never-ends.md)
- new: [A lying builder group can split a bundle, and no protocol with these promises prevents it](bugs/a-builder-that-decides-twice.md)

## Archives, recovery and backups

These replace the old recovery, of which many entries above tell.

- [Archives](archives.md), and [archives as nodes, with an override that revokes last](archives-as-nodes.md)
- [Shipping a log, and recovering a group from it](recovery.md)
- [Singles that are told before the archives have them](unprotected-singles.md)
- [Every offer waits for the archives](offers-always-wait.md)
- [Marks that pin the log](fingerprints.md)
- [Backups that never split a bundle](backups.md)
- [Deleting the old recovery](deleting-the-old-recovery.md)
- [Format 9, and opening format 8](format-9.md)
- [A checksum on each value that a builder reads](checksums-on-values.md)
- [Faults that give no error, and input that people type](health-and-typed-input.md)
- [What archives cost](what-archives-cost.md)
- The checks: [stories](runs/retold-stories.md), [seeds](seeds-with-archives.md), [a second reading of what changed](runs/changed-checks-with-archives.md), and [an independent check on real processes](runs/independent-check-of-archives.md)
- [History that an archive cannot forge](false-history.md)
- [A mark that is shown late](late-marks.md)
- [The list of lost singles, and what they read as](lists-and-statuses.md)
- [Opening a ledger of format 8 that owes a part](owed-parts.md)

## Designs, measurements and reviews

Each is true of the code at the time that it was written.

- [A hostile look, and what came of it](runs/a-hostile-look.md)
- [A ledger's lies](runs/a-ledgers-lies.md)
- [A stranger's attacks](runs/a-strangers-attacks.md)
- [An operator's mistakes](runs/an-operators-mistakes.md)
- [Attacks as a benchmark](attacks.md)
- [Bugs that tests and simulations found](bugs/bugs-found.md)
- [Beats: one wait instead of three](beats.md)
- [Builder failover](builder-failover.md)
- [A bundle's wait while machines fail](bundles-through-faults.md)
- [Chains within a link](chains.md)
- [Changing a running network](changing-a-running-network.md)
- [The commit rule: log the votes, and let applying them decide](commit-rule.md)
- [The network's configuration is in each group's log](configuration-in-the-log.md)
- [Where the CPU went, and checking signatures eight at a time](cpu.md)
- [A gateway that is cut off lets go](cut-off-gateway.md)
- [A leader and a gateway that are cut off together](bugs/cut-off-together.md)
- [Bundles stay decoded](decoded-bodies.md)
- [A builder group may disown its decisions, once](disowned-decisions.md)
- [Hints, and checking signatures in batches](hints.md)
- [Comparing replicas' states](divergence.md)
- [The edge: floods, and what one client may hold](edge.md)
- [The 21 exceptions to the promises](exceptions.md)
- [An EVM ledger's blocks: hashed beside the slot, and never denying a part](evm-blocks.md)
- [Ethereum's JSON-RPC](evm-json-rpc.md)
- [Holding a contract's part: claims, and running it again when it is settled](evm-guards.md)
- [How fast a leader is replaced](failover.md)
- [Fetching a large state and a long history](fetching.md)
- [Fuzzing the decoders](fuzzing.md)
- [A group never goes back in silence](going-back.md)
- [A group's time](group-time.md)
- [The hot ledger's thread](the-hot-ledgers-thread.md)
- [A bundle fails as `held` only if it really is](held-for-real.md)
- [Inclusion or execution: what a bundle is promised](inclusion-or-execution.md)
- [An independent check of EVM ledgers](runs/independent-check-of-evm-ledgers.md)
- [An independent check of the fixes](runs/independent-check-of-the-fixes.md)
- [An independent check of the new slot](runs/independent-check-of-the-slot.md)
- [An independent check of the promises](runs/independent-check.md)
- [Instruments for the next bottleneck](instruments.md)
- [Kind checks that were made strict](kind-checks-made-strict.md)
- [Linking: what ties the ledgers' blocks together](linking.md)
- [The live page, when a ledger's slots go back](live-page-and-slots-that-go-back.md)
- [The live page, and the SDK's transport](live-page.md)
- [The load driver](load-driver.md)
- [A lying group in the simulator](lying-group.md)
- [A medley of faults and changes](medley.md)
- [A model check on the real state machines](model-check.md)
- [Groups share no numbers](no-shared-numbers.md)
- [Other groups are input](other-groups-are-input.md)
- [Overload](overload.md)
- [Checking the slot of batches](proving-the-new-slot.md)
- [Five rules for overload](five-rules.md)
- [The Raft library, and the log under it](raft-library.md)
- [The public port, rebuilt for real clients](the-public-port.md)
- [On real machines](runs/real-machines.md)
- [Checking a client record against the promises](record-check.md)
- [Rejoining on a disk that cannot be trusted](rejoining.md)
- [A leader that its callers cannot use](complaints.md)
- [Name servers, addresses and peers that stay out of reach](name-servers.md)
- [A leader that is cut off from its callers](relaying.md)
- [An independent review of the checks that changed](runs/review-of-changed-checks.md)
- [A review of the fixes together](runs/review-of-the-fixes-together.md)
- [One read for all subscribers](shared-reads.md)
- [Sharing waits and reads](sharing.md)
- [The simulator](simulator.md)
- [Singles are final at the cut, not at the seal](singles-final-at-the-cut.md)
- [Small steps of the clocks add up](small-steps.md)
- [Sending bundles ahead, and linking only what has arrived](staging.md)
- [Tests that failed on a starved machine](runs/starved-machines.md)
- [An owner and a limit for the state](state-limits.md)
- [Storage: state in memory, on streams that every replica shares](storage.md)
- [Stories in place of seeds, and stalls within a turn](stories-and-stalls.md)
- [The driver: phones, proxies, reads, and what it costs](the-driver.md)
- [The builder's slot: batches, a fixed close, and telling first](the-new-slot.md)
- [The ledger's slot: batches that are held as they come](the-ledgers-slot.md)
- [One trait between a ledger's chain and its execution](the-engine-seam.md)
- [Linking bundles on a ledger's verdicts](verdicts.md)
- [The slot under load: a collapse, and what replaced it](the-slot-under-load.md)
- [Seven checks that excused too much](tighter-checks.md)
- [The transport: epoll on the core thread](transport.md)
- [The vector code is opt-in](vector-code-opt-in.md)
- [The way back from wrong clocks](way-back.md)
- [Weight](weight.md)
- [The fuzzer of EVM ledgers](evm-fuzzer.md)
- [Bytes on disk](bytes-on-disk.md)
- [The on-sale, slot by slot](the-on-sale.md)
- [Figures from before links grew by batches](runs/figures-before-batches.md)
- [What an organizer can do](the-shop.md)
- [What the fixes cost in time](runs/what-the-fixes-cost.md)
- [EVM ledgers: a step's data, and the genesis](evm-steps-and-genesis.md)
- [EVM ledgers under load: the audit, the driver and the first figures](runs/evm-under-load.md)
- [Opening balances, and an SDK with the API's types](balances-and-the-sdk.md)
- [The indexer](the-indexer.md)
- [History that was not lost, and history that never came](bugs/history-that-never-came.md)
