//! The machine and its store: loading, applying, checkpoints, and fetching from peers.
//!
//! Every job that changes the store's files runs on `Lane::Store`, so none overtakes another.

mod arrived;
mod backfill;
mod checkpoint;
mod diverged;
mod download;
mod fetch;
mod head;
mod recall;
mod request;
mod running;
mod scrub;
mod signing;
mod transfer;

use std::{any::Any, collections::BTreeMap, sync::Arc};

pub use arrived::{Accepted, Arrived};
use bytes::Bytes;
pub use checkpoint::Checkpoint;
pub(crate) use checkpoint::fatal;
pub(crate) use diverged::has_diverged;
pub use download::Download;
pub use head::HeadDownload;
use sb_host::{Channel, Disk, Fatal, Host, Lane, Point};
use sb_protocol::NodeId;
use sb_store::{FrameRange, Store, StoreError};
pub use signing::RangeHashes;

use self::{
    fetch::{Fetch, Target},
    running::Running,
    signing::Signing,
    transfer::OfferedHead,
};
use crate::{
    Fingerprint, Machine, ReplicaConfig, Standing,
    archive::End,
    consensus::{Consensus, Local},
    job,
    log::{Entry, Position, SnapshotMeta},
    wal::Recovered,
};

/// A checkpoint is made without waiting for a quiet moment once it is this many times overdue.
const MAX_OVERDUE: u64 = 4;
/// Nothing is applied while this much waits to be written to the store.
const MAX_UNWRITTEN_BYTES: u64 = 1 << 30;
/// The most damaged ranges being mended in place. Others will be reported when next they are read.
const MAX_MENDING: usize = 1024;
/// The scrub looks for no more damage while this many ranges are being mended.
const SCRUB_PAUSES_AT: usize = 64;

/// What one of the applier's jobs has done.
pub(crate) enum StoreNews {
    /// A `Running<M>`, and the checkpoint that it is at.
    Loaded(Box<dyn Any + Send>, Checkpoint),
    LoadFoundDamage,
    Written(sb_store::Written),
    Nothing,
    Erased,
    Scrubbed(Vec<FrameRange>),
    /// The history in these ranges is not on the disk yet.
    Lacking(Vec<FrameRange>),
    Backfilled,
    Surveyed(Box<Target>, Vec<FrameRange>),
    Accepted(Accepted),
    Installed(Checkpoint),
    /// What a recovery has fetched is not what its group signed.
    Forged,
    Signed(Result<(Checkpoint, RangeHashes), FrameRange>),
    /// The log's fingerprint at an index, or the range that could not be read.
    Recalled(u64, Result<Fingerprint, FrameRange>),
    Served {
        to: NodeId,
        message: Bytes,
        lacking: Option<FrameRange>,
    },
}

fn spawn(host: &mut dyn Host, lane: Lane, work: impl FnOnce() -> Result<StoreNews, Fatal> + Send + 'static) {
    job::spawn(host, lane, work);
}

/// What was on the disk at a start.
pub(crate) struct Started {
    pub(crate) log: Recovered,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) is_checkpoint_damaged: bool,
    pub(crate) has_diverged: bool,
}

pub(crate) struct Applier<M: Machine> {
    config: ReplicaConfig,
    disk: Arc<dyn Disk>,
    setup: Arc<M::Setup>,
    /// Where the log begins without a checkpoint. It has no members unless this is a founder.
    founding: SnapshotMeta,
    state: State<M>,
    /// The checkpoint that is on the disk.
    checkpoint: Option<Checkpoint>,
    /// Whether loading it has failed.
    is_damaged: bool,
    /// The ranges of a fetch, or else those being mended in place.
    download: Download,
    serving: usize,
    /// By the peer or archive that is fetching it.
    offered_heads: BTreeMap<NodeId, OfferedHead>,
    signing: Signing,
}

enum State<M> {
    Loading,
    Running(Box<Running<M>>),
    Fetching(Fetch),
    /// The store differs from the group's, and has been given up.
    Diverged,
    /// It is being erased, to be fetched anew.
    Erasing,
}

