//! What is archived, which reads the archives have borne out, and when a ledger stops waiting for them.

use std::collections::VecDeque;

use sb_host::{Channel, Host};
use sb_protocol::sabotage::Bug;

use super::{seats::is_recent, stream::Relation};
use crate::{Barrier, Mark, Payload, Protection, archive::Report, consensus::Consensus, message::Archived};

/// The group is unprotected once an entry or a barrier has waited for this long, and a round trip.
const PATIENCE_MS: u64 = 100;
/// The same while its entries are on their way over a full link. The gateways' tails would share that, and come no sooner.
const FULL_LINK_PATIENCE_MS: u64 = 400;
/// A connection to an archive is behind if it still carries what was sent so long, and a round trip, ago...
const BEHIND_MS: u64 = 75;
/// ...and for this long afterwards, in which the archive's report may be on its way.
const STAYS_BEHIND_MS: u64 = 500;
/// Barriers that come within this long share one round of questions, or within an eighth of a round trip.
const MIN_CHECK_GAP_MS: u64 = 2;
/// The most such rounds under way. Later barriers gather for the next.
const MAX_CHECKS: usize = 16;

/// A leader's checks that no later generation, and no other past of this one, has the archives.
#[derive(Default)]
pub(super) struct Fences {
    /// The newest barrier for which no check has begun.
    gathered: Option<Barrier>,
    checks: VecDeque<Check>,
    checked_at_ms: u64,
    passed: Option<Barrier>,
}

impl Fences {
    pub(super) fn is_checking(&self) -> bool {
        !self.checks.is_empty()
    }
}

/// It passes when most archives have answered after `round`, or when an entry after `last_index` is archived.
struct Check {
    barrier: Barrier,
    round: u64,
    last_index: u64,
    since_ms: u64,
}

impl Consensus {
    /// Most archives have the log up to here, or 0 if that is not known of any entry.
    pub(crate) fn archived_index(&self) -> u64 {
        self.archiving.archived.max(self.provisional_index())
    }

    /// The same, by trusted archives alone. Operators' commands go by this, so that no change ends a doubt.
    pub(crate) fn surely_archived_index(&self) -> u64 {
        self.archiving.archived
    }

    /// The log up to here is known to have been archived, so every other past of the group has it too.
    pub(crate) fn settled_index(&self) -> u64 {
        self.archived_index().max(self.once_archived())
    }

    /// Whether a majority of archives that count have answered lately.
    pub(crate) fn hears_counted_archives(&self) -> bool {
        self.by_counted_majority(|report| is_recent(report, self.turn_at_ms).then_some(0)).is_some()
    }

    /// Other groups may hear of nothing beyond this index.
    pub(crate) fn tellable_index(&self) -> u64 {
        if self.archival.is_bound && !Bug::TellBeforeArchived.is_planted() {
            self.archived_index()
        } else {
            u64::MAX
        }
    }

    /// The mark of the last entry up to `index` that a lead has written.
    pub(crate) fn mark_at(&self, index: u64) -> Option<Mark> {
        let mut ends = (0..=index).rev().map_while(|index| self.end_at(index));
        ends.find(|end| end.lead != 0).map(|end| self.mark_of(&end))
    }

    /// How far most archives have told this replica that they have its log. Entries of an earlier generation count
    /// only together with the one that began this, or a later recovery could prefer another log.
    pub(super) fn reported_index(&self) -> u64 {
        self.by_counted_majority(|report| self.matched_index(report)).unwrap_or(0)
    }

    pub(super) fn matched_index(&self, report: &Report) -> Option<u64> {
        let Relation::Within(index) = self.relation(report.holding.end()) else { return None };
        (report.holding.fence.generation <= self.generation() && index >= self.archival.recovered_at.index)
            .then_some(index)
    }

    /// Whether most archives have the entry that began this generation, even if they are not trusted yet.
    pub(super) fn is_generation_archived(&self) -> bool {
        self.archiving.archived > 0
            || self.archives().is_some_and(|it| it.most(|report| self.matched_index(report).is_some()))
    }

    pub(super) fn count_archived(&mut self) {
        let index =
            |id, report: &Report| self.matched_index(report).filter(|_| self.counts_for_good(id, report));
        let reported = self.archives().and_then(|it| it.by_majority_of(index));
        self.archiving.archived = self.archiving.archived.max(reported.unwrap_or(0));
        self.raise_provisional_index();
        let mut reports = self.archives().into_iter().flat_map(|it| it.recent_reports(self.turn_at_ms));
        let is_ordered =
            self.archiving.is_seeding_ordered && reports.any(|(_, report)| self.needs_seed(report));
        drop(reports);
        self.archiving.is_seeding_ordered = is_ordered;
    }

    pub(in crate::consensus) fn archived(&self) -> Archived {
        Archived { index: self.archiving.archived, is_help_wanted: self.archiving.is_help_wanted }
    }

    pub(in crate::consensus) fn hear_archived(&mut self, from: u16, archived: Archived) {
        if self.members.contains(from) && self.floor.is_some() {
            self.archiving.archived = self.archiving.archived.max(archived.index.min(self.commit()));
        }
        if self.leader() == Some(from) {
            self.archiving.is_help_wanted = archived.is_help_wanted;
        }
    }

