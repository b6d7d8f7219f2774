//! The reads of one group: a fair queue, before a window of those that its leader has been asked.
//!
//! A chain's subscribers all ask for each header or block at the same moment. Calls with the same
//! [`Topic`] share one read, so that they take one place in the queue however many they are.

use std::{collections::BTreeMap, net::IpAddr};

use sb_group::{FairQueue, Request, Turn};

use crate::{Origin, queries::Place};

/// The most reads that wait for their turn at one group. Beyond that, the clients who have queued most lose their newest.
const MAX_QUEUED: usize = 8_192;

/// What several calls can share a read of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    /// It changes, so a call may join its read only until that is sent.
    Head,
    Header(u64),
    Block(u64),
}

impl Topic {
    /// A height that is not known to be sealed has none: its *not found* could be out of date for a later call.
    pub(crate) fn of(request: &Request, sealed_height: u64) -> Option<Self> {
        match *request {
            Request::Header(None) => Some(Self::Head),
            Request::Header(Some(height)) if height <= sealed_height => Some(Self::Header(height)),
            Request::Block(height) if height <= sealed_height => Some(Self::Block(height)),
            _ => None,
        }
    }
}

/// What a call wants to know from a leader.
pub(crate) struct Question {
    pub(crate) request: Request,
    pub(crate) topic: Option<Topic>,
    pub(crate) cost: usize,
    pub(crate) deadline_ms: u64,
}

/// A read that the leader has been asked and has not answered.
pub(crate) struct Read {
    cost: usize,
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
    /// Its place in the queue, until it is sent.
    turn: Option<Turn>,
}

#[derive(Default)]
pub(crate) struct Reads {
    queued: FairQueue<IpAddr, (Question, Askers)>,
    shared: BTreeMap<Topic, Shared>,
    /// The cost of those that the leader has been asked and has not answered.
    under_way: usize,
}

impl Reads {
    pub(crate) fn push(&mut self, origin: Origin, question: Question, place: Place) {
        let (topic, cost) = (question.topic, question.cost);
        let enqueue = |askers| self.queued.push(origin.address, origin.connection, cost, (question, askers));
        let Some(topic) = topic else {
            enqueue(Askers::These(vec![place]));
            return;
        };
        let shared = self.shared.entry(topic).or_default();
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

    /// Takes the read whose turn it is, if the window has room.
    pub(crate) fn start_next(&mut self) -> Option<(Request, Read)> {
        if self.under_way >= Request::READ_WINDOW {
            return None;
        }
        let (Question { request, cost, .. }, mut askers) = self.queued.pop()?;
        match askers {
            Askers::AllOf(Topic::Head) => askers = Askers::These(self.places_of(askers)),
            Askers::AllOf(topic) => self.shared.get_mut(&topic).expect("a queued read is listed").turn = None,
            Askers::These(_) => {}
        }
        self.under_way += cost;
        Some((request, Read { cost, askers }))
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
