//! Sending committed entries to the archives, and giving them a checkpoint to begin at.
//!
//! Entries that are awaited leave in the turn in which they are committed, so the archives' round trip overlaps the one in which the
//! followers confirm the state. Archives that have come equally far get the same bytes, signed and encoded once.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_host::Host;
use sb_protocol::NodeId;

use super::{
    seats::{Seat, is_recent},
    stream::{Relation, Stream},
};
use crate::{
    OperationError, Payload, Position,
    archive::{End, Report, Request, Run, SignedEnd, SignedFence, WINDOW_BYTES},
    consensus::Consensus,
};

/// An archive is sent this much beyond what is on its disk. More would only make its fsyncs long when it catches up.
const NEAR_WINDOW_BYTES: u64 = 1 << 20;
/// The window grows by this much for each millisecond of the round trip, up to [`WINDOW_BYTES`].
const WINDOW_BYTES_PER_MS: u64 = 100_000;
/// The most runs that an archive may leave unanswered.
const MAX_RUNS_IN_FLIGHT: usize = 256;

/// A run that is ready to be sent to any archive.
#[derive(Clone)]
struct Parcel {
    question: Bytes,
    round: u64,
    last_index: u64,
}

impl Consensus {
    /// As leader, logs that the group has archives, and later that they are seeded.
    pub(super) fn bind_to_archives(&mut self) {
        let Some(archives) = self.archives().filter(|_| self.opening().is_some() && !self.archival.is_bound)
        else {
            return;
        };
        let payloads_after = |index| self.log().after(index).map(|entry| &entry.payload);
        if payloads_after(self.commit()).any(|it| matches!(it, Payload::Archives { .. } | Payload::Seeded)) {
            return;
        }
        if !self.archival.end.is_hashed() {
            let is_new = self.log().base() == Position::FOUNDED
                && payloads_after(0).all(|it| it.commands().is_empty());
            self.append(&Payload::Archives { set: archives.set.name, is_binding: is_new });
        } else if self.archiving.archived > 0 && !self.is_unprotected() {
            self.append(&Payload::Seeded);
        }
    }

    /// Has the entries so far sent without gathering more. Returns whether that is news.
    pub(crate) fn hurry(&mut self) -> bool {
        let index = self.log().last().index;
        let is_news = self.archiving.hurried != index && self.next_to_ship().is_some();
        self.archiving.hurried = index;
        is_news
    }

    /// Sends all that is due, and returns when more will be.
    pub(super) fn ship(&mut self, host: &mut dyn Host) -> u64 {
        let Some((_, after)) = self.next_to_ship() else { return u64::MAX };
        let (now_ms, period_ms) = (host.uptime_ms(), self.config.shipping_period_ms);
        if now_ms < self.archiving.gather_until_ms && after >= self.archiving.hurried {
            return self.archiving.gather_until_ms;
        }
        // Periods go by the wall clock, so that the runs of all groups arrive together and share one fsync.
        self.archiving.gather_until_ms =
            now_ms + period_ms - host.wall_ms().checked_rem(period_ms).unwrap_or(0);
        let mut parcels = BTreeMap::new();
        while let Some((id, after)) = self.next_to_ship() {
            let parcel = parcels.entry(after).or_insert_with(|| self.pack(after, now_ms));
            let Parcel { question, round, last_index } = parcel.clone();
            let seat =
                self.archiving.archives.as_mut().and_then(|it| it.seats.get_mut(&id)).expect("it is due");
            if seat.stream.sent.replace(last_index).is_none() {
                seat.stream.moved_at_ms = host.uptime_ms();
            }
            seat.stream.in_flight.push_back((round, after));
            seat.ask(host, id, question);
        }
        u64::MAX
    }

    /// An archive that can be sent more, and the index after which.
    fn next_to_ship(&self) -> Option<(NodeId, u64)> {
        // An end serves as a mark, so it must name its lead.
        let archives = self.archives().filter(|_| self.archival.end.lead != 0)?;
        archives.seats.iter().find_map(|(&id, seat)| {
            let Stream { sent, in_flight, matched, .. } = &seat.stream;
            let after = sent.or_else(|| self.shared_index(seat.report.as_ref()?))?;
            let answered = in_flight.front().map_or(after, |&(_, after)| after);
            let durable = if *matched > 0 { answered.min(*matched) } else { answered };
            let window_bytes =
                WINDOW_BYTES.min(NEAR_WINDOW_BYTES + seat.round_trip_ms() * WINDOW_BYTES_PER_MS);
            let has_room = in_flight.len() < MAX_RUNS_IN_FLIGHT
                && self.log().bytes_after(durable) - self.log().bytes_after(after) < window_bytes;
            let can_begin = after < self.commit() && self.end_at(after).is_some_and(|end| end.is_hashed());
            (has_room && can_begin && after >= self.log().base().index).then_some((id, after))
        })
    }

