//! Bringing the disk to a checkpoint: a peer's newer one, or its own damaged one.
//!
//! The machine is dropped first, so there are never two in memory. Only what the disk lacks is
//! fetched, and a fetch that cannot finish turns to another checkpoint and keeps what it has.

use sb_host::{Host, Lane, Point};
use sb_store::{FrameRange, fetch};

use super::{Checkpoint, Keeper, State, StoreNews, Transfer, download::Download, spawn};
use crate::{Machine, consensus::Consensus, message::Message};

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
    Downloading(Box<Checkpoint>),
}

impl Fetch {
    pub(super) fn wake_at_ms(&self) -> u64 {
        if self.stuck_since_ms.is_some() { self.ask_at_ms } else { u64::MAX }
    }
}

impl<M: Machine> Keeper<M> {
    /// Drops the machine, if there is one, and looks for a peer's checkpoint.
    pub(super) fn begin_fetch(&mut self, host: &mut dyn Host) {
        tracing::info!(node = %self.config.id, "fetching a checkpoint");
        self.leave_for(host, fetching(Step::Asking));
    }

    /// Finds out what the disk lacks of `target`.
    pub(super) fn survey(&mut self, host: &mut dyn Host, target: Checkpoint) {
        self.download = Download::default();
        self.state = fetching(Step::Working);
        let disk = self.disk.clone();
        let trusted = self.checkpoint.as_ref().filter(|_| !self.is_damaged).map(|own| own.manifest.clone());
        spawn(host, Lane::Store, move || {
            let missing = fetch::missing(&*disk, &target.manifest, trusted.as_ref())?;
            Ok(StoreNews::Surveyed(target, missing))
        });
    }

    pub(super) fn surveyed(&mut self, target: Checkpoint, missing: Vec<FrameRange>) {
        self.download = Download::of(missing);
        self.state = fetching(Step::Downloading(Box::new(target)));
    }

    fn install(&mut self, host: &mut dyn Host, target: Checkpoint) {
        (self.state, self.download) = (fetching(Step::Working), Download::default());
        let disk = self.disk.clone();
        spawn(host, Lane::Store, move || {
            fetch::install(&*disk, &target.manifest)?;
            Ok(StoreNews::Installed(target))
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
        consensus.adopt_checkpoint(&checkpoint.anchor);
        (self.checkpoint, self.is_damaged) = (Some(checkpoint), false);
        self.load(host);
    }

    /// The lowest index at which a peer's checkpoint is worth having now.
    fn least_useful_index(&self, consensus: &Consensus) -> Option<u64> {
        let State::Fetching(Fetch { step, stuck_since_ms: Some(_), .. }) = &self.state else { return None };
        let tried = if let Step::Downloading(target) = step { target.index() } else { 0 };
        let stranded = if consensus.is_stranded() { consensus.commit() } else { 0 };
        Some((1 + tried.max(stranded).max(self.checkpoint_index())).max(consensus.log().base().index))
    }

    pub(super) fn consider_offer(&mut self, host: &mut dyn Host, consensus: &Consensus, offered: Checkpoint) {
        if self.least_useful_index(consensus).is_some_and(|least| offered.index() >= least) {
            self.survey(host, offered);
        }
    }

    pub(super) fn advance_fetch(&mut self, host: &mut dyn Host, consensus: &mut Consensus, sources: &[u16]) {
        let now_ms = host.uptime_ms();
        let State::Fetching(fetch) = &mut self.state else { return };
        let (left, unobtainable) = (self.download.ranges_left(), self.download.unobtainable(sources));
        let is_stuck = matches!(fetch.step, Step::Asking) || unobtainable > 0;
        fetch.stuck_since_ms = fetch.stuck_since_ms.or(Some(now_ms)).filter(|_| is_stuck);
        let has_given_up = fetch.stuck_since_ms.is_some_and(|since_ms| now_ms >= since_ms + GIVE_UP_MS);
        // What nobody has may be old history, without which the machine runs all the same.
        let leader_answers = consensus.leader().is_some_and(|leader| sources.contains(&leader));
        let has_nothing_to_lose =
            self.checkpoint.is_none() || self.is_damaged || (consensus.is_stranded() && leader_answers);
        let is_worth_a_try =
            has_given_up && has_nothing_to_lose && unobtainable == left && !sources.is_empty();

        if let Step::Downloading(target) = &fetch.step
            && (left == 0 || is_worth_a_try)
        {
            let target = Checkpoint::clone(target);
            self.install(host, target);
        } else if is_stuck && now_ms >= fetch.ask_at_ms {
            fetch.ask_at_ms = now_ms + ASK_EVERY_MS;
            if !(has_given_up && self.fall_back(host, consensus)) {
                self.ask_for_manifest(host, consensus);
            }
        }
    }

    fn ask_for_manifest(&self, host: &mut dyn Host, consensus: &Consensus) {
        let now_ms = host.uptime_ms();
        let offers =
            consensus.peers().iter().filter_map(|(number, peer)| Some((peer.checkpoint(now_ms)?, *number)));
        if let Some((index, source)) = offers.max()
            && self.least_useful_index(consensus).is_some_and(|least| index >= least)
        {
            Message::Transfer(Transfer::WantManifest).send(host, self.config.id, source);
        }
    }

    /// Turns to the disk's own checkpoint, or to the genesis. Returns whether there was one to turn to.
    fn fall_back(&mut self, host: &mut dyn Host, consensus: &mut Consensus) -> bool {
        match &self.checkpoint {
            Some(own) if self.is_damaged => self.survey(host, own.clone()),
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
