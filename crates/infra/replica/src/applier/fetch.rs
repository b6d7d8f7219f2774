//! Bringing the disk to a checkpoint: a peer's newer one, or its own damaged one.
//!
//! The machine is dropped first, so there are never two in memory. Only live state is fetched here,
//! and of that only what the disk lacks: history follows once the machine runs. A fetch that cannot
//! finish turns to another checkpoint, keeps what it has, and looks only at what is new.

use std::mem;

use bytes::Bytes;
use sb_host::{Host, Lane, Point};
use sb_protocol::{Keyring, NodeId};
use sb_store::{FrameRange, Gap, StoreError, fetch};

use super::{Applier, Checkpoint, State, StoreNews, download::Download, fatal, head::HeadDownload, spawn};
use crate::{Machine, Transfer, consensus::Consensus};

/// A fetch that is getting nowhere asks for a manifest this often.
const ASK_EVERY_MS: u64 = 100;
/// After this long it goes back to what the disk held, if that is of any use.
const GIVE_UP_MS: u64 = 3_000;

pub(super) struct Fetch {
    step: Step,
    ask_at_ms: u64,
    stuck_since_ms: Option<u64>,
}

enum Step {
    /// No checkpoint has been chosen.
    Asking,
    /// A job is surveying the disk, or installing the checkpoint.
    Working,
    Downloading(Box<Target>),
}

/// A checkpoint that is being fetched.
pub(crate) struct Target {
    /// It gets its head when it is installed.
    pub(super) checkpoint: Checkpoint,
    pub(super) head: HeadDownload,
    pub(super) is_from_archive: bool,
}

impl Target {
    pub(super) fn own(checkpoint: Checkpoint) -> Self {
        Self {
            head: HeadDownload::whole(checkpoint.manifest.head.clone()),
            checkpoint,
            is_from_archive: false,
        }
    }
}

impl Fetch {
    pub(super) fn wake_at_ms(&self) -> u64 {
        let ask_at_ms = if self.stuck_since_ms.is_some() { self.ask_at_ms } else { u64::MAX };
        self.target().map_or(ask_at_ms, |target| target.head.wake_at_ms().min(ask_at_ms))
    }

    pub(super) fn head_bytes_left(&self) -> u64 {
        self.target().map_or(0, |target| target.head.bytes_left())
    }

    pub(super) fn hear_head(&mut self, from: NodeId, index: u64, offset: u64, piece: Bytes, now_ms: u64) {
        if let Step::Downloading(target) = &mut self.step {
            target.head.hear(from, index, offset, piece, now_ms);
        }
    }

    pub(super) fn is_working(&self) -> bool {
        matches!(self.step, Step::Working)
    }

    fn target(&self) -> Option<&Target> {
        if let Step::Downloading(target) = &self.step { Some(target) } else { None }
    }
}

impl<M: Machine> Applier<M> {
    /// Drops the machine, if there is one, and looks for a peer's checkpoint.
    pub(super) fn begin_fetch(&mut self, host: &mut dyn Host) {
        tracing::info!(node = %self.config.id, "fetching a checkpoint");
        self.leave_for(host, fetching(Step::Asking));
    }

    /// Leaves the present step for a job. Returns the checkpoint that was being downloaded, if any.
    fn begin_job(&mut self) -> Option<Box<Target>> {
        self.download = Download::default();
        match mem::replace(&mut self.state, fetching(Step::Working)) {
            State::Fetching(Fetch { step: Step::Downloading(target), .. }) => Some(target),
            _ => None,
        }
    }

    /// Finds out what the disk lacks of the live state of `target`.
    pub(super) fn survey(&mut self, host: &mut dyn Host, target: Target) {
        let (disk, live) = (self.disk.clone(), target.checkpoint.manifest.live_state());
        let left: Vec<_> = self.download.ranges().filter_map(|&range| live.needs(range)).collect();
        // The disk holds all of the last target but for what was left of it.
        let own = self.checkpoint.clone().filter(|_| !self.is_damaged);
        let known = self.begin_job().map(|last| last.checkpoint).or(own);
        spawn(host, Lane::Store, move || {
            let new = fetch::missing(&*disk, &live, known.as_ref().map(|known| &known.manifest))?;
            Ok(StoreNews::Surveyed(Box::new(target), [left, new].concat()))
        });
    }

    pub(super) fn surveyed(&mut self, target: Box<Target>, missing: Vec<FrameRange>) {
        self.download.extend(missing);
        self.state = fetching(Step::Downloading(target));
    }

