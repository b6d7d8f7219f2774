//! The bundles that wait to be sent to one ledger, in lanes that share each call equally.

use std::{collections::VecDeque, sync::Arc};

use sb_group::{Request, Window, WindowSize};
use sb_protocol::{CheckedBundle, Load};

use super::catching_up::CatchingUp;

/// A ledger checks what it is sent in order, so it gets only this much of a backlog at a time.
const BACKLOG_WINDOW: WindowSize = WindowSize { queue_ms: 100, least: 1024 };

/// No bundle waits behind those of another lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// New bundles of senders who have little pending.
    Light,
    /// Other senders' new bundles.
    Bulk,
    Heavy,
    /// Bundles that have waited for slots already, as after an outage.
    Backlog,
}

pub(super) struct Queued {
    /// The uptime from which it is part of the backlog.
    pub(super) old_from_ms: u64,
    /// Whether it was part of that already when it was queued.
    pub(super) came_old: bool,
    pub(super) ticket: u64,
    pub(super) weight: usize,
    pub(super) bundle: Arc<CheckedBundle>,
}

#[derive(Default)]
pub(super) struct Lanes {
    lanes: [VecDeque<Queued>; 4],
    /// The weight in all of them.
    load: Load,
    /// The weight that has been sent, and not yet answered for.
    in_flight: usize,
    backlog_window: Window,
    pub(super) catching_up: CatchingUp,
}

/// What one call to stage has carried.
pub(crate) struct Shipment {
    pub(super) tickets: Vec<u64>,
    weight: usize,
    backlog_weight: usize,
    sent_ms: u64,
    had_no_queue: bool,
    /// By the clock of [`CatchingUp`].
    stamp: (u64, bool),
}

impl Lanes {
    pub(super) fn load(&self) -> Load {
        self.load
    }

    /// What this ledger has kept waiting. A bundle that came old has waited for something else, such as another ledger's
    /// return, and holds up no new one.
    pub(super) fn own_load(&self) -> Load {
        self.lanes.iter().flatten().filter(|it| !it.came_old).map(|it| it.weight).collect()
    }

    pub(super) fn push(&mut self, lane: Lane, queued: Queued) {
        self.load.insert(queued.weight);
        self.lanes[lane as usize].push_back(queued);
    }

    pub(super) fn retain(&mut self, is_wanted: impl Fn(u64) -> bool) {
        self.lanes.iter_mut().for_each(|lane| lane.retain(|it| is_wanted(it.ticket)));
        self.load = self.lanes.iter().flatten().map(|it| it.weight).collect();
    }

    /// Moves what has grown old to the backlog.
    pub(super) fn advance(&mut self, now_ms: u64) {
        self.backlog_window.advance(now_ms);
        let [light, bulk, _, backlog] = &mut self.lanes;
        for lane in [light, bulk] {
            backlog.extend(std::iter::from_fn(|| lane.pop_front_if(|it| it.old_from_ms <= now_ms)));
        }
    }

    /// Whether those that are queued are new and fewer than is `ample`, so that it is worth gathering more.
    pub(super) fn can_wait(&self, ample: usize) -> bool {
        self.lanes[Lane::Backlog as usize].is_empty()
            && self.lanes.iter().map(VecDeque::len).sum::<usize>() < ample
    }

    /// Whether the ledger may be sent another call.
    pub(super) fn has_room(&self) -> bool {
        self.in_flight < Request::MAX_STAGING_WEIGHT
    }

    /// As many as one call takes, which may be none.
    pub(super) fn take(&mut self, now_ms: u64) -> (Shipment, Vec<Arc<CheckedBundle>>) {
        let (mut taken, mut weight, mut shipped) = ([0; 4], 0, (Vec::new(), Vec::new()));
        let (backlog, room) = (Lane::Backlog as usize, self.catching_up.room());
        while weight < room {
            let may_give = |&lane: &usize| {
                !self.lanes[lane].is_empty()
                    && (lane != backlog || self.backlog_window.has_room(BACKLOG_WINDOW))
            };
            let Some(lane) = (0..taken.len()).filter(may_give).min_by_key(|&lane| taken[lane]) else { break };
            let more = self.lanes[lane][0].weight;
            if weight + more > Request::MAX_BATCH_WEIGHT {
                break;
            }
            shipped.extend(self.lanes[lane].pop_front().map(|it| (it.ticket, it.bundle)));
            self.load.remove(more);
            self.backlog_window.add(if lane == backlog { more } else { 0 });
            (taken[lane], weight) = (taken[lane] + more, weight + more);
        }
        let had_no_queue = self.in_flight + weight <= 2 * BACKLOG_WINDOW.least;
        self.in_flight += weight;
        let (tickets, bundles) = shipped;
        let stamp = self.catching_up.sent(weight);
        (
            Shipment {
                tickets,
                weight,
                backlog_weight: taken[backlog],
                sent_ms: now_ms,
                had_no_queue,
                stamp,
            },
            bundles,
        )
    }

    pub(super) fn answered(&mut self, shipment: &Shipment, now_ms: u64) {
        self.in_flight -= shipment.weight;
        self.backlog_window.remove(shipment.backlog_weight, shipment.backlog_weight);
        self.backlog_window.time(now_ms - shipment.sent_ms, shipment.had_no_queue);
        self.catching_up.answered(shipment.weight, shipment.stamp, self.load.total());
    }
}
