//! The real disk does what the simulator's does, so that what holds there holds here.

use rand::{Rng, SeedableRng, rngs::StdRng};
use sb_host::{Disk, MemoryDisk};
use sb_node::FileDisk;

/// More than are kept open.
const FILES: u32 = 400;

#[test]
fn any_operations_have_the_same_outcome_as_on_a_disk_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (real, model) = (FileDisk::open(&directory.path().join("data")).unwrap(), MemoryDisk::new());
    let mut random = StdRng::seed_from_u64(1);
    for step in 0..20_000 {
        let file = random.random_range(0..FILES);
        let other = ((file + random.random_range(1..FILES)) % FILES).to_string();
        let (file, choice, offset) =
            (file.to_string(), random.random_range(0..16), random.random_range(0..64));
        let bytes = vec![step as u8; random.random_range(1..32)];
        let outcome = |disk: &dyn Disk| {
            let mut read = vec![0; bytes.len()];
            let result = match choice {
                0 => disk.rename(&file, &other),
                1 => disk.remove(&file),
                2 => disk.truncate(&file, offset),
                3..10 => disk.write(&file, offset, &bytes),
                _ => disk.read(&file, offset, &mut read),
            };
            result.map(|()| read).map_err(|error| error.kind())
        };
        assert_eq!(outcome(&real), outcome(&model), "step {step}");
    }
    assert_eq!(real.list().unwrap(), model.list().unwrap());
}

#[test]
fn a_data_directory_has_one_user_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let first = FileDisk::open(directory.path()).unwrap();
    assert!(FileDisk::open(directory.path()).is_err());
    drop(first);
    assert!(FileDisk::open(directory.path()).is_ok());
}

#[test]
fn a_data_directory_is_waited_for_while_its_last_user_ends() {
    let directory = tempfile::tempdir().unwrap();
    let first = FileDisk::open(directory.path()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(50));
        drop(first);
    });
    assert!(FileDisk::open(directory.path()).is_ok());
}