    /// A checkpoint from an archive must be signed by a key of `keyring`.
    fn install(&mut self, host: &mut dyn Host, keyring: Option<Keyring>) {
        let Target { mut checkpoint, head, is_from_archive } =
            *self.begin_job().expect("it has been downloaded");
        let (disk, own) = (self.disk.clone(), self.checkpoint.clone());
        spawn(host, Lane::Store, move || {
            checkpoint.manifest.head = head.join();
            match keyring.filter(|_| is_from_archive).map_or(Ok(true), |it| checkpoint.is_signed(&it, &*disk))
            {
                Ok(true) => {}
                Ok(false) | Err(StoreError::Damaged { .. }) => return Ok(StoreNews::Forged),
                Err(error) => return Err(fatal(error)),
            }
            Gap::open(&*disk, own.as_ref().map(|own| &own.manifest), &checkpoint.manifest)?;
            fetch::install(&*disk, &checkpoint.manifest)?;
            Ok(StoreNews::Installed(checkpoint))
        });
    }

    pub(super) fn installed(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        checkpoint: Checkpoint,
    ) {
        if checkpoint.index() > self.checkpoint_index() {
            host.reach(Point::CheckpointFetched);
        }
        consensus.adopt_checkpoint(&checkpoint.snapshot_meta);
        (self.checkpoint, self.is_damaged) = (Some(checkpoint), false);
        self.load(host);
    }

    /// The lowest index at which a peer's checkpoint is worth having now.
    fn least_useful_index(&self, consensus: &Consensus) -> Option<u64> {
        let State::Fetching(fetch @ Fetch { stuck_since_ms: Some(_), .. }) = &self.state else { return None };
        // If only its head is lacking, another peer's checkpoint need not be newer.
        let tried = fetch.target().filter(|_| self.download.ranges_left() > 0);
        let tried = tried.map_or(0, |target| target.checkpoint.index());
        let stranded = if consensus.is_stranded() { consensus.commit() } else { 0 };
        Some((1 + tried.max(stranded).max(self.checkpoint_index())).max(consensus.log().base().index))
    }

    pub(super) fn consider_offer(&mut self, host: &mut dyn Host, consensus: &Consensus, offered: Target) {
        if self.least_useful_index(consensus).is_none_or(|least| offered.checkpoint.index() < least) {
            return;
        }
        // A fetch keeps the disk's own frames, and takes the peer's digest for them.
        let lineage = &offered.checkpoint.snapshot_meta.lineage;
        if self.checkpoint.as_ref().is_none_or(|own| lineage.continues(&own.snapshot_meta.lineage)) {
            self.survey(host, offered);
        } else {
            self.give_up_state(host);
        }
    }

    pub(super) fn advance_fetch(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        sources: &[NodeId],
    ) {
        let now_ms = host.uptime_ms();
        let State::Fetching(fetch) = &mut self.state else { return };
        let (is_stuck, is_done) = match &mut fetch.step {
            Step::Asking => (true, false),
            Step::Working => (false, false),
            Step::Downloading(target) => {
                target.head.wait_for_link(host);
                target.head.ask(now_ms, |to, request| request.send(host, self.config.id, to));
                let is_stuck = self.download.is_stuck(sources) || target.head.is_stuck(sources);
                (is_stuck, self.download.ranges_left() == 0 && target.head.bytes_left() == 0)
            }
        };
        fetch.stuck_since_ms = fetch.stuck_since_ms.or(Some(now_ms)).filter(|_| is_stuck);
        let has_given_up = fetch.stuck_since_ms.is_some_and(|since_ms| now_ms >= since_ms + GIVE_UP_MS);
        if is_done {
            self.install(host, consensus.archives().map(|archives| archives.keyring.clone()));
        } else if is_stuck && now_ms >= fetch.ask_at_ms {
            fetch.ask_at_ms = now_ms + ASK_EVERY_MS;
            if !(has_given_up && self.fall_back(host, consensus)) {
                self.ask_for_manifest(host, consensus);
            }
        }
    }

    fn ask_for_manifest(&self, host: &mut dyn Host, consensus: &Consensus) {
        if let Some(least) = self.least_useful_index(consensus)
            && let Some(source) = consensus.source_of_checkpoint(least, host.uptime_ms())
        {
            Transfer::WantManifest.send(host, self.config.id, source);
        }
    }

    /// Turns to the disk's own checkpoint, or to the genesis. Returns whether there was one to turn to.
    fn fall_back(&mut self, host: &mut dyn Host, consensus: &mut Consensus) -> bool {
        match &self.checkpoint {
            Some(own) if self.is_damaged => self.survey(host, Target::own(own.clone())),
            Some(_) => self.load(host),
            None if consensus.has_whole_log() && !self.founding.members.voters.is_empty() => self.load(host),
            None => return false,
        }
        consensus.forget_stranding();
        true
    }
}

fn fetching<M>(step: Step) -> State<M> {
    State::Fetching(Fetch { step, ask_at_ms: 0, stuck_since_ms: None })
}