    /// An index up to which the archive has this log. One of an earlier generation may end in entries that the
    /// recovery did not take, so it is sent all that there is, and cuts its log back where the two part.
    fn shared_index(&self, report: &Report) -> Option<u64> {
        let end = report.holding.end()?;
        match self.relation(Some(end)) {
            Relation::Within(index) => Some(index),
            Relation::Ahead | Relation::Parted if end.generation < self.generation() => {
                Some(report.holding.first.max(self.first_shippable_index()))
            }
            _ => None,
        }
    }

    fn first_shippable_index(&self) -> u64 {
        self.archiving.trail.first_index().max(self.log().base().index)
    }

    fn pack(&mut self, after: u64, now_ms: u64) -> Parcel {
        let end_at = |index| self.end_at(index).expect("the trail reaches the commit");
        let (mut entries, mut bytes, mut end) = (Vec::new(), 0, end_at(after));
        for entry in self.log().after(after).take_while(|entry| entry.position.index <= self.commit()) {
            if end.lead != 0 && bytes > 0 && bytes + entry.bytes() > self.config.message_bytes {
                break;
            }
            (bytes, end) = (bytes + entry.bytes(), end_at(entry.position.index));
            entries.push(entry.clone());
        }
        let (after, generation) = (end_at(after), self.generation());
        let is_whole =
            end.index() == self.commit() && self.opening().is_some_and(|it| it.index <= end.index());
        let archives = self.archiving.archives.as_mut().expect("one of them is due");
        let (fence, run) =
            (archives.fence(generation), Run { after, entries, end: SignedEnd::new(end, &archives.key) });
        let question = archives.encode(self.incarnation, Request::Append { fence, run, is_whole }, now_ms);
        Parcel { question, round: archives.round(), last_index: end.index() }
    }

    /// The end of the disk's checkpoint, if a majority has borne out its state.
    pub(crate) fn checkpoint_for_archives(&self) -> Option<End> {
        let is_sound = |end: &End| end.is_hashed() && end.lead != 0 && end.index() <= self.confirmed_index();
        Some(self.local.checkpoint).filter(|end| is_sound(end) && self.floor.is_some())
    }

    /// A leader seeds by itself when most archives cannot go on from what they have, and would give up nothing but
    /// the beginning of this same log, or what a recovery has left out of it. Any fewer are filled by the others.
    pub(super) fn seed_request(&self, seat: &Seat) -> Option<Request> {
        let archives = self.archives().filter(|_| self.opening().is_some())?;
        let is_safe = |report: &Report| {
            self.needs_seed(report)
                && report.holding.end().is_none_or(|it| !self.lineage.is_too_old(&self.mark_of(&it)))
        };
        if !self.needs_seed(seat.report.as_ref()?)
            || !(self.archiving.is_seeding_ordered || archives.most(is_safe))
        {
            return None;
        }
        let checkpoint = SignedEnd::new(self.checkpoint_for_archives()?, &archives.key);
        Some(Request::Seed { fence: SignedFence::new(self.generation(), &archives.key), checkpoint })
    }

    pub(super) fn needs_seed(&self, report: &Report) -> bool {
        let end = report.holding.end();
        let needs_seed = match self.relation(end) {
            Relation::Empty | Relation::Behind => true,
            Relation::Within(_) => false,
            // Its log ends in entries that the recovery did not take, and this one no longer reaches back to them.
            Relation::Ahead | Relation::Parted => {
                end.is_some_and(|end| end.generation < self.generation())
                    && self.first_shippable_index() >= self.archival.recovered_at.index
            }
        };
        needs_seed && is_recent(report, self.turn_at_ms)
    }

    /// Seeds every archive that cannot go on from what it has, until none that answers is left.
    pub(in crate::consensus) fn order_seeding(&mut self) -> Result<(), OperationError> {
        self.archiving.archives.as_mut().ok_or(OperationError::NoArchives)?.ask_afresh();
        self.archiving.is_seeding_ordered = true;
        Ok(())
    }
}