    /// A leader wants help for as long as its own reports are overdue, even if the help is working. But it wants none while
    /// its entries are on their way to most archives. The followers' copies would share the link that keeps them.
    pub(super) fn consider_help(&mut self, host: &mut dyn Host, now_ms: u64) {
        let is_late =
            |since_ms: Option<u64>| since_ms.is_some_and(|it| now_ms >= it + self.longest_wait_ms());
        if self.lead.is_some() && (self.archiving.is_help_wanted || is_late(self.waiting_since_ms())) {
            let is_overdue = is_late(self.waiting_since_ms())
                || is_late(self.archiving.trail.passed_at_ms(self.reported_index()));
            if is_overdue && self.is_feeding_archives(host, now_ms) {
                self.archiving.link_full_until_ms = now_ms + STAYS_BEHIND_MS;
            }
            self.archiving.is_help_wanted = is_overdue && now_ms >= self.archiving.link_full_until_ms;
        }
    }

    /// Whether its entries have lately been late only because the link to the archives was full.
    pub(crate) fn is_link_to_archives_full(&self) -> bool {
        self.turn_at_ms < self.archiving.link_full_until_ms
    }

    /// Whether most archives either keep up, or are behind a connection that moves, and some are the latter.
    fn is_feeding_archives(&self, host: &mut dyn Host, now_ms: u64) -> bool {
        let Some(archives) = self.archives() else { return false };
        let (mut behind, mut ahead, reported) = (0, 0, self.reported_index());
        for (&id, seat) in &archives.seats {
            let sent_ms = now_ms.saturating_sub(BEHIND_MS + seat.round_trip_ms());
            if host.is_carrying(id, Channel::Replication, sent_ms) {
                behind += 1;
            } else if seat.stream.matched > reported {
                ahead += 1;
            }
        }
        behind > 0 && behind + ahead >= archives.set.majority()
    }

    fn longest_wait_ms(&self) -> u64 {
        PATIENCE_MS + self.archives().map_or(0, |archives| archives.round_trip_ms())
    }

    /// Since when an entry or a barrier has waited for the archives. Only a replica that ships knows.
    pub(super) fn waiting_since_ms(&self) -> Option<u64> {
        let shipping_since_ms = self.archiving.shipping_since_ms?;
        let entry_ms = self.archiving.trail.passed_at_ms(self.archived_index());
        let barrier_ms = self.archiving.fences.checks.front().map(|check| check.since_ms);
        Some(entry_ms.into_iter().chain(barrier_ms).min()?.max(shipping_since_ms))
    }

    pub(super) fn impatient_at_ms(&self) -> Option<u64> {
        let more_ms = if self.is_link_to_archives_full() { FULL_LINK_PATIENCE_MS - PATIENCE_MS } else { 0 };
        Some(self.waiting_since_ms()? + self.longest_wait_ms() + more_ms)
    }

    /// Whether the archives have kept something waiting for too long, as of the last turn.
    pub(crate) fn is_unprotected(&self) -> bool {
        self.impatient_at_ms().is_some_and(|at_ms| self.turn_at_ms >= at_ms)
    }

    pub(crate) fn protection(&self) -> Protection {
        match self.archives() {
            None => Protection::NoArchives,
            Some(archives) if !self.archival.is_bound || archives.most(|it| self.needs_seed(it)) => {
                Protection::NeedsSeeding
            }
            Some(_) if self.provisional_index() > self.archiving.archived => Protection::Unprotected,
            Some(_) if self.archiving.archived == 0 || self.is_unprotected() => Protection::Unprotected,
            Some(_) => Protection::Protected,
        }
    }

    pub(in crate::consensus) fn raise_for_archives(&mut self, barrier: Barrier) {
        self.archiving.fences.gathered = Some(barrier);
    }

    /// The last barrier that the archives have borne out. Until the group is bound to them, that is every barrier.
    pub(crate) fn protected_barrier(&self) -> Option<Barrier> {
        if self.archival.is_bound { self.archiving.fences.passed } else { Some(Barrier(u64::MAX)) }
    }

    /// Ends the checks that have passed, and begins one for the barriers that have gathered. Returns when to look again.
    pub(super) fn check_fences(&mut self, now_ms: u64) -> u64 {
        if self.lead.is_none() {
            self.archiving.fences = Fences::default();
        }
        if !self.archiving.fences.checks.is_empty() {
            self.pass_checks();
        }
        let last_index = self.log().last().index;
        let super::Archiving { archives: Some(archives), fences, .. } = &mut self.archiving else {
            return u64::MAX;
        };
        let Some(barrier) = fences.gathered.filter(|_| fences.checks.len() < MAX_CHECKS) else {
            return u64::MAX;
        };
        let due_ms = fences.checked_at_ms + MIN_CHECK_GAP_MS.max(archives.round_trip_ms() / 8);
        if now_ms < due_ms {
            return due_ms;
        }
        fences.checks.push_back(Check {
            barrier,
            round: archives.ask_afresh(),
            last_index,
            since_ms: now_ms,
        });
        (fences.gathered, fences.checked_at_ms) = (None, now_ms);
        u64::MAX
    }

    fn pass_checks(&mut self) {
        let shows_nothing_new = |report: &Report| {
            let end = report.holding.end().filter(|end| end.generation >= self.generation());
            report.holding.fence.generation <= self.generation()
                && !matches!(self.relation(end), Relation::Ahead | Relation::Parted)
        };
        let round = self.by_counted_majority(|it| shows_nothing_new(it).then_some(it.round));
        let (archived, fences) = (self.archived_index(), &mut self.archiving.fences);
        while let Some(check) =
            fences.checks.pop_front_if(|it| Some(it.round) < round || it.last_index < archived)
        {
            fences.passed = Some(check.barrier);
        }
    }

    /// A leader that the archives do not hear can pass a check only by an entry that its followers ship.
    pub(super) fn give_helpers_an_entry(&mut self) {
        let is_idle = self.archived_index() == self.log().last().index;
        if is_idle
            && self.archiving.is_help_wanted
            && !self.archiving.fences.checks.is_empty()
            && self.opening().is_some()
        {
            self.append(&Payload::Blank);
        }
    }
}
