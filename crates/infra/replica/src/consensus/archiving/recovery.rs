//! The recovery: one replica takes its group's log from the archives, and goes on alone in a new generation.
//!
//! Nothing is changed until most archives have answered and the recovery looks possible. From the fence on, the
//! replica's disk says that a later generation exists. So if it is killed it stays out of the old one, and all that it
//! has fetched is ordinary committed log, from which the next attempt goes on.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sb_host::{Channel, Host};
use sb_protocol::{NodeId, sabotage::Bug, wire};

use super::{later_generations::LaterGenerations, seats::count_together, stream::Relation};
use crate::{
    Entry, Generation, Mark, Membership, OperationError, Pace, Position, Recovery, RecoveryStep, Standing,
    Tries,
    archival::MAX_FORGED,
    archive::{self, Choice, End, Holding, Report, Request, Run, SignedFence, ToArchive, Wanted},
    consensus::{Consensus, Local, MAX_BACKLOG_BYTES},
    probe::Evidence,
    wal::BatchNumber,
};

/// A fence that is denied is raised after this long, and two round trips.
const REPEAT_AFTER_MS: u64 = 200;
/// An archive from which nothing useful has come for this long, and what the link needs, is passed over, if the others are a majority.
const STALLED_AFTER_MS: u64 = 3_000;
/// Once a majority have answered the first question, the others get this long. They may know of a later fence.
const STRAGGLERS_MS: u64 = 200;

/// A recovery that is under way.
#[derive(Default)]
pub(super) struct Attempt {
    /// When it ends, unless its command is heard again.
    pub(super) lapses_at_ms: Option<u64>,
    /// Only reports of later rounds count.
    round: u64,
    /// `None` while it only asks.
    fence: Option<SignedFence>,
    /// Every replica that it has heard of. They are all to be retired.
    known: BTreeSet<u16>,
    /// Where its own log ended, if a peer's commit has ruled out the part of it that is not committed.
    unsound_end: Option<Position>,
    /// Whether its own state must not be built on.
    is_state_doubted: bool,
    /// Whether its own log has turned out to be of another history than the archives'.
    has_parted: bool,
    /// Whether it has given up its own entries for a gateway's. Gateways may hold two histories, so it does that once.
    has_yielded: bool,
    pub(super) later: LaterGenerations,
    /// The generation that it goes on from with all members, if it only [resumes](super::resuming) its group.
    pub(super) resumed: Option<u64>,
    /// The archive whose log is taken, and what it holds.
    source: Option<(NodeId, Holding)>,
    /// Another archive, whose older checkpoint is taken, and whose log leads from there to the source's checkpoint.
    base: Option<NodeId>,
    passed_over: Option<NodeId>,
    /// Whether a state that it fetched was not what the group had signed.
    has_met_forgery: bool,
    /// What each archive's log holds at an index, where a choice has needed that.
    ends: BTreeMap<(NodeId, u64), End>,
    /// The batch that records that it has given up its state, if it has.
    started_over_in: Option<BatchNumber>,
    fetched_bytes: u64,
    /// Of the request for entries that is open.
    tries: Tries,
    pace: Pace,
    /// How far the fetch had come when it last moved, and when that was.
    moved: ([u64; 2], u64),
}

impl Consensus {
    pub(crate) fn recovery(&self) -> Option<&Recovery> {
        self.archiving.recovery.as_ref()
    }

    /// Whether it has left its group for a recovery. It then neither hears nor answers its peers.
    pub(crate) fn is_recovering(&self) -> bool {
        self.archiving.attempt.as_ref().is_some_and(|attempt| attempt.fence.is_some())
    }

    /// The archive from which to take a checkpoint.
    pub(crate) fn recovery_source(&self) -> Option<NodeId> {
        let attempt = self.archiving.attempt.as_ref()?;
        (self.writer.durable() >= attempt.started_over_in?)
            .then_some(attempt.base.unwrap_or(attempt.source?.0))
    }

