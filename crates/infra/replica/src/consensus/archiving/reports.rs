//! Asking the archives what they hold, and stopping if that is more than the group has.

use sb_host::Host;
use sb_protocol::NodeId;

use super::{
    seats::{Archives, Seat},
    stream::Relation,
};
use crate::{
    Entry, Fingerprint, Generation, Heard, Mark, Payload, Position, Standing,
    archive::{End, FromArchive, Holding, Report, Request},
    consensus::Consensus,
    probe::Progress,
};

/// While an entry or a barrier waits, an archive is asked this long after a round trip. Its answer reveals a loss.
const HURRIED_ASK_MS: u64 = 20;
/// How often a replica asks while it has no leader, or while something waits for an archive that is away.
const BRISK_ASK_MS: u64 = 100;
/// How often it asks otherwise.
const IDLE_ASK_MS: u64 = 1_000;
/// Archives know nothing of singles that were told unprotected, and may have been put back with the group. So the
/// witnesses get this long to speak before the archives' word is enough.
const HEARING_MS: u64 = 600;

impl Consensus {
    pub(super) fn mark_of(&self, end: &End) -> Mark {
        Mark {
            progress: Progress { epoch: self.members.epoch, position: end.position },
            lead: end.lead,
            fingerprint: Fingerprint::of(end),
        }
    }

    /// The committed log's fingerprint at the index of `mark`, or the default if that has left memory.
    pub(crate) fn fingerprint_at(&self, mark: &Mark) -> Fingerprint {
        let end = self.end_at(mark.progress.position.index);
        end.map_or_else(|| self.archival.tails.at(mark), |end| Fingerprint::of(&end))
    }

    /// Whether the committed log is known to have other entries up to the index of `mark`.
    pub(crate) fn contradicts(&self, mark: &Mark) -> bool {
        self.fingerprint_at(mark).contradicts(mark.fingerprint)
    }

    /// Whether the committed log lacks what `mark` marks.
    pub(super) fn lacks(&self, mark: &Mark) -> bool {
        !self.lineage.accounts_for(mark, self.members.epoch) || self.contradicts(mark)
    }

    pub(super) fn relation(&self, end: Option<End>) -> Relation {
        let Some(end) = end else { return Relation::Empty };
        match self.archiving.trail.passes_through(&end) {
            _ if end.index() > self.commit() => Relation::Ahead,
            Some(true) => Relation::Within(end.index()),
            // No lead has written the entry of a restore, so the lineage does not show it.
            None if end.position == self.archival.restored_at => Relation::Behind,
            None if self.lineage.accounts_for(&self.mark_of(&end), self.members.epoch) => Relation::Behind,
            Some(false) | None => Relation::Parted,
        }
    }

    /// The archives that answer, and have a checkpoint which is not known to be of another history.
    pub(in crate::consensus) fn archives_with_frames(&self, now_ms: u64) -> impl Iterator<Item = NodeId> {
        let reports = self.archives().into_iter().flat_map(move |it| it.recent_reports(now_ms));
        let has_frames =
            |it: &Report| !matches!(self.relation(it.holding.end()), Relation::Empty | Relation::Parted);
        reports.filter(move |(_, report)| has_frames(report)).map(|(id, _)| id)
    }

    /// See [`Archives::have_restarted`](super::seats::Archives::have_restarted).
    pub(in crate::consensus) fn have_archives_restarted(&mut self) -> bool {
        self.archiving.archives.as_mut().is_some_and(|archives| archives.have_restarted())
    }

    /// Sends the questions that are due, and returns when the next will be.
    pub(super) fn ask_archives(&mut self, host: &mut dyn Host) -> u64 {
        let now_ms = host.uptime_ms();
        let seats = || self.archives().into_iter().flat_map(|it| &it.seats);
        let due = seats().filter(|(_, seat)| now_ms >= self.ask_at_ms(seat, now_ms)).map(|(&id, seat)| {
            (id, self.fence_request().or_else(|| self.seed_request(seat)).unwrap_or(Request::Report))
        });
        for (id, request) in Vec::from_iter(due) {
            let archives = self.archiving.archives.as_mut().expect("it has seats");
            let question = archives.encode(self.incarnation, request, now_ms);
            archives.seats.get_mut(&id).expect("it is due").ask(host, id, question);
        }
        let seats = self.archives().into_iter().flat_map(|it| it.seats.values());
        seats.map(|seat| self.ask_at_ms(seat, now_ms)).min().unwrap_or(u64::MAX)
    }

