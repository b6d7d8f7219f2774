//! Drives the machine as a replica would, with jobs that run at random moments.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use sb_host::{Disk, MemoryDisk};
use sb_store::{FrameRange, Manifest, Store, StoreConfig, StoreError, StoreJob, Written, fetch};

use crate::machine::{Command, Machine, Random};

pub(crate) struct Replica {
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) store: Store,
    machine: Machine,
    pub(crate) applied: usize,
    /// The newest checkpoint that a job reported as durable.
    pub(crate) checkpointed: usize,
    queued: VecDeque<StoreJob>,
    done: VecDeque<Written>,
}

impl Replica {
    /// Starts from the disk's checkpoint, or else from genesis.
    pub(crate) fn start(disk: &Arc<MemoryDisk>) -> Result<Self, StoreError> {
        let (store, machine, applied) = match Manifest::read(&**disk)? {
            Some(manifest) => {
                let mut store = Store::open(disk.clone(), StoreConfig::TINY, &manifest)?;
                let machine = Machine::open(&mut store)?;
                (store, machine, index_of(&manifest))
            }
            None => {
                let mut store = Store::create(disk.clone(), StoreConfig::TINY)?;
                let machine = Machine::genesis(&mut store)?;
                (store, machine, 0)
            }
        };
        let (queued, done) = Default::default();
        Ok(Self { disk: disk.clone(), store, machine, applied, checkpointed: applied, queued, done })
    }

    /// A new replica that has applied and checkpointed all of `log`.
    pub(crate) fn after(log: &[Command], seed: u64) -> Self {
        let mut replica = Self::start(&Arc::default()).unwrap();
        replica.run(log, &mut Random::seed_from_u64(seed)).unwrap();
        replica.checkpoint();
        replica
    }

    /// Applies the rest of `log`.
    pub(crate) fn run(&mut self, log: &[Command], random: &mut Random) -> Result<(), StoreError> {
        while let Some(command) = log.get(self.applied) {
            self.machine.apply(&mut self.store, command);
            self.applied += 1;
            match random.random_range(0..100) {
                0..2 => self.queue_checkpoint(),
                2..20 => self.queued.extend(self.store.take_writes()),
                20..35 => self.run_job()?,
                35..50 => self.finish_job(),
                _ => {}
            }
        }
        Ok(())
    }

    pub(crate) fn checkpoint(&mut self) -> Manifest {
        self.queue_checkpoint();
        while !self.queued.is_empty() || !self.done.is_empty() {
            self.run_job().unwrap();
            self.finish_job();
        }
        Manifest::read(&*self.disk).unwrap().unwrap()
    }

    pub(crate) fn check(&self, log: &[Command]) -> Result<(), StoreError> {
        self.machine.check(&self.store, &log[..self.applied])
    }

    /// Asserts that both have the same checkpoint, down to the last byte of every frame.
    pub(crate) fn assert_identical_to(&mut self, other: &mut Self) {
        let manifest = self.checkpoint();
        assert_eq!(manifest, other.checkpoint());
        for range in all_ranges(&manifest) {
            let frames = fetch::serve(&*self.disk, range).unwrap();
            assert_eq!(frames.len(), range.bytes());
            assert_eq!(frames, fetch::serve(&*other.disk, range).unwrap(), "{range}");
        }
    }

    fn queue_checkpoint(&mut self) {
        self.queued.push_back(self.store.checkpoint(self.applied.to_le_bytes().to_vec(), "head"));
    }

    fn run_job(&mut self) -> Result<(), StoreError> {
        if let Some(job) = self.queued.pop_front() {
            let written = job.run()?;
            self.checkpointed = written.manifest().map_or(self.checkpointed, index_of);
            self.done.push_back(written);
        }
        Ok(())
    }

    fn finish_job(&mut self) {
        if let Some(written) = self.done.pop_front() {
            self.store.finish(&written);
        }
    }
}

fn index_of(manifest: &Manifest) -> usize {
    usize::from_le_bytes(manifest.metadata[..].try_into().unwrap())
}

pub(crate) fn all_ranges(manifest: &Manifest) -> Vec<FrameRange> {
    fetch::missing(&MemoryDisk::new(), manifest, None).unwrap()
}

/// Gets a range from whichever of `peers` have its frames. Returns whether it got them all.
pub(crate) fn fetch_range(
    disk: &dyn Disk,
    mut range: FrameRange,
    peers: &[&MemoryDisk],
) -> std::io::Result<bool> {
    while let Some(frames) = peers.iter().find_map(|peer| fetch::serve(*peer, range).ok()) {
        match fetch::accept(disk, [(range, frames)])?.pop() {
            Some(rest) => range = rest,
            None => return Ok(true),
        }
    }
    Ok(false)
}

/// Fetches and installs a checkpoint. Returns how many bytes that took.
pub(crate) fn fetch_checkpoint(
    disk: &dyn Disk,
    manifest: &Manifest,
    trusted: Option<&Manifest>,
    peers: &[&MemoryDisk],
) -> std::io::Result<usize> {
    fetch::recover(disk)?;
    let missing = fetch::missing(disk, manifest, trusted)?;
    for range in &missing {
        assert!(fetch_range(disk, *range, peers)?, "no peer has {range}");
    }
    fetch::install(disk, manifest)?;
    Ok(missing.iter().map(|range| range.bytes()).sum())
}