    /// Turns to another archive, and takes the state from that one alone.
    pub(crate) fn distrust_source(&mut self) {
        tracing::error!(node = %self.config.id, "an archive has given a state that the group did not sign");
        if let Some(attempt) = &mut self.archiving.attempt {
            attempt.has_met_forgery = true;
            if attempt.base.take().is_none() {
                attempt.passed_over = attempt.source.take().map(|(id, _)| id);
            }
        }
    }

    /// Whether a recovery may get what its source lacks of the state from the other archives.
    pub(in crate::consensus) fn mixes_sources(&self) -> bool {
        self.is_recovering()
            && self.archiving.attempt.as_ref().is_some_and(|attempt| !attempt.has_met_forgery)
    }

    pub(crate) fn disowns(&self, mark: &Mark) -> bool {
        self.archiving.forged.contains(&mark.lead) || self.archival.disowns(mark)
    }

    pub(in crate::consensus) fn call_forged(&mut self, lead: u64) {
        let forged = &mut self.archiving.forged;
        forged.retain(|&known| known != lead);
        forged.push(lead);
        forged.drain(..forged.len().saturating_sub(MAX_FORGED));
    }

    pub(super) fn begin_recovery(&mut self, now_ms: u64) -> Result<(), OperationError> {
        if self.archiving.attempt.is_some() || self.recovery_step() == Some(&RecoveryStep::Archiving) {
            return Ok(());
        }
        if self.knows_of_leader(now_ms) {
            return Err(OperationError::HasLeader);
        }
        let round = self.archiving.archives.as_mut().ok_or(OperationError::NoArchives)?.ask_afresh();
        self.archiving.attempt = Some(Attempt { round, moved: ([0; 2], now_ms), ..Attempt::default() });
        self.archiving.recovery = Some(Recovery {
            generation: 0,
            step: RecoveryStep::Asking,
            is_loss_accepted: false,
            is_confirmed: false,
        });
        Ok(())
    }

    /// A retired or diverged replica follows no leader, but its pings are still answered.
    fn knows_of_leader(&self, now_ms: u64) -> bool {
        let mut reports = self.peers.values().filter_map(|peer| peer.recent_report(now_ms));
        self.is_loyal(now_ms)
            || matches!(self.standing(), Standing::Retired | Standing::Diverged)
                && reports.any(|report| report.is_elected)
    }

    pub(crate) fn refuse_recovery(&mut self, reason: String) {
        if self.archiving.attempt.take().is_some() {
            tracing::error!(node = %self.config.id, "the recovery is refused: {reason}");
            self.set_step(RecoveryStep::Refused(reason));
        }
    }

    pub(super) fn recovery_step(&self) -> Option<&RecoveryStep> {
        self.recovery().map(|recovery| &recovery.step)
    }

    pub(super) fn set_step(&mut self, step: RecoveryStep) {
        self.archiving.recovery.as_mut().expect("a recovery has begun").step = step;
    }

    pub(super) fn attempt(&mut self) -> &mut Attempt {
        self.archiving.attempt.as_mut().expect("a recovery is under way")
    }

    pub(super) fn fence_request(&self) -> Option<Request> {
        self.archiving
            .attempt
            .as_ref()?
            .fence
            .filter(|_| !Bug::RecoverWithoutFence.is_planted())
            .map(Request::Fence)
    }