impl<M: Machine> Applier<M> {
    pub(crate) fn new(
        config: ReplicaConfig,
        disk: Arc<dyn Disk>,
        setup: Arc<M::Setup>,
        founding: SnapshotMeta,
    ) -> Self {
        let (state, download) = (State::Loading, Download::default());
        Self {
            config,
            disk,
            setup,
            founding,
            state,
            checkpoint: None,
            is_damaged: false,
            download,
            serving: 0,
            offered_heads: BTreeMap::new(),
            signing: Signing::default(),
        }
    }

    /// Begins with the checkpoint that the disk holds. Returns where it puts the log's start.
    pub(crate) fn start(&mut self, host: &mut dyn Host, started: &Started) -> SnapshotMeta {
        let was_lost = started.is_checkpoint_damaged;
        self.checkpoint = started.checkpoint.clone().filter(|_| !started.has_diverged);
        if was_lost {
            host.reach(Point::DamageFound);
        }
        if started.has_diverged {
            self.state = State::Diverged;
        } else if self.checkpoint.is_some() || (self.is_founder() && !was_lost) {
            self.load(host);
        } else {
            self.begin_fetch(host);
        }
        started.checkpoint.as_ref().map_or(&self.founding, |checkpoint| &checkpoint.snapshot_meta).clone()
    }

    fn load(&mut self, host: &mut dyn Host) {
        (self.state, self.download) = (State::Loading, Download::default());
        let (disk, config, setup) = (self.disk.clone(), self.config.clone(), self.setup.clone());
        let start = self.checkpoint.clone().ok_or_else(|| self.founding.clone());
        // A fetch mends only live state, so a manifest that sends the load anywhere else would be tried for ever.
        let live = self.checkpoint.as_ref().map(|checkpoint| checkpoint.manifest.live_state());
        let can_mend = move |range| live.as_ref().is_none_or(|live| live.needs(range).is_some());
        spawn(host, Lane::Store, move || match Running::<M>::load(disk, &config, &setup, start) {
            Ok((running, checkpoint)) => Ok(StoreNews::Loaded(Box::new(running), checkpoint)),
            Err(error @ StoreError::Damaged { range }) if can_mend(range) => {
                tracing::warn!(node = %config.id, %error, "the store is damaged");
                Ok(StoreNews::LoadFoundDamage)
            }
            Err(error) => Err(fatal(error)),
        });
    }

    /// Drops the machine, if there is one, and all that was being fetched.
    fn leave_for(&mut self, host: &mut dyn Host, state: State<M>) {
        self.download = Download::default();
        if let State::Running(running) = std::mem::replace(&mut self.state, state) {
            // Freeing millions of entries takes long enough to miss a heartbeat.
            spawn(host, Lane::Store, move || {
                drop(running);
                Ok(StoreNews::Nothing)
            });
        }
    }

    pub(crate) fn hear(&mut self, host: &mut dyn Host, consensus: &mut Consensus, news: StoreNews) {
        match news {
            StoreNews::Loaded(running, checkpoint) => {
                let mut running: Box<Running<M>> = running.downcast().expect("`load` made it");
                running.checkpointed_at_ms = host.uptime_ms();
                (self.state, self.checkpoint) = (State::Running(running), Some(checkpoint));
            }
            StoreNews::LoadFoundDamage => {
                host.reach(Point::DamageFound);
                self.is_damaged = true;
                match self.checkpoint.clone() {
                    Some(own) => self.survey(host, Target::own(own)),
                    None => self.begin_fetch(host),
                }
            }
            StoreNews::Written(written) => self.written(host, &written),
            StoreNews::Nothing => {}
            StoreNews::Erased => self.begin_fetch(host),
            StoreNews::Scrubbed(damage) => {
                if let State::Running(running) = &mut self.state {
                    running.scrub.rest(host.uptime_ms());
                }
                damage.into_iter().for_each(|range| self.repair(host, range));
            }
            StoreNews::Lacking(ranges) => {
                if let State::Running(running) = &mut self.state {
                    running.backfill.as_mut().expect("it asked").is_busy = false;
                    self.download.extend(ranges);
                }
            }
            StoreNews::Backfilled => {
                if let State::Running(running) = &mut self.state {
                    tracing::info!(node = %self.config.id, "its history is whole");
                    running.backfill = None;
                }
            }
            StoreNews::Surveyed(target, missing) => self.surveyed(target, missing),
            StoreNews::Accepted(accepted) => self.download.written(accepted, host.uptime_ms()),
            StoreNews::Installed(checkpoint) => self.installed(host, consensus, checkpoint),
            StoreNews::Forged => {
                consensus.distrust_source();
                self.rebuild(host);
            }
            StoreNews::Signed(result) => self.signed(host, result),
            StoreNews::Recalled(index, result) => self.hear_recalled(host, consensus, index, result),
            StoreNews::Served { to, message, lacking } => {
                self.serving -= 1;
                host.send(to, Channel::Replication, message);
                lacking.into_iter().for_each(|range| self.repair(host, range));
            }
        }
    }

