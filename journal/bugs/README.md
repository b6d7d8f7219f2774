# Bugs

Each entry says what found the bug, how it showed, its cause, the fix, the test, what the fix cost and what is left. [`open.md`](../open.md) lists what is still wrong.

## From one review of every part

These come from separate reviews of each part of `bc5612f`, and from an independent check of its promises on real processes. Their numbers are not those of the known issues.

- 1: [Checks that passed by a lucky seed](01-lucky-seeds.md)
- 2: [A test failed whenever the machine was quiet](02-a-histogram-that-came-late.md)
- 3: [The driver called a bundle refused that then landed](03-driver-gave-up-too-soon.md)
- 4: [A failed fsync left data that a restarted replica took for durable](04-failed-fsync.md)
- 5: [A group that started on two old disks answered before any witness was heard](05-old-disks.md)
- 6: [One machine that was restored to just after an override served alone](06-restored-machine.md)
- 7: [A new builder group became the home of bundles that an old one had saved](07-second-home.md)
- 8: [After an override of a builder group, a payment landed without its ticket](08-builder-override.md)
- 9: [A leader that was reached through its followers had no witnesses](09-marks-not-relayed.md)
- 10: [One replica founded again and one empty lost data in silence](10-founded-again.md)
- 11: [One damaged entry made an override drop every entry since the checkpoint](11-damaged-entry-and-override.md)
- 12: [An override discarded entries that a loading replica held](12-override-while-loading.md)
- 13: [The true disks of a group with two histories were marked as diverged](13-true-disk-diverged.md)
- 14: [`replace-host` deleted the disk that a stopped group was waiting for](14-replace-host-deleted-a-disk.md)
- 15: [`superbuilder send` said that sending again is safe, and running it again paid twice](15-repeating-a-command.md)
- 16: [The clients said "nothing was changed" of bundles that their own retry had saved](16-a-retry-forgotten.md)
- 17: ["Never saved" was said of bundles that then landed](17-not-yet-and-never.md)
- 18: [Commands said "Done." with their work undone](18-done-with-work-undone.md)
- 19: [A replica's number was given to two machines](19-one-number-two-machines.md)
- 20: [A single failed as `held` though it succeeds whichever way the open parts go](20-false-held.md)
- 21: [One group's wrong clocks gave wrong answers about expiry](21-wrong-clocks-and-expiry.md)
- 22: [A replacement revoked a voter before its group had removed it](22-revoked-before-removed.md)
- 23: [A new replica that answered once and died made any restart stop its group](23-new-replica-that-died.md)
- 24: [A damaged checkpoint under the longest log stopped a group](24-damaged-checkpoint.md)
- 25: [A replica that missed a replacement stayed out](25-missed-replacement.md)
- 26: [The operator could be locked out](26-operator-locked-out.md)
- 27: [One id that a leader could not tell kept other subscribers from hearing](27-one-id-held-up-all.md)
- 28: [One faulty builder replica could stop a ledger](28-a-costly-builder.md)
- 29: [Networks in which bundles only ever expired](29-bundles-that-only-expired.md)
- 29: [One wrong clock of two stopped a ledger's bundles](29-two-voters.md)
- 30: [Every unnamed network was named `local`](30-networks-named-local.md)
- 31: [A stranger could take a gateway's memory](31-a-gateways-memory.md)
- 32: [A stranger could fill a node's log](32-a-gateways-log.md)
- 33: [A stolen host could veto its own revocation, and end all changes to the network](33-a-thiefs-revision.md)
- 34: [A few addresses took every connection, and all room for waits](34-connections-and-waits.md)
- 35: [An empty key filled the backlogs of ledgers that were down](35-backlogs-of-down-ledgers.md)
- 36: [Singles and bundles were refused after a builder outage](36-refused-after-an-outage.md)
- 37: [Acknowledged singles took over 2 s under overload](37-late-singles-under-overload.md)
- 38: [One slow ledger stalled bundles that do not touch it](38-a-slow-ledger.md)
- 39: [Singles were late when a link flapped, lost much or turned slow](39-failure-detectors.md)
- 40: [Steps of the clocks made blocks come too fast, or twice in a slot](40-blocks-and-clock-steps.md)
- 41: [What had expired stayed pending, and clocks that were ahead closed future expiries](41-expired-stays-pending.md)
- [Wrong answers about expiry where some clocks were right](expiry-where-clocks-disagree.md)
- 42: [Subscribers waited in silence, and clients stopped at a stale gateway](42-silent-and-stale-gateways.md)
- 43: [A block that was long in doubt was pruned as soon as it could be read](43-pruned-at-once.md)
- 43: [One ledger that was cut off stopped all pruning of links](43-pruning-of-links.md)
- 44: ["Stock tools sign them" was true only of viem](44-stock-tools.md)
- 45: [Heavy bundles seemed to crowd out an ordinary one](45-heavy-crowded-out-ordinary.md)
- 45: [Small faults of the operator's tools](45-operators-small-ones.md)
- 45: [Small faults of the API](45-small-faults-of-the-api.md)
- 46: [The simulator excused too much](46-the-simulator-was-kind.md)
- 47: [Figures and statements in the documents were false](47-false-statements.md)

## Found at other times

- [A backlog for a narrow ledger took the room of another](a-backlog-for-a-narrow-ledger.md)
- [A lying builder group can split a bundle, and no protocol with these promises prevents it](a-builder-that-decides-twice.md)
- [Commands wrote a node's config anew, without its policy](a-config-written-anew.md)
- [An overridden ledger never served again if it had a damaged link open](a-damaged-link-that-is-open.md)
- [An overridden ledger never served again if an old link was damaged for good](a-damaged-link.md)
- [An id in doubt was said to have an unknown home](a-doubt-called-an-unknown-home.md)
- [A landed bundle was told as failed, because its ledgers had pruned it](a-failure-from-what-was-pruned.md)
- [After an override, a builder group believes its own false commit](a-false-commit-outlives-an-override.md)
- [One follower's faulty memory spread through its checkpoint](a-bad-checkpoint-spread.md)
- [One replica's faulty memory gave wrong reads, failed good bundles and passed bad signatures](06-one-replicas-word.md)
- [A stale gateway repeated an old builder group's lie](32-a-stale-gateway-and-an-old-builder-group.md)
- [A faulty builder group crowded the others out of a limited block](a-faulty-builder-group-and-the-others.md)
- [A group waited for the damaged entry of a replica that it had forgotten](a-forgotten-replicas-damaged-entry.md)
- [A ledger on old disks answered a gateway that had seen more, just after a change of leader](a-gateway-showed-only-its-oldest-mark.md)
- [A builder group pruned an outcome that an outage had held back](a-late-outcome-was-pruned.md)
- [A leader that had diverged told wrong outcomes, votes and certificates](a-leader-that-diverges.md)
- [A leader is too slow to vote, and not slow enough to hand over](a-leader-that-is-not-slow-enough.md)
- [Subscriptions to a ledger with no leader held up a healthy ledger's blocks](a-leaderless-ledger-held-up-other-blocks.md)
- [An overridden ledger lost its parts of bundles](a-ledgers-lost-parts.md)
- [The inquiry after an override never ended if a link in question was in a ledger's first block](a-link-in-the-first-block.md)
- [The parking example's policy was skipped on a parking ledger with another name](a-policy-chosen-by-name.md)
- [A repeated override threw away a newer log that had come back](a-repeated-override.md)
- [A subscriber heard nothing while its gateway's questions to a leader were lost](a-round-that-never-ends.md)
- [A ledger that was behind saved singles that had been expired for over a second](a-second-that-was-two.md)
- [A single that expired only by its ledger's witnesses stayed pending](a-single-between-two-times.md)
- [A failover set off a storm of marks, which caused more failovers](a-storm-of-marks.md)
- [A subscriber to blocks was not told that an override had forked the chain](a-subscriber-and-a-fork.md)
- [With two builder groups, a bundle that wrote what others kept reading only expired](a-writer-out-of-step.md)
- [A group with two histories told its operator to give up the one that it had been serving](advice-chose-a-history.md)
- [After a restart of a builder group, an instalment took back an earlier one](an-instalment-after-a-restart.md)
- [One garbled call shut a builder group out of a ledger for good](an-unsigned-epoch.md)
- [A restart upgraded nothing if the program was installed as a symbolic link](an-upgrade-by-a-symbolic-link.md)
- [Bugs that tests and simulations found](bugs-found.md)
- [A leader and a gateway that are cut off together](cut-off-together.md)
- [Subscriptions to blocks in doubt held up those to a healthy ledger](doubts-held-up-other-blocks.md)
- [Any change undid the addresses and ports that a host had edited](edited-ports-undone.md)
- [After a network was put back, `finish` revoked the voters of a serving group](finish-after-a-network-was-put-back.md)
- [`grow` stalled after an override of a builder group](grow-stalls-after-an-override.md)
- [History that was not lost, and history that never came](history-that-never-came.md)
- [A bundle was judged by one time and logged at another, and three more seeds](judged-by-one-time-logged-at-another.md)
- [A power cut could have lost a new key's name](keys-in-unsynced-folders.md)
- [Leaps of a clock kept a ledger on old disks from being stopped](leaps-hid-old-disks.md)
- [An override of a builder group that had two histories split bundles](override-of-two-histories.md)
- [A gateway that had told "applied" told "expired", by a poll or a notice](polls-showed-no-mark.md)
- [After an override, the receipt of a bundle that had landed was "not found"](receipt-denied-after-an-override.md)
- [A bundle that was only ever refused read as overridden](refused-and-then-overridden.md)
- [`superbuilder send` said that the outcome was not known, and named no id](send-named-no-id.md)
- [Subscriptions stayed silent while a gateway heard a group's majority and no leader](silent-subscriptions.md)
- [During a failover, `sb_simulate` judged expiry by the gateway's clock](simulate-by-the-gateways-clock.md)
- [Small corrections of the clocks kept a ledger 50 years ahead](small-corrections-kept-a-large-error.md)
- [A builder group on snapshots of running machines split its open link](snapshots.md)
- [After a step back of the clocks, what was saved before it got wrong answers](steps-back-and-what-was-saved.md)
- [Near their caps, two ledgers kept vetoing each other's choice](the-last-room-and-two-orders.md)
- [`crash_mid_slot` killed a second replica](two-traps.md)
- [Killed commands left ports and keys to the wrong owner](what-killed-commands-left.md)
- [Archives that needed their operator](archives-that-needed-their-operator.md)
- [Raw transactions that came back, and buyers who were taken for a flood](raw-sends.md)
- [Waits for a ledger that had left never ended](waits-for-a-ledger-that-has-left.md)

## In release 0.2.0, and in its fixes

- [An unsettled link moved to the history store](101-unsettled-link-moved.md)
- [Backups deleted the last copy of old blocks](102-backups-pruned-the-last-copy.md)
- [An incomplete backup was called intact](103-incomplete-backup-called-intact.md)
- [Overlapping backups hid each other](104-overlapping-backups.md)
- [A ledger that was added while an archive was down had no archived log](105-ledger-added-without-archive.md)
- [Backups left out imported balances](106-opening-files-not-backed-up.md)
- [A stale backup passed, and a cut read 1970](107-stale-cut.md)
- [A node started on data that a restore had given up](108-data-of-another-restore.md)
- [An outcome was pruned before anybody could be told it](111-pruned-before-it-was-told.md)
- [A retired issuer's key still made money](201-retired-issuer.md)
- [A signed EVM block failed when it was replayed in order](202-evm-block-order.md)
- [A payment that had landed was refused as "nonce too low"](203-resend-hears-nonce-too-low.md)
- [ethers and cast said "changed nothing" of a payment that landed](203-told-changed-nothing.md)
- [With ethers' defaults, a second equal payment never happened](204-second-payment-lost.md)
- [After a restore, an applied id read as `never`](205-denied-after-a-restore.md)
- [A restore dropped a policy](206-restore-dropped-a-policy.md)
- [`eth_getLogs` answered for blocks that did not exist yet](208-logs-beyond-the-head.md)
- [Tickets that money had bought were refunded in points](210-refund-in-other-money.md)
- [A cut CSV was imported, and the indexer hid a huge balance](211-cut-csv-and-huge-balance.md)
- [The indexer listed a payment before the sale that funded it](212-history-out-of-order.md)
- [One slot of reverting calls took gigabytes on every replica](301-revert-data-memory.md)
- [A few megabytes of requests took a gateway to 3 or 4 GB](302-gateway-memory.md)
- [Long reads took a healthy ledger's singles to 9 s, and deposed its leader](303-reads-cut-off-singles.md)
- [`eth_getLogs` over 250 moved blocks never succeeded](306-logs-of-moved-blocks.md)
- [An outage of 15 s crashed an ethers subscriber, and left viem deaf](307-outage-killed-listeners.md)
- [Changes of archives stopped the bundles, or left no way on](309-changes-that-stop-bundles.md)
- [While the history store was down, one old id took away the statuses of new ones](401-one-old-id-failed-new-ones.md)
- [Objects that a retention had pruned were missed for good](402-pruned-objects-were-missed.md)
- [`finalized` reads of untouched accounts were in doubt, and a long receipt never came](403-finalized-reads-and-long-receipts.md)
- [Good files were refused with a false cause](407-good-files-refused.md)
- [A gateway that could not serve passed a check of `/readyz` that did not use GET](408-checks-of-health-by-other-methods.md)
- [A new node lost its group's settings](75-new-nodes-lost-settings.md)
- [Archives from either side of a restore split bundles](82-archives-across-a-restore.md)
- [Two commands together took a majority](84-commands-at-once.md)
- [Three faults that needed their operator](85-needed-their-operator.md)
- [Backups that could not be restored pruned those that could](backups-of-a-damaged-folder.md)
- [`earn` drained a denied account, and a seller could accept an empty name](earn-and-empty-accepts.md)
- [After an upgrade, an applied bundle was refused as invalid](an-applied-bundle-called-invalid.md)
- [Three ways in which the indexer stopped for good](indexer-stalls.md)
- [Old history had one copy](issue-46-one-copy-of-old-history.md)
- [By default the disks filled, and archives stopped](issue-47-disks-filled-by-default.md)
- [One lost answer hung a backup for 40 minutes](one-lost-answer-hung-a-backup.md)
- [A plain backup forgot what `--verify` had found](what-verify-found-was-forgotten.md)
- [Machines on old disks split a bundle, or denied one](110-old-machines.md)
- [Machines on old disks split a bundle, although a running node knew better](110-running-nodes-that-knew-better.md)
- [Two equal payments that overlapped got two receipts, and one arrived](204-overlapping-equal-payments.md)
- [Clocks that were ahead for 26 s left block time a year ahead](207-block-time-stayed-ahead.md)
- [Details in which an EVM ledger differed from Ethereum](209-details-of-ethereum.md)
- [Clients stuck to a bad gateway, or gave up early](308-clients-gave-up-or-stuck.md)
- [Each change of leader puts `never` off (open)](404-never-comes-late.md)
- [The Rust client could not read a failure with a newer reason](406-reasons-of-a-later-release.md)
- [A raw payment that landed was told as refused, or as having changed nothing](a-repeated-raw-send-was-denied.md)
- [A restore decided a link another way, and readers of blocks did not notice](a-restore-decided-a-link-another-way.md)
- [A restore from archives ignored `--instance-credentials`](a-restore-from-archives-ignored-the-machines-role.md)
- [A wait ends 2 s after its timeout (open)](a-wait-outlasts-its-timeout.md)
- [Pollers of a down EVM ledger locked out a healthy ledger's payers](pollers-locked-out-payers.md)
- [The index kept a ledger that a restore had lost](the-index-kept-a-lost-ledger.md)
- [`checkout.py` waited for ever on a frozen gateway](the-python-example-had-no-timeout.md)
- [The SDK never learned of a new ledger](the-sdk-missed-new-ledgers.md)
- [An applied single became `lost`](109-lost-single.md)
- [A long list of lost singles kept a ledger down](304-long-lost-list.md)
- [A retired key could end minting for good](a-retired-key-ended-minting.md)
- [A revoked creator had a grant on a ledger that was added during an outage](a-revoked-creator-returned.md)
- [`add-ledger --genesis` took a file that named the second retired issuer](a-second-retired-issuer.md)
- [A client of HTTP/2 that read all the time was cut off as stalled](a-steady-reader-called-stalled.md)
- [A subscriber did not hear that an unavailable id was in doubt](issue-64-second-warning.md)
- [A ledger that had forked doubted all its unknown ids](issue-73-doubt-after-a-fork.md)
- [A bundle that was never saved was in doubt during a change](issue-74-needless-doubt.md)
- [The switch to format 10 stopped a rightful minter](the-switch-stopped-a-minter.md)
- [A raw send's answer waited behind others' reads](a-send-waited-behind-others-reads.md)
- [A gateway that cannot keep a tail fails singles](gateways-that-cannot-keep-a-tail.md)
- [With several builder groups, losers of the last seats heard a slot late](405-losers-heard-a-slot-late.md)
- [In an overload, singles were late and leaders were deposed (partly open)](409-late-singles-and-elections-in-an-overload.md)
- [Strangers got honest singles refused (open)](410-strangers-got-singles-refused.md)
- [A gateway that had let its clients go still answered pings](a-cut-off-gateway-answered-pings.md)
- [A history folder that hung stopped the moves with no alarm](a-hung-history-folder.md)
- [A leader that heard only heartbeats kept the lead, and committed nothing](a-leader-that-heard-only-heartbeats.md)
- [A mark that could not be judged was presumed good](a-mark-that-could-not-be-judged.md)
- [A retired issuer got a ledger that was being added](a-pending-ledger-and-a-handover.md)
- [A relative store passed an edit by hand](a-relative-store-by-hand.md)
- [A retention never pruned a backup's old history](a-retention-left-history-in-backups.md)
- [Balances that 0.2.0 had imported were refused](an-imported-file-was-refused.md)
- [An override on an old network file lost singles in silence](an-override-on-an-old-file.md)
- [An abandoned override stayed armed](122-an-abandoned-override.md)
- [A generation that no archive had told nothing, or lost what it told](99-a-generation-that-no-archive-has.md)
- [An upgraded folder of `up` had no history store](an-upgraded-up-folder-had-no-store.md)
- [After `--accept-lost-history`, every backup failed](backups-after-lost-history.md)
- [Fourteen places where the documents disagreed](documents-that-disagreed.md)
- [In format 9, a builder group's links stopped moving](format-9-links-stopped-moving.md)
- [A lying ledger with large links stopped the pruning of all links](issue-31-large-links-filled-the-room.md)
- [Backups built on objects that had rotted](issue-83-backups-built-on-rot.md)
- [An archive that had missed a new ledger restored nothing](issue-86-survivor-missed-a-ledger.md)
- [An S3 prefix was escaped](issue-88-escaped-prefix.md)
- [A lifted retention made removed objects needed again](issue-90-pruned-objects-needed-again.md)
- [A postponed archive blocked `finish`](issue-91-postponed-archive.md)
- [A slow store hid its mirror](issue-92-slow-store-hid-its-mirror.md)
- [Three more changes that left a set of archives without a majority](more-changes-that-stopped-bundles.md)
- [Statuses and blocks waited behind other clients' logs](reads-waited-behind-logs.md)
- [`replace-host` revoked the last copy of applied singles](the-last-tail-was-revoked.md)
- [After a restore the indexer raised a false `split`](a-false-split-after-a-restore.md)
- [A gateway did not notice a missing, emptied or cut file of its tail](a-lost-file-of-a-tail.md)
- [Pruned history stayed at a second provider with the store's names](a-namesake-kept-pruned-history.md)
- [An index that was built again listed history out of order](a-rebuilt-index-was-out-of-order.md)
- [With a retention, the indexer was stranded for good](a-retention-stranded-the-indexer.md)
- [One unreadable object stopped every later backup](an-unreadable-object-stopped-backups.md)
- [Both clients choked a slow line with copies of one call](clients-choked-a-slow-line.md)
- [Free endless loops failed and delayed others' transactions](endless-loops.md)
- [A raw transaction that was told as failed can land later](failed-raw-transaction-lands-later.md)
- [Two nearly full archives stopped every single](full-archives-stopped-singles.md)
- [The list of lost history excused too much](lost-history-excused-too-much.md)
- [A gap in nonces was told as `held`, and a `pending` nonce led into one](nonce-gap-told-as-held.md)
- [An outcome was pruned while no gateway could ask for it](pruned-while-no-gateway-could-ask.md)
- [An override took running gateways for silent, and repeated requests drowned downloads](running-gateways-taken-for-silent.md)
- [Behind a proxy, the Rust client never left a gateway that was cut off](the-rust-client-stayed-behind-a-proxy.md)
- [The SDK's idea of the network went stale](the-sdks-network-went-stale.md)
- [The audit called a rewrapped transaction unsent](the-audit-and-a-new-wrapper.md)
- [A new leader's first outcomes took two round trips too many](issue-38-slack-after-an-election.md)
- [A backup deleted history from a former store](a-backup-pruned-a-former-store.md)
- [After a restore, a pruned receipt was in doubt for ever](a-pruned-receipt-in-doubt.md)
- [A restore left a lost builder group's announcement behind](a-restore-announced-the-wrong-group.md)
- [`status` was content with an empty mirror](content-with-an-empty-mirror.md)
- [One failed read stopped the indexer for good](one-failed-read-stopped-the-indexer.md)
- [After an outage, calls landed minutes after their contract's deadline](calls-beat-their-deadlines.md)
- [Over HTTP, ethers heard an event up to four times](ethers-hears-events-twice.md)
- [A ledger that was late with its revision made every home unknown](a-late-ledger-made-homes-unknown.md)
- [A damaged reserve stopped the indexer](a-damaged-reserve.md)
- [An EVM ledger's old values reached checkpoints unchecked](old-values-had-no-checksum.md)
- [A single that was in doubt had its receipt denied](a-doubted-singles-receipt.md)
- [No large object of history could move over a slow line](one-deadline-for-a-move.md)
- [The indexer kept going back to a frozen gateway](the-indexer-went-back-to-a-frozen-gateway.md)
- [After an outage, `eth_call` ran at the time of the crash](reads-saw-a-stale-time.md)
- [The command and the indexer garbled a proxy's password](a-garbled-password.md)
- [With a retention, a restore to before the upgrade emptied the index](a-restore-to-before-the-first-mark.md)
- [`PREVRANDAO` gave zero in a call at a block's number](prevrandao-at-an-earlier-block.md)
- [Four tests of overload had been loosened](four-loosened-tests-of-overload.md)
- [A bundle failed as `held` by one that never landed](issue-25-held-by-a-void-part.md)
- [Near the cap, one shared account made a good single `too_busy`](issue-12-one-account-tied-all-fates.md)
- [A restore left the store empty](a-restore-left-the-store-empty.md)
- [Backups of networks that a restore has separated](backups-after-a-second-restore.md)
- [A rehearsal advised giving up history that the mirror had](a-rehearsal-ignored-the-mirror.md)
- [A repeated restore said that emptied folders had its data](a-used-restore-called-done.md)
- [A frozen history store held up a restore](a-frozen-store-held-up-a-restore.md)
- [A restore made a folder in place of a mount, and backups then left out all old history](a-restore-made-a-false-store.md)
- [A backup that had been mended could not be restored](a-restore-read-the-rotten-spelling.md)
- [No backup succeeded over a slow line to the archives](backups-on-a-slow-line-to-the-archives.md)
- [`status` was content with two replicas](content-with-two-replicas.md)
- [After a rebuild, sound replicas stopped as diverged](a-rebuild-condemned-sound-replicas.md)
- [Senders with many open nonces stalled](many-open-nonces.md)
- [The indexer lists an open part before the singles that ran ahead of it](history-order-on-evm-ledgers.md)
- [The loss of a city could cost bundles one more slot](a-lost-city-cost-a-slot.md)
- [A follower's restart hid recent EVM state](a-restarted-follower-hides-state.md)
- [The archives' warning ended too soon, or never came](warnings-that-end-too-soon.md)
- [Lost singles read as unknown, although a builder group knew better](a-builder-group-kept-a-loss-to-itself.md)
- [A peer outbid an override that had just begun](a-peer-outbid-an-override.md)
- [A refused node wrote to another's data directory](a-refused-node-wrote-its-notes.md)
- [A long answer spoiled its whole batch](a-long-answer-spoiled-its-batch.md)
- [A simulation missed the veto of a refund](a-simulation-missed-a-refunds-veto.md)
- [A ledger that was only paused waits beside old archives (open)](a-paused-ledger-beside-old-archives.md)
- [The audit misplaced a settlement after a step back](the-audit-and-a-short-step-back.md)
- [The second check of signatures overloaded an on-sale](the-second-check-overloaded-an-on-sale.md)
- [Cross-checks flooded a leader's line](cross-checks-flooded-the-line.md)

## In release 0.3.0

- [A leader whose link dropped large packets kept the lead](601-a-wrong-mtu-kept-its-leader.md)
- [One paused archive stopped all bundles](one-paused-archive-stopped-all-bundles.md)
- [Two ledgers list two builder groups in opposite orders](opposite-orders.md)
- [A buyer paid for a call that did nothing](paid-for-a-call-that-did-nothing.md)
- [Replicas acknowledged on files that were gone](removed-files.md)
- [`sales` showed a refund of 30 as one of 80](sales-misstated-refunds.md)
- [Searches of logs that stock tools gave up on](searches-of-logs-that-tools-gave-up-on.md)
- [One step of a bundle stopped a stock indexer for good](step-nonces-stopped-indexers.md)
- [The indexer left out tokens, and said that it had covered their ledger](the-indexer-left-out-tokens.md)
- [A late pong cost a single 120 ms after a failover](a-late-pong-brought-back-a-checked-mark.md)
- [A leader that was held up for 140 ms was deposed for a bad link](a-burst-of-pongs-looked-like-loss.md)
- [A restarted gateway's first calls showed no marks](a-restarted-gateways-first-calls-showed-no-marks.md)
- [Rounds through relays missed slot after slot](rounds-through-relays.md)
- [A cart that had ended kept its seat after an outage](an-ended-cart-kept-its-seat.md)

## In release 0.4.0, and in its fixes

- [A backup hung with its mount](172-a-backup-hung-with-its-mount.md)
- [Receipts and open blocks read as in doubt](704-receipts-in-doubt.md)
- [A ledger that missed a change of rounds took no bundles](706-a-missed-revision.md)
- [A finalized block failed on replay](801-a-limit-that-was-put-back.md)
- [Backups of two networks shared their numbers](803-backups-of-two-networks.md)
- [`leave --even-if-down` left payments without tickets](804-leave-split-bundles.md)
- [A restore split bundles, and said that it split none](805-a-restore-split-bundles.md)
- [A restored network had no backup until every owner had consented](806-no-backup-before-an-owners-consent.md)
- [Receipts were pruned before they could be fetched](807-receipts-pruned-before-they-existed.md)
- [A bundle that one ledger settled late never had a receipt](33-a-late-bundle-had-no-receipt.md)
- [An organizer took free seats, or refunded in another money](811-refunds-without-the-holder.md)
- [Filters lost and repeated logs](812-filters-lost-logs.md)
- [A poll made a sound leader report faulty memory](813-a-poll-blamed-the-leaders-memory.md)
- [Turning rounds off failed a funded checkout, and crashed the builder's leader](814-a-change-of-rounds.md)
- [Huge singles made a leader panic](815-huge-singles-panicked-a-leader.md)
- [A transaction failed for funds that a saved one was about to bring](816-funds-that-a-saved-transaction-brings.md)
- [A simulation saw half a bundle](817-a-simulation-saw-half-a-bundle.md)
- [A head, an `asOf` or a receipt disagreed with what had been told](818-readers-behind-what-was-told.md)
- [After a power cut, one host that stayed down stopped every ledger's singles](831-one-host-misses-a-power-cut.md)
- [With one ledger down, a pause of two hosts stopped all bundles](832-a-down-ledger-and-a-pause.md)
- [With one host dead, any restart stopped the network](833-a-restart-beside-a-dead-host.md)
- [Copies kept a thin link full](834-copies-kept-a-thin-link-full.md)
- [Slow disks silenced every single, and a full one crashed a gateway in a loop](835-slow-or-full-gateway-disks.md)
- [A returning ledger's backlog got other ledgers' bundles refused](838-a-backlog-in-everyones-line.md)
- [An overload collapsed](840-an-overload-collapsed.md)
- [A leader that becomes far has singles refused](905-a-leader-that-becomes-far.md)
- [No way was left for a complaint](836-no-way-was-left-for-a-complaint.md)
- [One outage dated back every later block](841-dated-back-for-good.md)
- [One early nonce kept a small block crowded](843-one-early-nonce-kept-a-block-crowded.md)
- [A restored folder was called out of date](851-a-restored-folder-was-out-of-date.md)
- [Recovery was refused when it was needed](851-recovery-was-refused.md)
- [Changes could be neither finished nor taken back](852-changes-that-could-not-end.md)
- [Commands said "Done." with their work undone, or named a false cause](853-done-and-not-done.md)
- [Subscriptions and waits did not end once a ledger had left](855-waits-for-a-ledger-that-has-left.md)
- [An index stopped for good](856-an-index-stopped-for-good.md)
- [An indexer ran the calls of clients that had gone](857-the-indexer-ran-abandoned-calls.md)
- [The sample HAProxy locked a shop out for good](858-haproxy-locked-a-shop-out.md)
- [The shipped alarms and the dashboard misled](859-misleading-monitoring.md)
- [A charter with CRLF, `--trust`, and orders that the CSV left out](860-files-that-commands-misread.md)
- [Five transactions end somebody else's holdings](872-spam-ends-holdings.md)
- [The SDK ended a send as overloaded while its ledger was idle](873-the-sdk-gave-up-on-an-idle-ledger.md)
- [Ten free calls a second keep large transactions off an idle EVM ledger](874-unfunded-calls-keep-large-transactions-out.md)
- [A ledger's wrong clocks ended its carts early, and a block then failed on replay](875-carts-and-wrong-clocks.md)
- [After a restore, an index named wrong owners of tokens](876-tokens-after-a-restore.md)
- [A new leader cut too soon after a step of the time](722-a-new-leader-cut-too-soon.md)
- [A host that was switched off kept its clock's vote](877-a-dead-hosts-clock-still-votes.md)
- [The repeat of an order failed as `seat_taken`](a-repeat-that-was-not-called-one.md)
- [An undecided cart never ended](an-undecided-cart-never-ended.md)
- [A refused `owner restore --host` deleted the restored data](881-a-refused-consent-deleted-the-restored-data.md)
- [A second consent, after an `accept` that the owner had not heard of, stranded the ledger](882-a-second-consent-stranded-the-ledger.md)
- [A take-back that crossed an `accept` left two replicas, and all was said to be well](883-a-late-take-back-left-two-replicas.md)
- [A backup before an owner's restored replicas start is called old](884-a-backup-before-restored-replicas-start-is-called-old.md)
- [Repeats for a group that waits got a single refused](repeats-used-up-the-suspects-allowance.md)
- [Singles took over 4 s when a zone was lost](839-late-singles-when-a-zone-is-lost.md)
- [Each read of a busy key walked every open part](reads-that-each-walked-every-open-part.md)
- [A crowd of simulations was in doubt](932-a-crowd-of-simulations-was-in-doubt.md)
- [A buyer paid in time, and a later buyer got the seat](819-a-paid-cart-went-to-a-later-buyer.md)
- [After a theft, `change-key` put the thief's key in service](820-a-stolen-key-went-into-service.md)
- [Seats without a number, places that had moved, and sales that did not add up](821-three-wrong-counts.md)
- [A slow ledger held up all bundles, and landed none of its own](837-a-slow-ledger.md)
- [A gateway that had missed a change of keys gave out the old ones](842-a-gateway-gave-out-old-keys.md)
- [A read showed a bundle that a slower ledger still denied](920-a-read-was-dated-before-a-slow-ledgers-hold.md)
- [A key that every round changed was slow to read, or in doubt](890-a-busy-key-was-slow-to-read.md)
- [On an EVM ledger, a bundle failed for money that a saved one was about to bring](922-a-token-that-lacked-funds-did-not-wait.md)
- [A bundle that changed a busy sale never got its turn](923-a-writer-starved-behind-readers.md)
- [Healthy ledgers' receipts waited for a slow ledger that had stalled](924-receipts-waited-for-a-stalled-ledger.md)
- [Later buyers on a quicker ledger got every seat](925-later-buyers-got-every-seat.md)
- [A chain of payments broke behind a lender that a read had missed](927-a-lender-that-a-read-had-missed.md)
- [A refund waited for the wrong sale](861-a-refund-waited-for-the-wrong-sale.md)
- [A repeat failed for the money that its order had taken](1001-a-repeat-failed-for-its-own-money.md)
- [One of a sender's heavy bundles was refused for 30 s](a-heavy-bundle-was-refused-for-30-s.md)
- [Beside a slow ledger, thin wallets wait for each other](1003-thin-wallets-wait-for-each-other.md)
- [A lapsed cart held up its seat](930-a-lapsed-cart-held-up-its-seat.md)
- [An overload that proved itself](an-overload-that-proved-itself.md)
- [Without rounds, a backlog keeps a thin line full](950-a-backlog-fills-a-thin-line-without-rounds.md)
- [A full machine carries less since rounds overlap](934-a-full-machine-carries-less.md)
- [A far builder group passed its oldest bundles over](1020-a-far-builder-passed-bundles-over.md)
- [No round fits in a slot](885-no-round-fits-in-a-slot.md)
- [The feed sold a seat again before its return](1084-a-seat-was-sold-before-its-return.md)
- [After a restore, viem heard nothing until the chain was as long as before](1041-viem-was-deaf-after-a-restore.md)
- [A restore brought a ledger back, and the index stopped for good](1043-a-leaver-came-back-and-the-index-stopped.md)
- [Beside one slow ledger, the whole index lagged by up to 6 s](1080-the-index-lagged-beside-a-slow-ledger.md)
- [Opening balances with other line ends were refused](1044-balances-with-other-line-ends.md)
- [A stranger can fill a ledger's state, and shares by signer would not stop that](965-shares-by-signer.md)