    /// Takes the recovery as far as it can go. `bytes_to_fetch` is the applier's, or `None` while its state is
    /// changing. Returns whether the applier must now erase its state.
    pub(crate) fn advance_recovery(
        &mut self,
        host: &mut dyn Host,
        local: Local,
        bytes_to_fetch: impl Fn() -> Option<u64>,
    ) -> bool {
        let now_ms = host.uptime_ms();
        self.local = local;
        self.let_recovery_lapse(now_ms);
        self.consider_resuming(host);
        if self.recovery_step() == Some(&RecoveryStep::Asking) {
            self.survey(now_ms);
        }
        if self.recovery_step() == Some(&RecoveryStep::Fencing) {
            self.count_grants(now_ms);
        }
        match self.recovery_step() {
            Some(RecoveryStep::Comparing | RecoveryStep::Fetching) if !self.is_outbid() => {
                let bytes_to_fetch = bytes_to_fetch();
                self.watch_for_stall(bytes_to_fetch, now_ms);
                self.choose_source(host);
                return bytes_to_fetch.is_some() && self.is_recovering() && self.fetch_log(host);
            }
            Some(RecoveryStep::Applying) if !self.is_outbid() => self.become_ready(),
            Some(RecoveryStep::Archiving) if self.is_generation_archived() => {
                self.set_step(RecoveryStep::Done)
            }
            Some(RecoveryStep::Archiving) if self.floor.is_none() => {
                self.set_step(RecoveryStep::Refused("the group has stopped again".into()));
            }
            Some(RecoveryStep::Fencing) => {}
            _ if self.is_outbid() => self.refuse_recovery("a later recovery has fenced the archives".into()),
            _ => {}
        }
        false
    }

    /// The reports that answer this attempt.
    fn answers(&self, now_ms: u64) -> Vec<(NodeId, &Report)> {
        let round = self.archiving.attempt.as_ref().map_or(u64::MAX, |attempt| attempt.round);
        let reports = self.archives().into_iter().flat_map(|archives| archives.recent_reports(now_ms));
        reports.filter(|(_, report)| report.round > round).collect()
    }

    pub(super) fn latest_generation(&self) -> u64 {
        let holdings = self.archives().into_iter().flat_map(|it| it.reports()).map(|(_, it)| it.holding);
        let of =
            |holding: Holding| holding.fence.generation.max(holding.end().map_or(0, |end| end.generation));
        holdings.map(of).fold(self.generation(), u64::max)
    }

    fn is_outbid(&self) -> bool {
        let fence = self.archiving.attempt.as_ref().and_then(|attempt| attempt.fence);
        fence.is_some_and(|fence| self.latest_generation() > fence.generation)
    }

    /// Refuses for any reason that shows before anything has been changed. Otherwise leaves the group and fences.
    fn survey(&mut self, now_ms: u64) {
        if self.knows_of_leader(now_ms) {
            return self.refuse_recovery("the group has a leader again, and needs no recovery".into());
        }
        let set = &self.archives().expect("it has begun").set;
        let (unsure, answers): (Vec<_>, Vec<_>) =
            self.answers(now_ms).into_iter().partition(|(_, it)| it.holding.is_unsure);
        if set.members.len() - unsure.len() < set.majority() {
            return self.refuse_recovery(
                "most archives have lost their disks, and were filled from one that may have been behind, so only \
                 `superbuilder restore` is safe"
                    .into(),
            );
        }
        let longest =
            answers.iter().filter_map(|(_, report)| report.holding.end()).map(|end| end.index()).max();
        let (have_most, have_all) = (answers.len() >= set.majority(), answers.len() == set.members.len());
        if !have_most {
            self.attempt().moved.1 = now_ms;
        }
        if !have_all && now_ms < self.attempt().moved.1 + STRAGGLERS_MS {
            return;
        }
        let reach = longest.unwrap_or(0).max(self.claimed_last().index);
        if longest.is_none() && !self.stands_alone() {
            return self.refuse_for_no_log();
        }
        if self.refuse_if_heard(|_, mark| mark.progress.position.index > reach) {
            return;
        }
        let (known, last) = (self.known_numbers(), self.log().last());
        let unsound_end = Some(last).filter(|&last| self.sound_end(now_ms) != last);
        let is_state_doubted = !self.disputed_by().is_empty();
        let attempt = self.attempt();
        (attempt.known, attempt.unsound_end, attempt.is_state_doubted) =
            (known, unsound_end, is_state_doubted);
        self.leave();
        self.forget_peers();
        self.fence(now_ms);
    }

    /// Whether its own log may do if the archives have none. No other group has then heard anything of it.
    fn stands_alone(&self) -> bool {
        self.archival.is_bound && self.local.checkpoint.index() > 0
    }

    fn refuse_for_no_log(&mut self) {
        self.refuse_recovery(
            "the archives hold no log of this group, so only `superbuilder restore` is safe".into(),
        );
    }