    fn written(&mut self, host: &mut dyn Host, written: &sb_store::Written) {
        match &mut self.state {
            State::Running(running) => {
                running.store.finish(written);
                running.is_checkpointing &= written.manifest().is_none();
            }
            State::Diverged | State::Erasing => return,
            State::Loading | State::Fetching(_) => {}
        }
        if let Some(manifest) = written.manifest() {
            self.checkpoint = Some(Checkpoint::new(manifest.clone()).expect("this replica made it"));
            host.reach(Point::Checkpointed);
        }
    }

    /// Fetches a damaged range again, while the machine runs.
    pub(crate) fn repair(&mut self, host: &mut dyn Host, range: FrameRange) {
        if let State::Running(running) = &self.state
            && let Some(range) = running.store.needs(range)
            && self.download.ranges_left() < MAX_MENDING
            && self.download.want(range)
            && running.backfill.as_ref().is_none_or(|backfill| !backfill.gap.may_include(range))
        {
            tracing::warn!(node = %self.config.id, %range, "mending damage");
            host.reach(Point::DamageFound);
        }
    }

    /// Does all that is due. The machine is dropped only if `may_drop`.
    pub(crate) fn advance(&mut self, host: &mut dyn Host, consensus: &mut Consensus, may_drop: bool) {
        self.offered_heads.retain(|_, offered| host.uptime_ms() < offered.until_ms);
        if may_drop && self.machine().is_some() && consensus.is_outvoted() {
            self.give_up_state(host);
        }
        if let State::Running(running) = &mut self.state {
            let is_overdue =
                running.fresh_bytes >= self.config.checkpoint_after_bytes.saturating_mul(MAX_OVERDUE);
            // Archives need a checkpoint that has a hash, and new members one of the present generation.
            let (end, era) = (running.applied.archival.end, |end: End| (end.is_hashed(), end.generation));
            let is_outdated =
                end.lead != 0 && self.checkpoint.as_ref().is_some_and(|it| era(it.end()) != era(end));
            if is_overdue || is_outdated {
                running.checkpoint(host, consensus, false);
            }
            if let Some(job) = running.store.take_writes() {
                let job = job.spread(running.has_lane_to_itself(&self.download));
                spawn(host, Lane::Store, move || Ok(StoreNews::Written(job.run()?)));
            }
            self.download.retain(|range| running.store.needs(range));
            // What is lost for good must leave room to ask for what is read next.
            if self.download.ranges_left() >= MAX_MENDING {
                self.download.give_up_one(&consensus.other_holders());
            }
            if let Some(backfill) = &mut running.backfill {
                let others = consensus.possible_holders();
                backfill.advance(host, (&self.disk, &running.store), &self.download, &others);
            } else if self.download.ranges_left() < SCRUB_PAUSES_AT {
                running.scrub.advance(host, &self.disk);
            }
            if may_drop && consensus.is_stranded() {
                self.begin_fetch(host);
            } else if self.download.ranges_left() == 0 {
                return;
            }
        }
        if self.download.ranges_left() > 0 {
            self.download.take_last_copies(&consensus.possible_holders());
        }
        if let Some(arrived) = self.download.take_arrived(self.config.id.group) {
            // A fetch gets only live state, which is checked against the group's signature when it is whole.
            let (disk, arrived) = (self.disk.clone(), arrived.believing(|_| self.machine().is_none()));
            let own = self.checkpoint.as_ref().map(|own| own.manifest.clone());
            spawn(host, Lane::Store, move || Ok(StoreNews::Accepted(arrived.write(&*disk, own.as_slice())?)));
        }
        let sources = consensus.sources(host.uptime_ms());
        self.download.wait_for_links(host);
        self.download.ask(host.uptime_ms(), &sources, |to, request| request.send(host, self.config.id, to));
        self.advance_fetch(host, consensus, &sources);
    }

