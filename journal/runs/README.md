# Records of runs and reviews

Each is true of the build that it names. [Performance](../../docs/performance.md) has the present figures.

## Figures

- [What overlapping rounds gain](what-overlapping-rounds-gain.md)
- [What the later fixes of 0.5.0 cost](what-the-later-fixes-cost.md)
- [What the first fixes of 0.5.0 cost](what-the-fixes-of-0.5.0-cost.md)
- [`cloud` with 0.5.0](cloud-of-0.5.0.md)
- [The final check of 0.4.0](final-check-of-0.4.0.md), [its `cloud` beside the build before](cloud-of-0.4.0.md), and [the figures in its manual](figures-in-the-manual-of-0.4.0.md)
- [The cost of a transaction: profiles, messages, and who waits for a core](the-cost-of-a-transaction.md)
- [Figures of sheets and early singles](figures-of-sheets.md)
- [Figures of 0.4.0, and of 0.3.0 before it](figures-of-0.4.0.md)
- [Figures from the builds before the final one](figures-before-the-last.md), and [older reports](reports)
- [Figures from when links first grew by batches](figures-with-batches.md)
- [EVM ledgers under load: the audit, the driver and the first figures](evm-under-load.md)
- [Figures from before links grew by batches](figures-before-batches.md)
- [What the fixes cost in time](what-the-fixes-cost.md)
- [A nation's peak, on separate machines](nation.md)
- [`cloud` on twelve machines](cloud.md), with the tables of its [first](cloud-first-tables.md) and [last](cloud-last-tables.md) ten minutes
- [Scaling](scaling.md)
- [On real machines](real-machines.md)

## Independent checks of the promises

- [Three more independent tests of 0.4.0](independent-tests-of-0.4.0.md), and [of the fixes that followed](independent-tests-of-the-first-fixes.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of the fixes](independent-check-of-the-fixes.md)
- [An independent check of leaving, and of ledgers of other parties](independent-check-of-owners.md)
- [An independent check of archives, recoveries and restores](independent-check-of-archives.md)
- [An independent check of the new slot](independent-check-of-the-slot.md)
- [An independent check of EVM ledgers](independent-check-of-evm-ledgers.md)
- [The final proof, in short](final-proof.md)
- [The final independent check](final-independent-check.md)
- [An independent test of 0.4.0's fixes to EVM ledgers and their clients](independent-test-of-the-evm-fixes.md)
- [An independent test of changed keys, reads under rounds and signed sales](independent-test-of-keys-reads-and-sales.md)

## Reviews

- [An independent reading of old history, references, the changed tests and the manual](an-independent-reading.md)
- [A hostile look, and what came of it](a-hostile-look.md)
- [A ledger's lies](a-ledgers-lies.md)
- [A stranger's attacks](a-strangers-attacks.md)
- [An operator's mistakes](an-operators-mistakes.md)
- [An independent review of the checks that changed](review-of-changed-checks.md)
- [A review of the fixes together](review-of-the-fixes-together.md)
- [The checks that changed with the archives](changed-checks-with-archives.md)
- [Telling the stories again, with archives](retold-stories.md)

## Seeds and tests

- [Runs of the simulator and of scenarios, before archives](older-checks.md)
- [Five seeds that failed, traced](five-seeds.md)
- [The last fresh seeds: four that failed, all after an override of a ledger](last-seeds.md)
- [Tests that failed on a starved machine](starved-machines.md)
- [Seven tests that failed on a starved machine](seven-failures-under-load.md)
- [What 20,000 seeds cost](the-cost-of-seeds.md)
- [Fresh seeds on the final code](final-seeds.md)
- [A third review of the checks that changed](third-review-of-changed-checks.md)
- [The last sweep of fresh seeds](last-sweep.md)
- [A fourth review of the checks that changed](fourth-review-of-changed-checks.md)
- [The final check of 0.3.0](final-check-of-0.3.0.md)
- [An independent test of 0.4.0's changes to storage, backups and formats](independent-check-of-operating-0.4.0.md)
- [A fifth review of the checks that changed](fifth-review-of-changed-checks.md)
- [A sixth review of the checks that changed](sixth-review-of-changed-checks.md)
- [A seventh review of the checks that changed](seventh-review-of-changed-checks.md)
- [A review of the checks that changed for overlapping rounds](review-of-checks-changed-for-overlapping-rounds.md)
- [The weakened checks, and what became of them](the-weakened-checks.md)
- [A review of the checks that changed for the later fixes of 0.5.0](review-of-checks-changed-for-the-later-fixes.md)
- [Independent tests of overlapping rounds, and of the later fixes](independent-tests-of-overlapping-rounds.md)
- [An independent test of rounds](independent-check-of-rounds.md)
- [An independent test of early singles](independent-test-of-early-singles.md)
- [An independent test of sheets, the shorter records and the upgrade](independent-test-of-storage-and-the-upgrade.md)
- [Figures of rounds](figures-of-rounds.md)
- [Where the time goes](where-the-time-goes.md)