    /// Refuses if an archive shows that another group has heard of something which the log `lacks`.
    fn refuse_if_heard(&mut self, lacks: impl Fn(&Self, &Mark) -> bool) -> bool {
        let lost =
            self.archives().and_then(|it| it.reports().find_map(|(_, report)| self.heard_in(report, &lacks)));
        let Some(Mark { progress, lead, .. }) = lost else { return false };
        self.refuse_recovery(format!(
            "another group has heard of entry {} (in lead {lead}), which the archives' log lacks, so only \
             `superbuilder restore` is safe",
            progress.position.index
        ));
        true
    }

    fn fence(&mut self, now_ms: u64) {
        let tried = self.recovery().map_or(0, |recovery| recovery.generation);
        let generation = self.latest_generation().max(tried).saturating_add(1);
        tracing::warn!(node = %self.config.id, generation, "fencing the archives for a recovery");
        self.obey_fence(generation);
        let archives = self.archiving.archives.as_mut().expect("it has begun");
        let (fence, round) = (archives.fence(generation), archives.ask_afresh());
        let attempt = self.attempt();
        (attempt.fence, attempt.round, attempt.moved.1) = (Some(fence), round, now_ms);
        let recovery = self.archiving.recovery.as_mut().expect("it has begun");
        (recovery.generation, recovery.step) = (generation, RecoveryStep::Fencing);
        self.archiving.archived = 0;
    }

    /// An archive grants each generation once, so no other replica can have the one that most have granted.
    fn count_grants(&mut self, now_ms: u64) {
        let generation = self.recovery().map_or(0, |recovery| recovery.generation);
        let is_granted = |report: &Report| report.is_granted && report.holding.fence.generation == generation;
        let is_denied =
            |report: &Report| report.holding.fence.generation >= generation && !is_granted(report);
        if !self.is_outbid() && self.archives().is_some_and(|archives| archives.most(is_granted))
            || Bug::RecoverWithoutFence.is_planted()
        {
            self.attempt().moved.1 = now_ms;
            self.set_step(RecoveryStep::Comparing);
        } else if now_ms >= self.attempt().moved.1 + self.repeat_after_ms()
            && (self.is_outbid() || self.answers(now_ms).iter().any(|(_, report)| is_denied(report)))
        {
            self.fence(now_ms);
        }
    }

    fn repeat_after_ms(&self) -> u64 {
        REPEAT_AFTER_MS + 2 * self.archives().map_or(0, |archives| archives.round_trip_ms())
    }

    /// Passes over each archive in turn for as long as nothing moves, since one may claim a log and not give it.
    fn watch_for_stall(&mut self, bytes_to_fetch: Option<u64>, now_ms: u64) {
        let progress = [self.commit() + self.local.applied, bytes_to_fetch.unwrap_or(now_ms)];
        let nodes = Vec::from_iter(self.archives().into_iter().flat_map(|archives| archives.nodes()));
        let attempt = self.attempt();
        if attempt.moved.0 != progress {
            attempt.moved = (progress, now_ms);
        } else if now_ms >= attempt.moved.1 + STALLED_AFTER_MS + attempt.pace.allowance_ms() {
            attempt.tries.hurry();
            attempt.moved.1 = now_ms;
            if attempt.base.take().is_some() {
                return;
            }
            let next = nodes.into_iter().find(|&id| Some(id) > attempt.passed_over);
            let source =
                attempt.source.take().map(|(id, _)| id).filter(|&id| Some(id) != attempt.passed_over);
            attempt.passed_over = source.or(next);
            attempt.ends.clear();
        }
    }

