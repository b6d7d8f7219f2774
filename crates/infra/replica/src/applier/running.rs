//! A machine that has been loaded, with its store.

use std::sync::Arc;

use sb_host::{Disk, Host, Lane};
use sb_protocol::wire;
use sb_store::{Gap, Store, StoreError};

use super::{Checkpoint, StoreNews, backfill::Backfill, scrub::Scrub, spawn};
use crate::{Machine, ReplicaConfig, consensus::Consensus, log::SnapshotMeta};

pub(super) struct Running<M> {
    pub(super) machine: M,
    pub(super) store: Store,
    pub(super) applied: SnapshotMeta,
    /// The machine's and the store's, after that entry.
    pub(super) digest: u64,
    /// The log applied since the last checkpoint was begun, and when that was.
    pub(super) fresh_bytes: u64,
    pub(super) checkpointed_at_ms: u64,
    pub(super) is_checkpointing: bool,
    pub(super) scrub: Scrub,
    /// Present while the disk lacks history that the checkpoint names.
    pub(super) backfill: Option<Backfill>,
}

impl<M: Machine> Running<M> {
    /// The machine at `checkpoint`, or else at its genesis, which is checkpointed. Blocks.
    pub(super) fn load(
        disk: Arc<dyn Disk>,
        config: &ReplicaConfig,
        setup: &M::Setup,
        start: Result<Checkpoint, SnapshotMeta>,
    ) -> Result<(Self, Checkpoint), StoreError> {
        let scrub = start.as_ref().map(|checkpoint| Scrub::of(&checkpoint.manifest)).unwrap_or_default();
        let (machine, mut store, checkpoint) = match start {
            Ok(checkpoint) => {
                let mut store = Store::open(disk.clone(), config.store, &checkpoint.manifest)?;
                (M::restore(setup, &mut store, &checkpoint.manifest.head)?, store, checkpoint)
            }
            Err(founding) => {
                let mut store = Store::create(disk.clone(), config.store)?;
                let machine = M::genesis(setup, &mut store)?;
                let written = store.checkpoint(wire::encode(&founding), machine.head()()).run()?;
                store.finish(&written);
                let manifest = written.manifest().expect("the job was a checkpoint").clone();
                (machine, store, Checkpoint::new(manifest)?)
            }
        };
        let applied = checkpoint.snapshot_meta.clone();
        let running = Self {
            digest: machine.digest() ^ store.digest(),
            machine,
            store,
            applied,
            fresh_bytes: 0,
            checkpointed_at_ms: 0,
            is_checkpointing: false,
            scrub,
            backfill: Gap::read(&*disk)?.map(|gap| Backfill::new(gap, &checkpoint.manifest)),
        };
        Ok((running, checkpoint))
    }

    pub(super) fn apply(&mut self, command: &[u8]) -> M::Applied {
        let applied = self.machine.apply(&mut self.store, command);
        self.digest = self.machine.digest() ^ self.store.digest();
        applied
    }

    /// A state that is in dispute is not kept, so that a corrected program can apply the log again.
    pub(super) fn checkpoint(&mut self, host: &mut dyn Host, consensus: &Consensus) {
        if !self.is_checkpointing && consensus.disputed_by().is_empty() {
            (self.is_checkpointing, self.fresh_bytes, self.checkpointed_at_ms) = (true, 0, host.uptime_ms());
            let (job, encode_head) =
                (self.store.checkpoint(wire::encode(&self.applied), ""), self.machine.head());
            spawn(host, Lane::Store, move || Ok(StoreNews::Written(job.with_head(encode_head()).run()?)));
        }
    }
}
