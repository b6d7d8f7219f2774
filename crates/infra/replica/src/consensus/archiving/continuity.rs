//! Whether the archives can have been put back together with the group.
//!
//! The group's state names an incarnation of each archive. One that still has that incarnation has run ever since, so it
//! has forgotten nothing, however old that state is. Of one that has restarted, nothing is known.

use sb_protocol::NodeId;

use super::seats::{asked_at_ms, is_recent};
use crate::{
    archive::{Incarnations, Report},
    consensus::Consensus,
};

/// What the archives' incarnations show.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Continuity {
    /// Most have run since the state named them, or it names none.
    Unbroken,
    /// That is not shown, and some have restarted.
    Broken,
    /// Too few have answered, or the state is not loaded.
    Unknown,
}

#[derive(Default)]
pub(super) struct Trust {
    /// Those that the state names.
    incarnations: Incarnations,
    is_unloaded: bool,
    /// Whether only those count for what is archived. The group can then tell nothing while its continuity is broken.
    is_strict: bool,
    /// Whether witnesses that cannot vouch have at least shown no loss. `None` in a format that has no such word.
    is_seconded: Option<bool>,
    /// When trusted archives first bore its group out, since it started or last slept.
    sure_since_ms: Option<u64>,
    /// The round of its last question before that sleep.
    slept_round: u64,
}

impl Consensus {
    pub(crate) fn trust_archives(&mut self, named: Option<Incarnations>, is_strict: bool) -> bool {
        let trust = &mut self.archiving.trust;
        trust.is_strict = is_strict;
        let is_news = named.as_ref() != (!trust.is_unloaded).then_some(&trust.incarnations);
        if is_news {
            (trust.is_unloaded, trust.incarnations) = (named.is_none(), named.unwrap_or_default());
            if self.lead.is_some() {
                self.count_archived();
            }
        }
        is_news
    }

    pub(crate) fn second_archives(&mut self, is_seconded: bool) {
        self.archiving.trust.is_seconded = Some(is_seconded);
    }

    /// It may have gone on from a snapshot, and so may all that it has heard from the archives.
    pub(in crate::consensus) fn doubt_after_sleep(&mut self) {
        self.archiving.trust.sure_since_ms = None;
        self.archiving.trust.slept_round = self.archives().map_or(0, |it| it.round());
    }

    /// Call it after each report.
    pub(super) fn note_sureness(&mut self, now_ms: u64) {
        let trust = &self.archiving.trust;
        if trust.sure_since_ms.is_none()
            && !trust.incarnations.0.is_empty()
            && self.leader().is_some()
            && self.most_trusted(|report| report.round > trust.slept_round)
        {
            self.archiving.trust.sure_since_ms = Some(now_ms);
        }
    }

    pub(crate) fn sure_since_ms(&self) -> Option<u64> {
        self.archiving.trust.sure_since_ms
    }

    fn trusts(&self, id: NodeId, report: &Report) -> bool {
        let Trust { incarnations: Incarnations(named), is_unloaded, .. } = &self.archiving.trust;
        !is_unloaded
            && (named.is_empty()
                || named.get(&id.number).is_some_and(|it| report.archives.0.get(&id.number) == Some(it)))
    }

    /// Like [`by_majority`](super::seats::Archives::by_majority), among the archives that count for what is archived.
    pub(super) fn by_counted_majority(&self, figure: impl Fn(&Report) -> Option<u64>) -> Option<u64> {
        let counts = |id, it: &Report| self.counts_for_good(id, it) || self.counts_provisionally(id, it);
        self.archives()?.by_majority_of(|id, report| figure(report).filter(|_| counts(id, report)))
    }

    /// Whether `report` counts for every replica and every lead.
    pub(super) fn counts_for_good(&self, id: NodeId, report: &Report) -> bool {
        !self.archiving.trust.is_strict || self.trusts(id, report)
    }

    fn most_trusted(&self, test: impl Fn(&Report) -> bool) -> bool {
        let figure = |id, report: &Report| (self.trusts(id, report) && test(report)).then_some(0);
        self.archives().is_some_and(|archives| archives.by_majority_of(figure).is_some())
    }

    /// The incarnation that the state names for the archive `number`.
    pub(super) fn named(&self, number: u16) -> Option<u64> {
        self.archiving.trust.incarnations.0.get(&number).copied()
    }

