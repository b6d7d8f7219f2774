//! The reads of one group: a fair queue, before a window of those that its leader has been asked.
//!
//! A chain's subscribers all ask for each header or block at the same moment, and a crowd for the same event.
//! Calls with the same [`Topic`] share one read, so that they take one place in the queue however many they are.
//! While small reads come fast, they are gathered for a moment and then [`Merged`].

use std::{collections::BTreeMap, net::IpAddr};

use sb_eth::Query;
use sb_execution::Key;
use sb_group::{FairQueue, Request, Turn};
use sb_protocol::{Hash, Hasher};

use crate::{
    Origin,
    gateway::Purpose,
    merged_reads::{FEW_KEYS, Kind, Merged, Pace},
    queries::Place,
};

/// The most reads that wait for their turn at one group. Beyond that, the clients who have queued most lose their newest.
const MAX_QUEUED: usize = 8_192;
/// An address with fewer reads in the queue is not what makes it long, unless there are very many such.
const FEW_QUEUED: usize = 16;
/// The most calls that share one read. Those beyond it queue like any other, which bounds what they hold.
const MAX_SHARERS: usize = 1 << 16;
/// The most reads in one message.
const MAX_MERGED: usize = 1_000;

/// Each has a queue and a window of its own, so that no kind of read waits for a slower kind.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Short,
    /// Statuses or keys, by the hundred.
    Many,
    /// Blocks and certificates.
    Blocks,
    /// Logs, and whatever else a contract can make as long as it likes.
    Searches,
}

impl Lane {
    pub(crate) const COUNT: usize = Self::Searches as usize + 1;

    pub(crate) fn of(request: &Request, cost: usize) -> Self {
        match request {
            _ if cost < Request::LONG_READ_COST.into() => Self::Short,
            Request::Status { .. } | Request::Look { .. } => Self::Many,
            Request::Query { question, .. }
                if !matches!(Query::decode(question), Some(Query::Block { .. })) =>
            {
                Self::Searches
            }
            _ => Self::Blocks,
        }
    }
}

/// What several calls can share a read of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Head,
    Keys([Option<Key>; FEW_KEYS]),
    Header(u64),
    Block(u64),
    /// By the hash of the question, and by its cost, which decides how long the answer may be.
    Query(Hash, u16),
}

impl Topic {
    /// A height that is not known to be sealed has none: its *not found* could be out of date for a later call.
    pub(crate) fn of(request: &Request, sealed_height: u64) -> Option<Self> {
        match *request {
            Request::Header(None) => Some(Self::Head),
            Request::Query { ref question, cost } => {
                Some(Self::Query(Hasher::new("query").bytes(question).finish(), cost))
            }
            Request::Look { ref keys, patient: true } if keys.len() <= FEW_KEYS => {
                Some(Self::Keys(std::array::from_fn(|place| keys.get(place).copied())))
            }
            Request::Header(Some(height)) if height <= sealed_height => Some(Self::Header(height)),
            Request::Block(height) if height <= sealed_height => Some(Self::Block(height)),
            _ => None,
        }
    }

    /// If it does, a call may join its read only until that is sent. The leader might otherwise have read it
    /// before the call was made, and so have missed a write that the caller knows of.
    fn changes(self) -> bool {
        matches!(self, Self::Head | Self::Keys(_) | Self::Query(..))
    }
}

/// What a call wants to know from a leader.
pub(crate) struct Question {
    pub(crate) request: Request,
    pub(crate) topic: Option<Topic>,
    pub(crate) lane: Lane,
    pub(crate) cost: usize,
    pub(crate) deadline_ms: u64,
}

/// A read that has had its turn and has no answer yet.
pub(crate) struct Read {
    pub(crate) lane: Lane,
    pub(crate) cost: usize,
    askers: Askers,
}

/// Who gets a read's answer.
enum Askers {
    These(Vec<Place>),
    /// All who have asked about this by then.
    AllOf(Topic),
}

/// A read that more calls may join.
#[derive(Default)]
struct Shared {
    places: Vec<Place>,
    /// Its place in the queue, until its turn has come.
    turn: Option<Turn>,
}

#[derive(Default)]
pub(crate) struct Reads {
    queued: FairQueue<IpAddr, (Question, Askers)>,
    shared: BTreeMap<Topic, Shared>,
    /// The cost of those that have had their turn and have no answer yet.
    under_way: usize,
    /// Those of them that are small and have yet to be sent.
    gathered: Vec<(Kind, Request, Read)>,
    pub(crate) pace: Pace,
    /// When small ones may next be sent, and whether the last were several.
    next_flush_ms: u64,
    is_crowded: bool,
}

