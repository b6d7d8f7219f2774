//! Catching up from a peer.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use sb_host::MemoryDisk;
use sb_store::{Manifest, fetch};

use crate::machine::{Random, random_log};
use crate::replica::{Replica, all_ranges, fetch_checkpoint, fetch_range};

#[test]
fn a_replica_that_fetched_through_crashes_ends_identical_to_its_peer() {
    for seed in 0..150 {
        let log = random_log(seed, 1_200);
        let random = &mut Random::seed_from_u64(seed);
        let behind = random.random_range(0..800);
        let disk = Replica::after(&log[..behind], seed).disk;
        let mut peer = Replica::after(&log[..800], seed + 1);
        let manifest = Manifest::decode(&peer.checkpoint().encode()).unwrap();
        loop {
            let own = Manifest::read(&*disk).unwrap().filter(|_| random.random());
            disk.fail_after(random.random_range(0..250));
            let is_installed = fetch_checkpoint(&*disk, &manifest, own.as_ref(), &[&peer.disk]).is_ok();
            disk.stop_failing();
            if is_installed || random.random() {
                disk.power_loss(&mut || random.random());
            }
            let restarted = Replica::start(&Arc::new(disk.copy())).unwrap();
            restarted.check(&log).unwrap();
            assert!(
                restarted.applied == 800 || (restarted.applied == behind && !is_installed),
                "seed {seed}"
            );
            if is_installed {
                break;
            }
        }
        let mut replica = Replica::start(&disk).unwrap();
        replica.run(&log, random).unwrap();
        peer.run(&log, random).unwrap();
        replica.assert_identical_to(&mut peer);
    }
}

#[test]
fn a_slow_fetch_from_a_busy_peer_finishes_by_keeping_what_it_has() {
    let log = random_log(3, 20_000);
    let random = &mut Random::seed_from_u64(3);
    let mut peer = Replica::after(&log[..2_000], 3);
    let disk = Arc::new(MemoryDisk::new());
    let ranges_a_round = all_ranges(&peer.checkpoint()).len() / 3;
    for round in 1.. {
        let manifest = peer.checkpoint();
        let missing = fetch::missing(&*disk, &manifest, None).unwrap();
        for range in missing.iter().take(ranges_a_round) {
            assert!(fetch_range(&*disk, *range, &[&peer.disk]).unwrap());
        }
        if missing.len() <= ranges_a_round {
            assert!(round > 2);
            fetch::install(&*disk, &manifest).unwrap();
            break;
        }
        peer.run(&log[..peer.applied + 20], random).unwrap();
    }
    Replica::start(&disk).unwrap().assert_identical_to(&mut peer);
}