    /// The number and the incarnation of each archive whose last report shows another than the state names.
    fn unnamed(&self) -> impl Iterator<Item = (u16, u64)> {
        let reports = self.archives().into_iter().flat_map(|it| it.reports());
        let shown = reports.filter_map(|(id, it)| Some((id.number, *it.archives.0.get(&id.number)?)));
        shown.filter(|(number, it)| self.archiving.trust.incarnations.0.get(number) != Some(it))
    }

    pub(crate) fn continuity(&self) -> Continuity {
        let (trust, has_any_restarted) = (&self.archiving.trust, self.unnamed().next().is_some());
        let still_runs = |report: &Report| !has_any_restarted || is_recent(report, self.turn_at_ms);
        if trust.is_unloaded {
            Continuity::Unknown
        } else if trust.incarnations.0.is_empty() || self.most_trusted(still_runs) {
            Continuity::Unbroken
        } else if has_any_restarted {
            Continuity::Broken
        } else {
            Continuity::Unknown
        }
    }

    /// Whether its continuity is unbroken by what the archives have said since it last slept.
    pub(crate) fn is_surely_unbroken(&self) -> bool {
        let trust = &self.archiving.trust;
        self.continuity() == Continuity::Unbroken
            && (trust.incarnations.0.is_empty() || self.most_trusted(|it| it.round > trust.slept_round))
    }

    pub(crate) fn restarted_archives(&self) -> Incarnations {
        Incarnations(self.unnamed().collect())
    }

    pub(crate) fn rejoined_archives(&self) -> Incarnations {
        let was_seen =
            |(number, it): &(u16, u64)| self.most_trusted(|report| report.archives.0.get(number) == Some(it));
        let mut rejoined =
            Incarnations(self.unnamed().filter(|it| was_seen(it) || self.has_only_paused(it.0)).collect());
        while let Some((number, heir)) = self
            .unnamed()
            .find(|&it| !rejoined.0.contains_key(&it.0) && self.has_sound_sources(it, &rejoined))
        {
            rejoined.0.insert(number, heir);
        }
        rejoined
    }

    /// Whether this incarnation has caught up with a majority that had forgotten nothing, though they may have ended since.
    fn has_sound_sources(&self, (number, incarnation): (u16, u64), rejoined: &Incarnations) -> bool {
        let sound = [&self.archiving.trust.incarnations, rejoined];
        let is_sound =
            |&(number, it): &(&u16, &u64)| sound.iter().any(|known| known.0.get(number) == Some(it));
        self.archives().is_some_and(|archives| {
            let Incarnations(sources) = &archives.seats[&NodeId { group: archives.set.name, number }].sources;
            let members = sources.iter().filter(|(number, _)| archives.set.members.contains(number));
            sources.get(&number) == Some(&incarnation)
                && members.filter(is_sound).count() >= archives.set.majority()
        })
    }

    pub(super) fn hear_sources(&mut self, from: NodeId, sources: Incarnations) {
        if let Some(seat) = self.archiving.archives.as_mut().and_then(|it| it.seats.get_mut(&from)) {
            seat.sources = sources;
        }
    }

    pub(crate) fn archives_untrusted_ms(&self) -> Option<u32> {
        let archives = self.archives().filter(|_| !self.archiving.trust.incarnations.0.is_empty())?;
        let age_ms = |id| {
            let (_, report) = archives.reports().find(|it| it.0 == id && self.trusts(id, it.1))?;
            self.turn_at_ms.saturating_sub(asked_at_ms(report)).try_into().ok()
        };
        let oldest_ms = archives.set.nodes().map(|id| age_ms(id).unwrap_or(u32::MAX)).max();
        oldest_ms.filter(|_| self.most_trusted(|_| true))
    }

    /// Whether the archives' word is enough for a start. A strict group risks nothing by starting. A state that names
    /// no archive may be a copy from before the format that does.
    pub(super) fn may_start_on_archives(&self) -> bool {
        let trust = &self.archiving.trust;
        trust.is_strict
            || trust.is_seconded == Some(true)
            || (trust.is_seconded.is_none() || !trust.incarnations.0.is_empty())
                && self.continuity() == Continuity::Unbroken
    }

    /// Whether it has been shown that its group had come further than its own log, or any archive's.
    pub(crate) fn may_have_gone_back_with_archives(&self) -> bool {
        let disks = self.archives().into_iter().flat_map(|it| it.disks());
        let ends = disks.filter_map(|it| Some(it.end()?.index()));
        let furthest = ends.fold(self.log().last().index, u64::max);
        self.evidence.has_forked || furthest < self.evidence.witnessed.position.index
    }
}