    fn ask_at_ms(&self, seat: &Seat, now_ms: u64) -> u64 {
        let is_awaited = self.archiving.fences.is_checking() || seat.stream.is_busy();
        let is_prompt = seat.recent_report(now_ms).is_some_and(|report| report.holding.end.is_some());
        let pause_ms = if is_awaited && is_prompt {
            HURRIED_ASK_MS + seat.round_trip_ms()
        } else if is_awaited || self.waiting_since_ms().is_some() || self.leader().is_none() {
            BRISK_ASK_MS
        } else {
            IDLE_ASK_MS
        };
        seat.asked_at_ms.map_or(0, |at_ms| at_ms + pause_ms)
    }

    /// Takes a message other than a `Transfer`. Returns a mark that the archive shows, and the committed log lacks.
    pub(crate) fn hear_archive(
        &mut self,
        host: &mut dyn Host,
        from: NodeId,
        message: FromArchive,
    ) -> Option<Mark> {
        match message {
            FromArchive::Report(report) => return self.hear_report(host, from, *report),
            FromArchive::Starting(report) => return self.hear_starting(host, from, *report),
            FromArchive::Entries { wanted, run } => self.hear_run(host, from, wanted, run.as_deref()),
            FromArchive::Configuration(file) => self.archiving.configuration = Some(file),
            FromArchive::Sources(sources) => self.hear_sources(from, sources),
            FromArchive::Paused(paused) => self.hear_paused(from, paused),
            FromArchive::Transfer(_) => unreachable!("the applier takes these"),
        }
        None
    }

    fn hear_report(&mut self, host: &mut dyn Host, from: NodeId, report: Report) -> Option<Mark> {
        let (now_ms, &Report { holding, round, taken, .. }) = (host.uptime_ms(), &report);
        let archives = self.archives()?;
        let last = archives.seats.get(&from)?.report.as_ref();
        let is_news = report.incarnation == self.incarnation && last.is_none_or(|it| it.round <= round);
        if !is_news {
            return None;
        } else if last.is_none_or(|it| it.holding != holding) && !self.is_believable(&holding) {
            self.archiving.unjudged_revision = report.revision;
            return None;
        }
        // This process never asked that. Another past of it may have, if it has gone on from a snapshot.
        let is_unasked = round > archives.round();
        let heard =
            self.heard_in(&report, Self::lacks).filter(|_| self.leader().is_none_or(|it| it == self.me()));
        if let Some(end) = holding.end() {
            self.archiving.trail.reach_back(end, self.raft.store());
        }
        let relation = self.relation(holding.end());
        let seat = self.archiving.archives.as_mut()?.seats.get_mut(&from)?;
        if is_unasked {
            // It is sent no more entries, and so is asked a plain question, which sets its round back.
            (seat.report, seat.stream) = Default::default();
        } else {
            seat.hear(from, report, now_ms);
            seat.stream.hear(round, taken, relation, now_ms);
        }
        if self.is_recovering() || self.is_retired {
            return None;
        }
        self.count_archived();
        self.note_sureness(now_ms);
        self.follow_clock_of(from);
        self.consider_vouching(host);
        self.judge(&holding, relation).into_iter().chain(heard).max_by_key(|it| it.progress)
    }

    /// What a starting archive shows bears only on a replica that is starting too. It is judged as any report is.
    fn hear_starting(&mut self, host: &mut dyn Host, from: NodeId, report: Report) -> Option<Mark> {
        let (now_ms, holding) = (host.uptime_ms(), report.holding);
        let seat = self.archives()?.seats.get(&from)?;
        let mut earlier = seat.starting.iter().map(|it| &it.0).chain(&seat.report);
        let is_news = report.incarnation == self.incarnation && earlier.all(|it| it.round <= report.round);
        let is_known = seat.starting.as_ref().is_some_and(|(it, _)| it.holding == holding);
        if !is_news || !self.wants_witnesses() || self.is_recovering() {
            return None;
        } else if !is_known && !self.is_believable(&holding) {
            self.archiving.unjudged_revision = report.revision;
            return None;
        }
        let heard = self.heard_in(&report, Self::lacks);
        if let Some(end) = holding.end() {
            self.archiving.trail.reach_back(end, self.raft.store());
        }
        self.archiving.archives.as_mut()?.seats.get_mut(&from)?.starting = Some((report, now_ms));
        let relation = self.relation(holding.end());
        let longer = self.judge(&holding, relation).into_iter().chain(heard).max_by_key(|it| it.progress);
        self.consider_vouching(host);
        longer
    }

