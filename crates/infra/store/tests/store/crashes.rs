//! Crashes and power loss, at any disk operation.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use sb_host::MemoryDisk;
use sb_store::{Manifest, Store, StoreConfig, StoreError};

use crate::machine::{Machine, Random, random_log, shortened_log};
use crate::replica::Replica;

#[test]
fn answers_match_the_model_while_writes_are_under_way() {
    for seed in 0..100 {
        let log = random_log(seed, 1_500);
        let random = &mut Random::seed_from_u64(seed);
        let mut replica = Replica::start(&Arc::default()).unwrap();
        for length in (0..=log.len()).step_by(150) {
            replica.run(&log[..length], random).unwrap();
            replica.check(&log).unwrap();
        }
    }
}

#[test]
fn a_replica_that_crashes_again_and_again_ends_identical_to_one_that_never_did() {
    for seed in 0..350 {
        let log = if seed < 200 { random_log(seed, 1_000) } else { shortened_log(seed, 1_000) };
        let random = &mut Random::seed_from_u64(seed);
        let disk = Arc::new(MemoryDisk::new());
        let mut promised = 0;
        let mut survivor = loop {
            // The disk failing stops the replica between any two operations, also during recovery.
            let most_changes = if random.random() { 10 } else { 200 };
            disk.fail_after(random.random_range(0..most_changes));
            match Replica::start(&disk) {
                Ok(mut replica) => {
                    assert!(replica.applied >= promised, "seed {seed} lost a checkpoint");
                    replica.check(&log).unwrap();
                    match replica.run(&log, random) {
                        Ok(()) => break replica,
                        Err(_) => promised = replica.checkpointed,
                    }
                }
                Err(error) => assert!(matches!(error, StoreError::Disk(_)), "seed {seed}: {error}"),
            }
            if random.random_ratio(2, 3) {
                disk.power_loss(&mut || random.random());
            }
        };
        disk.stop_failing();
        survivor.check(&log).unwrap();
        survivor.assert_identical_to(&mut Replica::after(&log, seed + 1));
    }
}

#[test]
fn no_checkpoint_follows_a_failed_job_even_if_the_disk_recovers() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
    Machine::genesis(&mut store).unwrap();
    let (write, checkpoint) = (store.take_writes().unwrap(), store.checkpoint("", ""));
    disk.fail_after(0);
    assert!(write.run().is_err());
    disk.stop_failing();
    assert!(checkpoint.run().is_err());
    assert_eq!(Manifest::read(&*disk).unwrap(), None);
}

#[test]
fn a_store_ignores_the_result_of_the_store_it_replaced() {
    let disk = Arc::new(MemoryDisk::new());
    let mut old = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
    Machine::genesis(&mut old).unwrap();
    let written = old.take_writes().unwrap().run().unwrap();
    let mut new = Store::create(disk, StoreConfig::TINY).unwrap();
    Machine::genesis(&mut new).unwrap();
    let unwritten_bytes = new.unwritten_bytes();
    new.finish(&written);
    assert_eq!(new.unwritten_bytes(), unwritten_bytes);
}
