//! What a replica knows of each of its archives, all of it from their reports.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_host::{Channel, Host};
use sb_protocol::{ArchiveSet, GroupKey, Keyring, NodeId, wire};

use super::stream::Stream;
use crate::{
    archive::{Ask, Holding, Incarnations, Paused, Report, Request, SignedFence, ToArchive},
    consensus::Few,
};

/// An archive that has not answered for this long is taken to be away. It is asked more than twice meanwhile.
const SILENCE_MS: u64 = 2_500;
/// A starting archive falls silent once it is shown a mark that it lacks, so its word lasts for only three questions.
const STARTING_LASTS_MS: u64 = 300;
/// A longer round trip than this is a slow archive, and must not stretch a single's wait.
const MAX_ROUND_TRIP_MS: u64 = 300;
/// A round's number is the uptime at which it began, with room for this many rounds in a millisecond.
const ROUNDS_PER_MS: u64 = 1 << 12;

/// A group's archives.
pub(crate) struct Archives {
    pub(super) set: ArchiveSet,
    pub(crate) key: GroupKey,
    pub(crate) keyring: Keyring,
    pub(super) seats: BTreeMap<NodeId, Seat>,
    /// That of the last question.
    round: u64,
    /// The last that was signed.
    fence: SignedFence,
}

/// One archive.
#[derive(Default)]
pub(super) struct Seat {
    /// The newest. The group has signed its holding.
    pub(super) report: Option<Report>,
    /// What it has shown [while it starts](crate::archive::FromArchive::Starting), if that is newer, and when that came.
    pub(super) starting: Option<(Report, u64)>,
    /// The last [`Sources`](crate::archive::FromArchive::Sources) that it has told.
    pub(super) sources: Incarnations,
    /// The last that it has told.
    pub(super) paused: Paused,
    pub(super) heard_at_ms: u64,
    /// Whether it has restarted since [`Archives::have_restarted`] last said so.
    has_restarted: bool,
    /// `None` if it is to be asked at once.
    pub(super) asked_at_ms: Option<u64>,
    least_round_trip_ms: Option<u64>,
    pub(super) stream: Stream,
}

impl Seat {
    /// Its report, unless it has fallen silent.
    pub(super) fn recent_report(&self, now_ms: u64) -> Option<&Report> {
        self.report.as_ref().filter(|_| now_ms < self.heard_at_ms + SILENCE_MS)
    }

    pub(super) fn round_trip_ms(&self) -> u64 {
        self.least_round_trip_ms.unwrap_or(0)
    }

    /// Takes a report that answers a question of this replica's.
    pub(super) fn hear(&mut self, id: NodeId, report: Report, now_ms: u64) {
        self.has_restarted |=
            self.report.as_ref().is_some_and(|last| !count_together((id, last), (id, &report)));
        let took_ms = now_ms.saturating_sub(report.round / ROUNDS_PER_MS);
        self.least_round_trip_ms = Some(self.least_round_trip_ms.unwrap_or(MAX_ROUND_TRIP_MS).min(took_ms));
        (self.report, self.starting, self.heard_at_ms) = (Some(report), None, now_ms);
    }

    /// Sends the archive `id` a question from [`Archives::encode`].
    pub(super) fn ask(&mut self, host: &mut dyn Host, id: NodeId, question: Bytes) {
        self.asked_at_ms = Some(host.uptime_ms());
        host.send(id, Channel::Replication, question);
    }
}

impl Archives {
    /// It keeps what was `known` of those that are still in the set.
    pub(super) fn new(set: &ArchiveSet, key: &GroupKey, keyring: Keyring, known: Option<Self>) -> Self {
        let (mut seats, round) = known.map(|it| (it.seats, it.round)).unwrap_or_default();
        let seats = set.nodes().map(|id| (id, seats.remove(&id).unwrap_or_default())).collect();
        Self { set: set.clone(), key: key.clone(), keyring, seats, round, fence: SignedFence::FIRST }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.set.nodes()
    }

    pub(super) fn fence(&mut self, generation: u64) -> SignedFence {
        if self.fence.generation != generation {
            self.fence = SignedFence::new(generation, &self.key);
        }
        self.fence
    }

    pub(super) fn round(&self) -> u64 {
        self.round
    }

    /// Has every archive asked in this turn. A report with a greater round than the result was made after that.
    pub(super) fn ask_afresh(&mut self) -> u64 {
        self.seats.values_mut().for_each(|seat| seat.asked_at_ms = None);
        self.round
    }

