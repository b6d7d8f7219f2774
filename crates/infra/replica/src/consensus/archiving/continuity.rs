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
    /// Whether witnesses that cannot vouch have at least shown no loss.
    is_seconded: bool,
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
        self.archiving.trust.is_seconded = is_seconded;
    }

    fn trusts(&self, id: NodeId, report: &Report) -> bool {
        let Trust { incarnations: Incarnations(named), is_unloaded, .. } = &self.archiving.trust;
        !is_unloaded
            && (named.is_empty()
                || named.get(&id.number).is_some_and(|it| report.archives.0.get(&id.number) == Some(it)))
    }

    /// Like [`by_majority`](super::seats::Archives::by_majority), among the archives that count for what is archived.
    pub(super) fn by_counted_majority(&self, figure: impl Fn(&Report) -> Option<u64>) -> Option<u64> {
        let counts = |id, report: &Report| !self.archiving.trust.is_strict || self.trusts(id, report);
        self.archives()?.by_majority_of(|id, report| figure(report).filter(|_| counts(id, report)))
    }

    fn most_trusted(&self, test: impl Fn(&Report) -> bool) -> bool {
        let figure = |id, report: &Report| (self.trusts(id, report) && test(report)).then_some(0);
        self.archives().is_some_and(|archives| archives.by_majority_of(figure).is_some())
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

    pub(crate) fn restarted_archives(&self) -> Incarnations {
        Incarnations(self.unnamed().collect())
    }

    pub(crate) fn rejoined_archives(&self) -> Incarnations {
        let is_known =
            |(number, it): &(u16, u64)| self.most_trusted(|report| report.archives.0.get(number) == Some(it));
        Incarnations(self.unnamed().filter(is_known).collect())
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

    /// Whether the archives' word is enough for a start. A strict group risks nothing by starting.
    pub(super) fn may_start_on_archives(&self) -> bool {
        let trust = &self.archiving.trust;
        trust.is_strict || trust.is_seconded || self.continuity() == Continuity::Unbroken
    }

    /// Whether it has been shown that its group had come further than its own log, or any archive's.
    pub(crate) fn may_have_gone_back_with_archives(&self) -> bool {
        let reports = self.archives().into_iter().flat_map(|it| it.reports());
        let ends = reports.filter_map(|(_, it)| Some(it.holding.end()?.index()));
        let furthest = ends.fold(self.log().last().index, u64::max);
        self.evidence.has_forked || furthest < self.evidence.witnessed.position.index
    }
}