    /// The mark that `report` shows another group to have heard, if this group made it and a log `lacks` it.
    pub(super) fn heard_in(&self, report: &Report, lacks: impl Fn(&Self, &Mark) -> bool) -> Option<Mark> {
        let Heard { mark, signature, .. } =
            report.heard.filter(|it| lacks(self, &it.mark) && !self.disowns(&it.mark))?;
        let digest = mark.digest(self.config.network, self.config.id.group);
        self.archives()?.keyring.has_signed(mark.place(), &digest, &signature).then_some(mark)
    }

    /// An archive may lie. A signature is checked unless the claim is one that this replica knows to be true.
    fn is_believable(&self, holding: &Holding) -> bool {
        let Some(keyring) = self.archives().map(|it| &it.keyring) else { return false };
        (holding.fence.generation <= self.generation() || holding.fence.is_signed(keyring))
            && holding
                .end
                .is_none_or(|it| self.end_at(it.end.index()) == Some(it.end) || it.is_signed(keyring))
    }

    /// The highest index that its log says was archived. That is true whether or not the entry that says so is committed.
    pub(in crate::consensus) fn once_archived(&self) -> u64 {
        let said =
            |entry: &Entry| if let Payload::Heard { archived, .. } = entry.payload { archived } else { 0 };
        self.log().after(self.commit()).map(said).fold(self.archival.archived, u64::max)
    }

    /// Whether most archives have answered, and none has all that the group's disks say was archived.
    pub(crate) fn have_archives_gone_back(&self) -> bool {
        let have_answered = |it: &&Archives| it.most(|_| true) || it.do_most_start_with_logs(self.turn_at_ms);
        let Some(archives) = self.archives().filter(have_answered) else { return false };
        let archived = self.reports().map(|peer| peer.once_archived).fold(self.once_archived(), u64::max);
        archives.disks().all(|holding| holding.end().map_or(0, |end| end.index()) < archived)
    }

    /// Archives that have gone back themselves cannot vouch. Other groups may have gone back with them, to before
    /// bundles of which this group has a part.
    ///
    /// A ledger also takes the word of archives that are starting, since its singles do not need them to serve.
    fn consider_vouching(&mut self, host: &mut dyn Host) {
        let Some(archives) = self.archives().filter(|_| self.awaits_witness()) else { return };
        let can_vouch = self.archival.is_bound
            && self.local.absence != Some(Standing::Loading)
            && (archives.most(|report| report.holding.end.is_some())
                || self.has_tail() && archives.do_most_start_with_logs(self.turn_at_ms))
            && !self.have_archives_gone_back();
        let (now_ms, hearing_ms) = (host.uptime_ms(), HEARING_MS + 2 * archives.round_trip_ms());
        self.archiving.vouch_at_ms =
            self.archiving.vouch_at_ms.or(Some(now_ms + hearing_ms)).filter(|_| can_vouch);
        if self.archiving.vouch_at_ms.is_some_and(|at_ms| now_ms >= at_ms)
            && !self.awaits_answers()
            && self.may_start_on_archives()
        {
            self.vouch(host);
        }
    }

    /// A log of an earlier generation proves nothing: what the recovery did not take of it was never archived.
    fn judge(&mut self, holding: &Holding, relation: Relation) -> Option<Mark> {
        let generation = holding.fence.generation.max(holding.end().map_or(0, |end| end.generation));
        if generation > self.generation() {
            self.obey_fence(generation);
        }
        let end = holding.end().filter(|end| end.generation >= self.generation())?;
        let mark = self.mark_of(&end);
        // One that has no floor may be on a stray disk, beside a sound majority.
        if relation == Relation::Parted && self.floor.is_some() {
            tracing::error!(node = %self.config.id, index = end.index(), "an archive holds another history");
            self.stop_forked(mark.progress);
        }
        (relation == Relation::Ahead).then_some(mark)
    }

    /// Stops, unless this replica is merely catching up with the group of that `generation`.
    pub(super) fn obey_fence(&mut self, generation: u64) {
        let position = Position { term: Generation::first_term(generation), index: 0 };
        let fence = Progress { epoch: self.members.epoch, position };
        if self.raft.term < position.term {
            self.stop_short_of(fence);
        } else if self.opening().is_some_and(|opening| opening.index <= self.commit()) {
            self.stop_forked(fence);
        }
    }
}
