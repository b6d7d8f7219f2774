# The journal

How the system came to be as it is. Each entry is true of the code at the time that it was written; [the manual](../README.md#the-manual) says what is true now.
Where an entry names a branch, that held an attempt which was not merged, and is not in this tree.

- [`open.md`](open.md): what is still wrong, and its tests.
- [`bugs/`](bugs/README.md): one entry for each bug.
- [`runs/`](runs/README.md): records of measurements, checks and reviews.
- [`details/`](details): the manual's fine print.

The rest are decisions. Each entry has the problem, the options with their numbers, and the wrong guesses. *Reasoned* means that the alternative was not measured.

## What a bundle is promised

| decision | what decided it |
| --- | --- |
| [Promise execution, and not just inclusion](inclusion-or-execution.md) | A plain sequencer left 20,630 bundles half applied, against 0. |
| [Decide each bundle, and not the whole link](commit-rule.md) | With one ledger frozen, the others' p99 was at most 1,206 ms, against 1,654 or more. |
| [One signature for each vote](linking.md) | Reasoned: one for each pair would be up to 792 a slot at 100 ledgers. |
| [Singles are final at the cut](singles-final-at-the-cut.md) | Reasoned: the worst case falls from 1,900 to 1,500 ms. |
| [Chain bundles within a link](chains.md) | Busy wallets' p99 fell from over 16 s to 1,018 ms. |
| [Builder groups take turns, and clients may choose one](several-builder-groups.md) | With three groups, busy wallets' p99 fell from 5,148 to 2,103 ms, and a regional checkout's from 1,274 to 1,066. |
| [Fail as `held` only on the ledger's word](held-for-real.md) | 976 false failures in a payroll of 2,000 became 0. |
| [Groups share no numbers](no-shared-numbers.md) | With shared numbers, 12 ledgers renumbered in a run with no fault. |
| [The exceptions to the promises](exceptions.md) | Of 21, three were fixed, two cannot be, and 16 were open. |

## The slot and its speed

| decision | what decided it |
| --- | --- |
| [Rounds that do not wait](rounds-that-do-not-wait.md) | In the simulator, beside two starved ledgers the others' p99 fell from 979 ms to 213. |
| [Where saving and commits wait](where-saving-waits.md) | On twelve machines a commit is two in a row, 23 ms, and the builder's thread is too busy for shorter waits to gain. |
| [Decide bundles in rounds](rounds.md) | Bundles' p99 fell from 1,020 ms to about 70. |
| [A round goes on without its stragglers](stragglers.md) | Beside two busy EVM ledgers, the other bundles' median fell from 133 ms to 108. |
| [A round is a small link, and the end has no votes](a-ledgers-rounds.md) | Reasoned: votes, certificates and receipts keep their forms. |
| [Calls for an open block wait at the gateway](reads-of-an-open-block.md) | The last release's SDK and its tests pass unchanged. |
| [A single runs as it is saved](early-singles.md) | It keeps off what bundles need, so busy wallets' bundles wait no longer. |
| [What bundles lose by early singles](early-singles-and-bundles.md) | A cell that was only written counted as read. `tidewell`'s longest wait fell from about 800 ms to 100. |
| [One way to make a link](one-way-to-make-a-link.md) | 1,440 lines went. Without rounds, the on-sale's p99 rose from 1,070 ms to 1,340. |
| [Workers make the builder's rows](the-builders-rows.md) | 18.6 µs a bundle became 15.6, against a target of 7. |
| [Sheets, and a hot ledger's thread again](sheets.md) | 4.72 µs an item became 4.12. |
| [Fewer commits](sharing-commits.md) | At a light load ledgers take a tenth less CPU, and the builder a fifth. |
| [Keep the lead off machines that stall](stalling-machines.md) | On rented hosts, one leader's neighbours took every round from 160 ms to 500. |
| [Keep a leader that nobody can replace](a-leader-that-nobody-can-replace.md) | Stepping down gave the lead to a starved replica, and cost 6,066 refusals. |
| [Cheaper signatures](cheaper-signatures.md) | A group's signature is checked in 20 µs, against 40. A transaction costs 3 to 5% less. |
| [Cold turns](cold-turns.md) | Huge pages, other allocators and fewer heartbeats each gained under 5%, and are patches. |
| [The ledgers' long turns](long-turns.md) | Most were first touches of huge pages. Without those, stalls fell from about 25 in 10 s to none or one. |
| [Reading a key that every round changes](reading-busy-keys.md) | A snapshot was not linearizable. The ledger asks its builder group what is committed, and pauses its rounds only if that fails. |
| [Spread the stores' writes over the slot](stalls.md) | The on-sale's p99 fell from 305 to 263 ms. |
| [Links grew by batches, with a fixed close](the-new-slot.md), until rounds | From the last admission to the outcomes: 47 ms, against 294. |
| [Ledgers hold batches as they come](the-ledgers-slot.md) | It takes 34 ms of CPU off the path to every outcome. |
| [Send bundles ahead](staging.md) | Reasoned: over a second of signature checks would not fit a grace of 400 ms. |
| [A second thread sends for a busy node](the-on-sale.md) | The builder's thread went from 74% to 59% busy. |
| [The hot ledger's thread](the-hot-ledgers-thread.md) | About 4 µs an item in its benchmark, against a floor of 1. |
| [The hub between cities: a large link does not wait for its bases to be confirmed](the-hub.md) | a base comes 7 ms after the cut, not 30 or more |
| [Gateways send on shared beats](beats.md) | 659 µs a transaction became about 580. |
| [Keep the cost in proportion to the ledgers](the-cost-of-size.md) | An idle builder's leader at 300 ledgers went from 51% of a core to 27%. |
| [Check signatures in batches, with hints](hints.md) | The ledgers' second check went from 26.5 to 10.5 µs a transaction. |
| [Recover eight signatures at a time](cpu.md) | 9.7 µs each, against 37.7. |
| [That vector code is opt-in](vector-code-opt-in.md) | Reasoned: it is unaudited, and its yes moves money. |
| [Two yeses make it the default](two-yeses.md) | A signature costs 0.4 of a recovery, and no forger can steer the code into an error. |
| [Bundles stay decoded](decoded-bodies.md) | Reasoned: keeping bytes would gain 5 to 8 µs of 348. |
| [Write fewer bytes](bytes-on-disk.md) | The on-sale wrote 11.2 KB a transaction, then 4.7, and now 3.7. Six copies put the floor above 2. |
| [The core thread does its own socket I/O](transport.md) | Reasoned: one thread is woken for a message, against three. |
| [State is in memory](storage.md) | An update takes 0.6 µs, against 8 in an on-disk store. |
| [Old history moves as streams, not as blocks](old-history.md) | The disks grew by 2 TB a day. |

## Failures and clocks

| decision | what decided it |
| --- | --- |
| [A doubt stops only what it bears on](a-doubt-stops-only-what-it-bears-on.md) | A pause of 3 s beside one down ledger had stopped all bundles. |
| [Lateness is not loss](lateness-is-not-loss.md) | A ledger on a link with twice its need works off a pause of 8 s in 4 s, where it never had. |
| [Use the `raft` crate](raft-library.md) | Reasoned: it does no I/O, so the simulator can run it. |
| [Replace a leader quickly](failover.md) | A killed leader costs 21 ms, against 326. |
| [A builder's leader keeps nothing that its successor needs](builder-failover.md) | Reasoned. |
| [Wait for a ledger that is electing](bundles-through-faults.md) | 15 of about 7,000 probes lost a slot, against 115. |
| [Followers relay for a leader that is cut off](relaying.md) | Bundles' p99 was 1,034 ms, against 7,420. |
| [Callers can ask a leader to hand over](complaints.md) | A leader that was 90 ms slower voted too late for ever. |
| [Nodes measure the delay](measured-delays.md) | At 50 ms each way with no stated delay, bundles took at most 2.1 s, where none had landed. |
| [Sites: placement, and leads that go home](sites.md) | In the simulator, the loss of the city with every leader kept singles within 1,446 ms. |
| [A gateway that is cut off lets go](cut-off-gateway.md) | The longest single took 1.45 s, against 6.9. |
| [Keep the last good address of a name](name-servers.md) | A break of 2.5 s had stopped every group. |
| [A restarted replica distrusts its disk](rejoining.md) | Without the rule, 44 of 200 seeds fail. |
| [Witnesses keep signed marks](going-back.md) | Two forks were reproduced, and each of eight weaker rules fails the model. |
| [Replicas compare digests of their states](divergence.md) | One balance had read 777 or 500, by who led. |
| [Fetch live state first, and history later](fetching.md) | A repair that never ended takes under a quarter of one reading of the store. |
| [A group's time is the median of steady clocks](group-time.md) | With one clock an hour off, it stays within 2 ms. |
| [A group's time may go back](way-back.md) | An error of 3 hours had taken 60 hours to correct. |
| [Doubt every step of the clocks for a day](small-steps.md) | Twelve steps of 9 s had closed 108 s of expiries. |

## Archives, recovery and backups

| decision | what decided it |
| --- | --- |
| [Three archives that execute nothing](archives.md) | An ordinary backup had left 89 payments with 63 tickets. |
| [Accept their cost in CPU](what-archives-cost.md) | The variants cut it from 22% to 12%, but acknowledged 22 ms later. |
| [Recover a group from its archives](recovery.md) | A ledger of 4 million accounts had a leader 1.3 s after the fence. |
| [An override revokes last](archives-as-nodes.md) | Revoking first had two holes. |
| [Singles go on without archives, and gateways note them](unprotected-singles.md) | Reasoned: the promise of 2 s leaves 100 ms to wait. |
| [One comparison makes the list of lost singles](lists-and-statuses.md) | A listed single had read as `expired`. |
| [Every offer waits for the archives](offers-always-wait.md) | The mean wait is the same at 10 ms each way, and 39 ms shorter at 40. |
| [Marks carry four bytes of the log's hash](fingerprints.md) | Without them, two stories split a bundle. |
| [Keep every fingerprint on disk](late-marks.md) | Reasoned: 70 MB a day, and no shorter memory can notice a fork. |
| [Sign history with a hash tree](false-history.md) | Reasoned: it adds 0.5% to the store. |
| [Restore to the greatest consistent cut](backups.md) | Taking each log to its end failed 5 of 7 stories. |
| [Delete the old recovery](deleting-the-old-recovery.md) | The two roles went from 10,892 lines to 7,509. |
| [A builder group may disown its decisions, once](disowned-decisions.md) | A link's parts had been held for ever. |
| [Open format 8 without converting it](format-9.md) | Reasoned: 40 lines, against a converter that must survive a kill. |
| [Upgrade node by node, and switch formats by a signed notice](rolling-upgrades.md) | Between two release builds, none of 129,640 transactions was refused or lost. The switch took 0.3 s. |
| [Read three old formats, and run only one](read-three-formats-run-one.md) | About 33 branches kept format 9 running, with bugs that lose data. |
| [Go on trying a part that format 8 owes](owed-parts.md) | Reasoned: about 50 lines, against a bundle that stays half applied. |

## Overload, strangers and liars

| decision | what decided it |
| --- | --- |
| [Five rules for overload](five-rules.md) | 22 mechanisms became 12, and a burst of 200,000 has no refusals. |
| [Refuse on arrival what would wait too long](overload.md) | In an overload, bundles' p99 fell from 8 to 11 s to about 3. |
| [Admit by the achieved rate](admit-by-the-achieved-rate.md) | With a third of the processor time taken, the worst run served 6,213 a second, against 1,337. |
| [Keeping an overloaded machine at work](refusing-unread.md) | In a storm of retries, four cores served 19,899 a second, against 12,294. |
| [Draft links as bundles arrive](the-slot-under-load.md) | The first on-sale had a p99 of 104 s. |
| [Bound everything by weight](weight.md) | 3,000 heavy bundles had stopped all others for 590 s. |
| [Throttle senders whose bundles are waste](edge.md) | Under a flood, honest waits over 2 s went from up to 4,984 to 0. |
| [Share waits and reads fairly](sharing.md) | 222 of 531 honest receipts had been refused, and then none. |
| [Merge reads of the same thing](shared-reads.md) | 16,384 subscribers make one read, against 1,639. |
| [Serve the public port ourselves](the-public-port.md) | A waiting client takes 12 KB, against 60. |
| [Few threads for the public port](the-crowd.md) | With half the cores, a crowd waits 1.8 s, against 4.7. |
| [Grants, and a cap on the state](state-limits.md) | One empty key had added 5.1 million keys in 50 s. |
| [Check all that other groups send](other-groups-are-input.md) | One flipped bit had split bundles. Checking votes costs 0.6 µs a bundle. |
| [A checksum on each value that a builder reads](checksums-on-values.md) | Reasoned: four bytes a key, against a round trip for each failure. |
| [One place for keys](one-place-for-keys.md) | Reasoned: a mark under a later key would have counted as a forgery. |

## EVM ledgers

| decision | what decided it |
| --- | --- |
| [Hold claims, and run a part again when it is settled](evm-guards.md) | In a model, it alone kept the p99 at 2 slots under every fault. |
| [Builders link on a ledger's verdicts](verdicts.md) | Without its rules for floods, checkouts waited up to 8 s. |
| [Hash blocks beside the slot](evm-blocks.md) | The ledger's thread waits 0 ms, against 266 to 315. |
| [Run an EVM transaction once, ahead of time](evm-rehearsals.md) | A cut of 5,800 transfers went from 105 ms to 42, and a mint from 168 µs to 80. |
| [Answer a repeated raw transaction without a cut](repeats-of-raw-transactions.md) | It took 830 ms in the simulator, and now under 250. |
| [A raw transaction's wrapper has no signature](evm-json-rpc.md) | The replicas take 138 µs a transfer, against 281. |
| [Only a step that uses `data` has that field](evm-steps-and-genesis.md) | A step grows by 8 bytes, and no signature changes. |
| [One trait between a chain and its execution](the-engine-seam.md) | 3.4 to 4.9 µs an item, against 3.7 to 4.6 without it. |

## Running a business on it

| decision | what decided it |
| --- | --- |
| [One standing for each group](one-standing-for-each-group.md) | Over a dozen bugs of commands had that one cause. |
| [Format 12, and the end of running in format 10](format-12.md) | Reasoned: a third format would have added a third way to each branch. |
| [One file says how the network should be](changing-a-running-network.md) | With a planned hand-over, a restart's p99 was 1,083 ms, against 1,676. |
| [That file is in each group's log](configuration-in-the-log.md) | Four wrong answers had come from stale files. |
| [Limits, prices and refunds](the-shop.md) | One buyer had taken 49,998 of 50,000 seats. |
| [An indexer replays whole cuts into SQLite](the-indexer.md) | At 8,000 tx/s it is 1.1 s behind, on half a core. |
| [An order's reference is a step on a fixed ledger](order-references.md) | It changes no message or id. A sale of 21,000 a second takes 11% more CPU with them. |
| [Import balances as CSV, and generate the SDK's types](balances-and-the-sdk.md) | 5 million rows are checked and copied in about 6 s. |
| [Health means recent progress](health-and-typed-input.md) | A hung disk shows in 4 s. It had counted as healthy. |
| [The live page reads summaries](live-page.md) | Reasoned: blocks would be tens of megabytes a second. |
| [On that page, a newer block takes an older one's column](live-page-and-slots-that-go-back.md) | One block a year ahead had crashed the tab. |
| [The command is the root package](packages-metrics-and-circles.md) | An installed package would have lost the overflow checks. |
| [A short manual, with its fine print in the journal](the-manual.md) | The documents had 48,000 words. |
| [One more attempt at six issues](attempts-beyond-the-fault-model.md) | A leaver's key is retired. The other five cost more than they gain, or gain nothing. |
| [Keys change on a running network](keys-that-change.md) | A change takes about a second, and fails no bundle. |
| [A ledger leaves](a-ledger-leaves.md) | Reasoned: it is closed first, and goes once its last link has ended. |
| [Ledgers of other parties](ledgers-of-other-parties.md) | The operator had made and kept every ledger's key. |
| [A signed sale is the organizer's own step](signed-sales.md) | 2,000 at once took about 300 ms, where signing a price into each sold one a second. |
| [A cart ends with no clock in the rules](carts.md) | A plain purchase keeps its keys and bytes. |
| [A feed for the back office](the-feed.md) | The books of 301 accounts matched the ledgers through faults. The index grows by two fifths. |
| [A gateway says why a transaction was slow](why-was-it-slow.md) | Checkouts took over 2 s while the metrics showed a p99 of 95 ms. |

## Checking it

| decision | what decided it |
| --- | --- |
| [Folders in `group`, and one struct for rollbacks](rooms-in-group.md) | 500 seeds gave the same traces before and after. |
| [A simulator on the production code](simulator.md) | It found eight bugs at the start. |
| [The audit orders events by cause, and not by clocks](record-check.md) | It checks 20 million transactions in 27 s. |
| [A model check on the real state machines](model-check.md) | Up to 7 million states, and eight planted bugs caught. |
| [Check rounds in the model before the nodes](rounds-in-the-model.md) | Reasoned: outcomes that are told while their blocks are open change the argument for promise 2. |
| [Judge rounds in the audit and the simulator](rounds-in-the-simulator.md) | Telling the older stories with rounds found that void places starved healthy bundles. |
| [The stories have rounds](the-stories-have-rounds.md) | Of 88 stories that failed with rounds, none showed a wrong answer. |
| [A liar in the simulator](lying-group.md) | 42 of 70 seeds failed at first. |
| [Keep bugs as stories, and not as seeds](stories-and-stalls.md) | 8 of 16 kept seeds passed with their fix reverted. |
| [Name each loss exactly](seeds-with-archives.md) | 13 of 2,094 fresh seeds then failed. |
| [Half of the seeds used batches](proving-the-new-slot.md) | Light load never makes a second batch. |
| [Run the fixes against each other](medley.md) | One bug in about 1,000 stories. |
| [Tighten seven checks](tighter-checks.md) | The old audit passed all of 19 planted errors. |
| [Tighten more of them](kind-checks-made-strict.md) | No false alarm in 1,640 seeds. |
| [Tighten eight checks that could hide a loss](stricter-checks.md) | In 14 of 15 stories of restores, no denial could have shown. |
| [Test against real releases](real-releases-in-tests.md) | A change that the last release cannot read had passed. |
| [Fuzz with mutated real messages](fuzzing.md) | Seven panics, none of them in a decoder. |
| [Judge the EVM's holds by stock revm](evm-fuzzer.md) | It catches all 30 planted bugs, and at first 16 of 23 others. |
| [Attacks are scenarios](attacks.md) | Before any fix, one took bundles' p99 to 27 s. |
| [An open-loop driver with bounded retries](load-driver.md) | Its retries had added over half again to an overload. |
| [Drive phones and proxies, and prepare the JSON](the-driver.md) | 8.7 µs a transaction, against 14 to 16. |
| [Nodes count their own disk writes](instruments.md) | The kernel reported 2,130 MB for 263 MB of files. |