    /// A question in a new round, for any of the archives.
    pub(super) fn encode(&mut self, incarnation: u64, request: Request, now_ms: u64) -> Bytes {
        self.round = (self.round + 1).max(now_ms * ROUNDS_PER_MS);
        wire::encode(&ToArchive::Ask(Box::new(Ask { incarnation, round: self.round, request }))).into()
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> + Clone {
        self.seats.iter().filter_map(|(&id, seat)| Some((id, seat.report.as_ref()?)))
    }

    /// The last that each archive has shown of its disk, whether or not it serves.
    pub(super) fn disks(&self) -> impl Iterator<Item = &Holding> {
        let shown =
            self.seats.values().filter_map(|it| it.starting.as_ref().map(|it| &it.0).or(it.report.as_ref()));
        shown.map(|report| &report.holding)
    }

    /// Whether some archives are starting, and with those that serve a majority have just shown a log that is their own.
    pub(super) fn do_most_start_with_logs(&self, now_ms: u64) -> bool {
        let has_log = |seat: &&Seat| {
            let shown = match &seat.starting {
                Some((report, at_ms)) => Some(report).filter(|_| now_ms < at_ms + STARTING_LASTS_MS),
                None => seat.recent_report(now_ms),
            };
            shown.is_some_and(|it| it.holding.end.is_some() && !it.holding.is_unsure)
        };
        let with_logs = self.seats.values().filter(has_log);
        with_logs.clone().any(|it| it.starting.is_some()) && with_logs.count() >= self.set.majority()
    }

    pub(crate) fn recent_reports(&self, now_ms: u64) -> impl Iterator<Item = (NodeId, &Report)> {
        self.seats.iter().filter_map(move |(&id, seat)| Some((id, seat.recent_report(now_ms)?)))
    }

    /// The greatest `figure` that a majority reach, in reports that count together.
    pub(super) fn by_majority(&self, figure: impl Fn(&Report) -> Option<u64>) -> Option<u64> {
        self.by_majority_of(|_, report| figure(report))
    }

    /// The same, for a `figure` that depends on whose report it is.
    pub(super) fn by_majority_of(&self, figure: impl Fn(NodeId, &Report) -> Option<u64>) -> Option<u64> {
        let figures = self.reports().filter_map(|(id, report)| Some((id, report, figure(id, report)?)));
        let mut figures = Few::from_iter(figures);
        figures.sort_unstable_by_key(|it| it.2);
        let is_reached = |&&(id, report, least): &&(NodeId, &Report, u64)| {
            let backers =
                figures.iter().filter(|it| it.2 >= least && count_together((id, report), (it.0, it.1)));
            backers.take(self.set.majority()).count() == self.set.majority()
        };
        figures.iter().rfind(is_reached).map(|it| it.2)
    }

    /// Whether a majority's reports count together, and all pass `test`.
    pub(super) fn most(&self, test: impl Fn(&Report) -> bool) -> bool {
        self.by_majority(|report| test(report).then_some(0)).is_some()
    }

    /// Whether a majority have restarted since it last said so. They may then be on old disks.
    pub(super) fn have_restarted(&mut self) -> bool {
        let have_most = self.seats.values().filter(|seat| seat.has_restarted).count() >= self.set.majority();
        self.seats.values_mut().for_each(|seat| seat.has_restarted &= !have_most);
        have_most
    }

    /// The round trip to the furthest that has answered, which may be needed for a majority at any time.
    pub(super) fn round_trip_ms(&self) -> u64 {
        self.seats.values().map(Seat::round_trip_ms).max().unwrap_or(0)
    }

    /// The round trip to the nearest majority of those that answer.
    pub(crate) fn majority_round_trip_ms(&self, now_ms: u64) -> Option<u64> {
        let answering = self.seats.values().filter(|seat| seat.recent_report(now_ms).is_some());
        let mut round_trips_ms = Few::from_iter(answering.map(Seat::round_trip_ms));
        round_trips_ms.sort_unstable();
        round_trips_ms.get(self.set.majority() - 1).copied()
    }

    /// What each archive's wall clock shows now, by its last report.
    pub(crate) fn time_ms(&self, now_ms: u64) -> Option<u64> {
        let mut times_ms = Vec::from_iter(self.seats.values().filter_map(|seat| {
            Some(seat.recent_report(now_ms)?.wall_ms.saturating_add(now_ms.saturating_sub(seat.heard_at_ms)))
        }));
        times_ms.sort_unstable();
        times_ms.into_iter().nth_back(self.set.majority() - 1)
    }

    /// The newest revision of the network file that any archive claims, once a majority have answered.
    pub(crate) fn revision(&self) -> Option<u64> {
        self.reports().map(|(_, report)| report.revision).max().filter(|_| self.most(|_| true))
    }
}

/// Whether the question that `report` answers was asked lately.
pub(super) fn is_recent(report: &Report, now_ms: u64) -> bool {
    now_ms < asked_at_ms(report) + SILENCE_MS
}

pub(super) fn asked_at_ms(report: &Report) -> u64 {
    report.round / ROUNDS_PER_MS
}

/// Whether neither archive has restarted between the two reports.
pub(super) fn count_together((id, report): (NodeId, &Report), (other, theirs): (NodeId, &Report)) -> bool {
    report.archives.agree_with(id.number, &theirs.archives, other.number)
}