    /// The logs of any fenced majority hold all that was archived. All that answer are compared first, since the
    /// longest log saves most of what was told unprotected.
    fn choose_source(&mut self, host: &mut dyn Host) {
        let (now_ms, attempt) = (host.uptime_ms(), self.archiving.attempt.as_ref().expect("it is under way"));
        // The source's reports wait behind its answer, so their absence is no reason to ask another.
        if attempt.source.is_some() && attempt.tries.count() > 0 {
            return;
        }
        let mut fenced = self.answers(now_ms);
        fenced.retain(|(_, it)| {
            Some(it.holding.fence.generation) == attempt.fence.map(|fence| fence.generation)
                || Bug::RecoverWithoutFence.is_planted()
        });
        fenced.retain(|(_, it)| !it.holding.is_unsure);
        // Of equal logs the first is taken, so a fetch keeps its source.
        fenced.sort_by_key(|&(id, _)| attempt.source.is_none_or(|(source, _)| source != id));
        let majority = self.archives().map_or(1, |archives| archives.set.majority());
        let left_out =
            [attempt.passed_over, None].into_iter().chain(fenced.iter().rev().map(|&(id, _)| Some(id)));
        let mut choices = left_out.filter_map(|left_out| {
            let chosen = Vec::from_iter(fenced.iter().copied().filter(|&(id, _)| Some(id) != left_out));
            let do_agree = chosen.iter().all(|&one| chosen.iter().all(|&other| count_together(one, other)));
            let (ids, holdings): (Vec<_>, Vec<_>) = chosen.iter().map(|(id, it)| (*id, it.holding)).unzip();
            let end_at = |place: usize, index| attempt.ends.get(&(ids[place], index)).copied();
            let choice = (do_agree && ids.len() >= majority).then(|| archive::choose(&holdings, end_at))?;
            (choice != Choice::Forked).then_some((choice, ids, holdings))
        });
        let Some((choice, ids, holdings)) = choices.next() else { return };
        drop(choices);
        match choice {
            Choice::Take(place) => self.attempt().source = Some((ids[place], holdings[place])),
            Choice::Nothing if self.stands_alone() => self.attempt().source = Some((ids[0], holdings[0])),
            Choice::Nothing => self.refuse_for_no_log(),
            Choice::Ask(questions) if self.attempt().source.is_none() => {
                let questions =
                    questions.into_iter().map(|(place, at)| (ids[place], Wanted { after: at, up_to: at }));
                self.want_entries(host, questions);
            }
            Choice::Ask(_) | Choice::Forked => {}
        }
    }

    fn want_entries(&mut self, host: &mut dyn Host, requests: impl IntoIterator<Item = (NodeId, Wanted)>) {
        let (now_ms, round_trip_ms) = (host.uptime_ms(), self.archives().map_or(0, |it| it.round_trip_ms()));
        let Attempt { tries, pace, .. } = self.attempt();
        tries.wait_for_link(host, Channel::Replication);
        if now_ms >= pace.due_ms(tries, 2 * round_trip_ms) {
            for (id, wanted) in requests {
                tries.add(id, now_ms);
                host.send(id, Channel::Replication, wire::encode(&ToArchive::WantEntries(wanted)).into());
            }
        }
    }

    /// The archive with the next newest checkpoint, and the index of that, if the source's is newer than all others.
    ///
    /// History is fetched after the recovery, and the source alone has the frames between those two checkpoints. A replica
    /// that begins at the older one makes them again, so that it can do without any one archive.
    fn older_checkpoint(&self, source: NodeId, holding: Holding, now_ms: u64) -> Option<(NodeId, u64)> {
        let leads_there = |end: End| {
            holding.end().is_some_and(|it| it.generation == end.generation)
                && end.index() >= holding.checkpoint
        };
        let others = self.answers(now_ms).into_iter().filter(|(id, it)| {
            *id != source && it.holding.checkpoint > 0 && it.holding.end().is_some_and(leads_there)
        });
        let newest = others.map(|(id, it)| (id, it.holding.checkpoint)).max_by_key(|&(_, index)| index);
        newest.filter(|&(_, index)| index < holding.checkpoint)
    }