impl Reads {
    pub(crate) fn push(&mut self, origin: Origin, question: Question, place: Place) {
        let (topic, cost) = (question.topic, question.cost);
        let enqueue = |askers| self.queued.push(origin.address, origin.connection, cost, (question, askers));
        let shared = topic.map(|topic| (topic, self.shared.entry(topic).or_default()));
        let Some((topic, shared)) = shared.filter(|(_, shared)| shared.places.len() < MAX_SHARERS) else {
            enqueue(Askers::These(vec![place]));
            return;
        };
        if shared.places.is_empty() {
            shared.turn = Some(enqueue(Askers::AllOf(topic)));
        } else if let Some(turn) = &mut shared.turn {
            // The earlier turn counts, or a client with a long queue could delay a header for everyone.
            let own_turn = enqueue(Askers::AllOf(topic));
            self.queued.remove(own_turn.max(*turn));
            *turn = own_turn.min(*turn);
        }
        shared.places.push(place);
    }

    /// Whether reads of `address` that can wait elsewhere should, so that the queue keeps room for the others.
    pub(crate) fn is_backed_up_for(&self, address: IpAddr) -> bool {
        let is_modest = || {
            self.queued.has_fewer(address, FEW_QUEUED) && self.queued.parties() * FEW_QUEUED < MAX_QUEUED / 2
        };
        self.queued.len() >= MAX_QUEUED / 4 && !is_modest()
    }

    /// Takes the reads whose turn it is, as far as the window has room. Returns what to ask the leader now.
    pub(crate) fn start(&mut self, now_ms: u64, time_ms: u64) -> Vec<(Request, Purpose)> {
        let mut asked = Vec::new();
        while self.under_way < Request::READ_WINDOW
            && let Some((Question { request, lane, cost, .. }, askers)) = self.queued.pop()
        {
            if let Askers::AllOf(topic) = askers {
                self.shared.get_mut(&topic).expect("a queued read is listed").turn = None;
            }
            self.under_way += cost;
            match (Kind::of(&request, time_ms), Read { lane, cost, askers }) {
                (Some(kind), read) => self.gathered.push((kind, request, read)),
                (None, read) => asked.push((request, Purpose::Query(self.close(read)))),
            }
        }
        if self.flush_at_ms() <= now_ms {
            self.flush(now_ms, &mut asked);
            self.next_flush_ms = now_ms + self.pace.gap_ms(time_ms);
        }
        asked
    }

    /// When the reads that have been gathered are due. A client that reads one thing after another by itself is never held.
    pub(crate) fn flush_at_ms(&self) -> u64 {
        match &self.gathered[..] {
            [] => u64::MAX,
            [(.., only)] if only.cost == self.under_way && !self.is_crowded => 0,
            _ => self.next_flush_ms,
        }
    }

    fn flush(&mut self, now_ms: u64, asked: &mut Vec<(Request, Purpose)>) {
        let mut gathered = std::mem::take(&mut self.gathered);
        let mut calls = 0;
        for kind in [Kind::Keys, Kind::Statuses] {
            let of_kind = gathered.extract_if(.., |it| it.0 == kind);
            let mut reads: Vec<_> = of_kind.map(|(_, request, read)| (request, self.close(read))).collect();
            calls += reads.iter().map(|(_, read)| read.askers.count()).sum::<usize>();
            while reads.len() > 1 {
                let (request, merged) =
                    Merged::new(kind, reads.drain(..reads.len().min(MAX_MERGED)).collect(), now_ms);
                asked.push((request, Purpose::Merged(merged)));
            }
            asked.extend(reads.pop().map(|(request, read)| (request, Purpose::Query(read))));
        }
        self.is_crowded = calls > 1;
    }

    /// Readies a read to be sent.
    fn close(&mut self, read: Read) -> Read {
        match read.askers {
            Askers::AllOf(topic) if topic.changes() => {
                Read { askers: Askers::These(self.places_of(read.askers)), ..read }
            }
            _ => read,
        }
    }

    /// Ends a read that was started, and says where its answer goes.
    pub(crate) fn finish(&mut self, read: Read) -> Vec<Place> {
        self.under_way -= read.cost;
        self.places_of(read.askers)
    }

    /// Drops the queued reads whose deadlines have come by `time_ms`, and says who waited for them.
    pub(crate) fn remove_overdue(&mut self, time_ms: u64) -> Vec<Place> {
        let overdue = self.queued.remove_where(|(question, _)| question.deadline_ms <= time_ms);
        overdue.into_iter().flat_map(|(_, askers)| self.places_of(askers)).collect()
    }

    /// Drops the reads that the queue has no room for, and says who waited for them.
    pub(crate) fn remove_excess(&mut self) -> Vec<Place> {
        let excess = || self.queued.pop_excess(MAX_QUEUED).map(|(_, askers)| self.places_of(askers));
        std::iter::from_fn(excess).flatten().collect()
    }

    /// After this, no more calls can join them.
    fn places_of(&mut self, askers: Askers) -> Vec<Place> {
        match askers {
            Askers::These(places) => places,
            Askers::AllOf(topic) => self.shared.remove(&topic).expect("a shared read is listed").places,
        }
    }
}

impl Askers {
    /// How many they are, once no more can join.
    fn count(&self) -> usize {
        if let Self::These(places) = self { places.len() } else { 1 }
    }
}