    pub(crate) fn wake_at_ms(&self) -> u64 {
        let state_at_ms = match &self.state {
            State::Fetching(fetch) => fetch.wake_at_ms(),
            State::Running(running)
                if running.backfill.is_none() && self.download.ranges_left() < SCRUB_PAUSES_AT =>
            {
                running.scrub.wake_at_ms()
            }
            _ => u64::MAX,
        };
        state_at_ms.min(self.download.wake_at_ms())
    }

    /// The index of the next entry to apply, unless the machine cannot take one now.
    pub(crate) fn next_index(&self) -> Option<u64> {
        let State::Running(running) = &self.state else { return None };
        (running.store.unwritten_bytes() < MAX_UNWRITTEN_BYTES).then_some(running.applied.position.index + 1)
    }

    /// Applies the next entry, with which the log has this `end`, if that is known already. Returns the machine's
    /// answer if the entry was a command.
    pub(crate) fn apply(&mut self, entry: &Entry, end: Option<End>) -> Option<M::Applied> {
        let State::Running(running) = &mut self.state else { unreachable!("`next_index` named the entry") };
        assert_eq!(entry.previous(), running.applied.position, "entries are applied in order");
        let end = end.unwrap_or_else(|| running.applied.archival.end.then(entry));
        running.apply(entry, end)
    }

    pub(crate) fn checkpoint_if_due(&mut self, host: &mut dyn Host, consensus: &Consensus) {
        let State::Running(running) = &mut self.state else { return };
        let is_old = host.uptime_ms() - running.checkpointed_at_ms >= self.config.checkpoint_after_ms;
        if running.fresh_bytes >= self.config.checkpoint_after_bytes || (is_old && running.fresh_bytes > 0) {
            running.checkpoint(host, consensus, running.has_lane_to_itself(&self.download));
        }
    }

    pub(crate) fn machine(&self) -> Option<(&M, &Store)> {
        let State::Running(running) = &self.state else { return None };
        Some((&running.machine, &running.store))
    }

    pub(crate) fn machine_mut(&mut self) -> Option<&mut M> {
        let State::Running(running) = &mut self.state else { return None };
        Some(&mut running.machine)
    }

    /// What the machine has applied.
    pub(crate) fn applied(&self) -> Option<&SnapshotMeta> {
        let State::Running(running) = &self.state else { return None };
        Some(&running.applied)
    }

    pub(crate) fn is_founder(&self) -> bool {
        self.founding.position == Position::FOUNDED
    }

    pub(crate) fn local(&self) -> Local {
        let checkpoint = self.checkpoint.as_ref().map(Checkpoint::end).unwrap_or_default();
        let lacks_frames = self.lacks_history() || self.download.ranges_left() > 0;
        let absent = |why| Local {
            absence: Some(why),
            applied: checkpoint.index(),
            digest: None,
            checkpoint,
            lacks_frames,
        };
        match &self.state {
            State::Loading => absent(Standing::Loading),
            State::Fetching(_) | State::Erasing => absent(Standing::Fetching),
            State::Diverged => absent(Standing::Diverged),
            State::Running(running) => {
                let (applied, digest) = (running.applied.position.index, Some(running.digest));
                Local { absence: None, applied, digest, checkpoint, lacks_frames }
            }
        }
    }

    pub(crate) fn bytes_to_fetch(&self) -> u64 {
        let head_bytes = if let State::Fetching(fetch) = &self.state { fetch.head_bytes_left() } else { 0 };
        self.download.bytes_left().saturating_add(head_bytes)
    }

    /// Whether a job is under way whose result will change its state.
    pub(crate) fn is_changing(&self) -> bool {
        match &self.state {
            State::Loading | State::Erasing => true,
            State::Fetching(fetch) => fetch.is_working(),
            State::Running(_) | State::Diverged => false,
        }
    }

    pub(crate) fn lacks_history(&self) -> bool {
        matches!(&self.state, State::Running(running) if running.backfill.is_some())
    }

    fn checkpoint_index(&self) -> u64 {
        self.checkpoint.as_ref().map_or(0, Checkpoint::index)
    }
}