    /// Brings the log up to the source's end. Returns whether the state must be erased for that.
    fn fetch_log(&mut self, host: &mut dyn Host) -> bool {
        let Some((source, holding)) = self.attempt().source else {
            self.set_step(RecoveryStep::Comparing);
            return false;
        };
        self.set_step(RecoveryStep::Fetching);
        let (commit, relation) = (self.commit(), self.relation(holding.end()));
        let Attempt { has_parted, is_state_doubted, fetched_bytes, started_over_in, .. } = *self.attempt();
        if commit == 0 && started_over_in.is_some() {
            return false;
        }
        self.attempt().base.take_if(|_| commit >= holding.checkpoint);
        let (base, older) = (self.attempt().base, self.older_checkpoint(source, holding, host.uptime_ms()));
        let checkpoint = older.map_or(holding.checkpoint, |(_, index)| index);
        let has_parted = has_parted || relation == Relation::Parted;
        // Fetching a checkpoint is quicker than applying much more log than lies between two.
        let is_far_behind = commit < checkpoint
            && started_over_in.is_none()
            && fetched_bytes > self.config.checkpoint_after_bytes;
        // Frames that are newer than that checkpoint must be made again from the log.
        let must_remake_frames = self.local.lacks_frames
            && self.local.checkpoint.index() > checkpoint
            && started_over_in.is_none()
            && relation != Relation::Empty;
        let has_gap = holding.end().is_some_and(|end| end.index() < self.log().base().index);
        let lacks_state = self.local.absence.is_some() || is_state_doubted;
        if lacks_state && relation == Relation::Empty {
            self.refuse_for_no_log();
        } else if must_remake_frames && has_gap && !has_parted && !lacks_state {
            self.refuse_recovery(
                "its state is ahead of the archives' log, but lacks some history. Start a replica that has it, or \
                 override one on an empty disk, which may lose singles"
                    .into(),
            );
        } else if has_parted
            || lacks_state
            || is_far_behind
            || must_remake_frames
            || relation == Relation::Ahead && commit < holding.first && base.is_none()
        {
            let may_extend =
                !has_parted && Some(self.claimed_last().index) > holding.end().map(|end| end.index());
            self.start_log_over(may_extend);
            let (batch, attempt) = (self.writer.latest(), self.attempt());
            (attempt.started_over_in, attempt.has_parted, attempt.is_state_doubted) =
                (Some(batch), false, false);
            attempt.tries = Tries::default();
            attempt.base = older.map(|(id, _)| id).filter(|_| started_over_in.is_none());
            return true;
        } else if relation != Relation::Ahead
            || self.attempt().later.shared_index.is_some_and(|it| commit >= it)
        {
            self.attempt().tries = Tries::default();
            self.set_step(RecoveryStep::Collecting);
            if !self.has_tail() {
                self.end_collecting();
            }
        } else if self.log().bytes_after(self.local.applied.min(self.durable_index())) < MAX_BACKLOG_BYTES {
            let last = holding.end().map_or(commit, |end| end.index());
            let (from, up_to) = base.map_or((source, last), |base| (base, holding.checkpoint));
            self.want_entries(host, [(from, Wanted { after: commit, up_to })]);
        }
        false
    }

    pub(super) fn hear_run(&mut self, host: &mut dyn Host, from: NodeId, wanted: Wanted, run: Option<&Run>) {
        let is_wanted =
            matches!(self.recovery_step(), Some(RecoveryStep::Comparing | RecoveryStep::Fetching));
        let keyring = self.archives().map(|archives| &archives.keyring).filter(|_| is_wanted);
        let Some((run, _)) = run.zip(keyring).filter(|(run, it)| run.end.is_signed(it)) else { return };
        let Some(ends) = run.ends() else { return };
        let end_at =
            |index: u64| ends.get(usize::try_from(index.checked_sub(run.after.index())?).ok()?).copied();
        let (commit, own_end, attempt) = (self.commit(), self.archival.end, self.attempt());
        let bytes = run.entries.iter().map(Entry::bytes).sum();
        if wanted.after == commit {
            attempt.pace.learn(&attempt.tries, from, bytes, host.uptime_ms());
        }
        if attempt.source.is_none() {
            // One for each archive that may have been asked, at each other's end.
            if let Some(end) = end_at(wanted.after).filter(|_| attempt.ends.len() < 64) {
                attempt.ends.insert((from, wanted.after), end);
                attempt.tries = Tries::default();
            }
        } else if let Some((source, holding)) = attempt.source
            && attempt.base.unwrap_or(source) == from
            && wanted.after == commit
        {
            // Only the source's log was chosen, and its entries after its checkpoint bear these out.
            let last = if from == source { u64::MAX } else { holding.checkpoint };
            let taken = commit + 1..=last.min(attempt.later.shared_index.unwrap_or(u64::MAX));
            let Some(theirs) = end_at(commit).filter(|_| run.end.end.index() > commit) else { return };
            (attempt.has_parted, attempt.tries) = (theirs != own_end, Tries::default());
            attempt.fetched_bytes += bytes;
            if theirs == own_end {
                self.take_as_committed(
                    run.entries.iter().filter(|entry| taken.contains(&entry.position.index)),
                );
            }
        }
    }

