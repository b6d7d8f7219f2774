//! A machine that has been loaded, with its store.

use std::sync::Arc;

use sb_host::{Disk, Host, Lane};
use sb_protocol::wire;
use sb_store::{Gap, Store, StoreError};

use super::{Checkpoint, StoreNews, backfill::Backfill, recall::Recalled, scrub::Scrub, spawn};
use crate::{
    Download, Entry, Fingerprint, Machine, Payload, ReplicaConfig, archive::End, consensus::Consensus,
    fingerprint::FINGERPRINTS, log::SnapshotMeta,
};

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
    pub(super) recalled: Recalled,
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
            recalled: Recalled::default(),
            backfill: Gap::read(&*disk)?.map(|gap| Backfill::new(gap, &checkpoint.manifest)),
        };
        Ok((running, checkpoint))
    }

    /// Applies the `entry` with which the log has this `end`. Returns the machine's answer if it was a command.
    pub(super) fn apply(&mut self, entry: &Entry, end: End) -> Option<M::Applied> {
        let Self { machine, store, applied, .. } = self;
        if end.is_hashed() && !applied.archival.end.is_hashed() {
            store.begin_hashing();
        }
        applied.position = entry.position;
        applied.lineage.extend(entry);
        applied.archival.extend(entry, end);
        entry.payload.members().into_iter().for_each(|members| applied.members.clone_from(members));
        if end.is_hashed() {
            let needed = applied.archival.heard_at.values().copied().min().unwrap_or(end.index());
            FINGERPRINTS.push(store, end.index(), Fingerprint::of(&end).0.to_le_bytes(), needed);
        }
        let mut answer = None;
        for command in entry.payload.commands() {
            answer = Some(machine.apply(store, command));
        }
        self.fresh_bytes += entry.bytes();
        self.digest = machine.digest() ^ store.digest();
        answer.filter(|_| matches!(entry.payload, Payload::Command(_)))
    }

    /// Whether its writes may take their time. Frames that are fetched are written on the same lane.
    pub(super) fn has_lane_to_itself(&self, download: &Download) -> bool {
        self.backfill.is_none() && download.ranges_left() == 0
    }

    /// A state that is in dispute is not kept, so that a corrected program can apply the log again.
    pub(super) fn checkpoint(&mut self, host: &mut dyn Host, consensus: &Consensus, is_spread: bool) {
        if !self.is_checkpointing && consensus.disputed_by().is_empty() {
            (self.is_checkpointing, self.fresh_bytes, self.checkpointed_at_ms) = (true, 0, host.uptime_ms());
            let (job, encode_head) = (
                self.store.checkpoint(wire::encode(&self.applied), "").spread(is_spread),
                self.machine.head(),
            );
            spawn(host, Lane::Store, move || Ok(StoreNews::Written(job.with_head(encode_head()).run()?)));
        }
    }
}