    /// Commits whatever its own log holds beyond the archives' and the gateways'. A gateway that is down may have told it.
    /// This comes last, since the group may have committed other entries in its place.
    pub(crate) fn end_collecting(&mut self) {
        if self.recovery_step() != Some(&RecoveryStep::Collecting) {
            return;
        }
        let tail = self.claimed_tail().unwrap_or_else(|| self.log().after(self.commit()).cloned().collect());
        if tail.last().map(|entry| entry.position) != self.attempt().unsound_end {
            self.take_as_committed(&tail);
        }
        self.set_step(RecoveryStep::Applying);
        self.become_ready();
    }

    /// Begins again from the archives' log, if the `newer` entries of a gateway that came late contradict its own beyond
    /// that log. Returns whether it does.
    pub(super) fn yield_own_tail(&mut self, newer: &[Entry]) -> bool {
        let &mut Attempt { source, has_yielded, .. } = self.attempt();
        let archived = source.and_then(|(_, holding)| holding.end()).map(|end| end.index());
        let mut positions = newer.iter().flat_map(|entry| [entry.previous(), entry.position]);
        let parting = positions.find(|it| self.log().position(it.index).is_some_and(|own| own != *it));
        let yields = !has_yielded && parting.zip(archived).is_some_and(|(it, archived)| it.index > archived);
        if yields {
            self.attempt().has_yielded = true;
            self.fetch_again();
        }
        yields
    }

    /// Gives up its log and state, and begins again from the archives' checkpoint.
    pub(super) fn fetch_again(&mut self) {
        let attempt = self.attempt();
        (attempt.has_parted, attempt.moved.0) = (true, [0; 2]);
        self.set_step(RecoveryStep::Fetching);
    }

    fn become_ready(&mut self) {
        if self.local.absence.is_some() || self.local.applied < self.commit() {
            return;
        }
        if !self.refuse_if_heard(Self::lacks) {
            self.set_step(RecoveryStep::Ready);
        }
    }

    /// Logs the new generation and `commands`, with this replica as the only voter unless it only resumes its group.
    pub(crate) fn finish_recovery(&mut self, commands: Vec<Bytes>) {
        if self.recovery_step() != Some(&RecoveryStep::Ready) {
            return;
        }
        let Attempt { fence, known, resumed, .. } = self.archiving.attempt.take().expect("it is ready");
        let (number, voters) = (fence.expect("it has fenced").generation, BTreeSet::from([self.me()]));
        let retired = &(&known | &self.known_numbers()) - &voters;
        let alone = Membership { voters, learners: BTreeSet::new(), retired, ..self.members.clone() };
        let members = if resumed.is_some() { self.members.clone() } else { alone };
        tracing::warn!(node = %self.config.id, generation = number, retired = ?members.retired, "recovered from the archives");
        let forged = std::mem::take(&mut self.archiving.forged);
        let entry = Generation { number, members, forged, commands, is_restore: false }
            .into_entry(self.commit_position(), self.raft.term + 1);
        self.step_aside(entry.position.term);
        self.take_as_committed([&entry]);
        (self.evidence, self.archiving.is_help_wanted) = (Evidence::default(), false);
        self.trust_disk();
        self.set_step(RecoveryStep::Archiving);
    }
}
