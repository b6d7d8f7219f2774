//! The bundles of one group whose outcomes a gateway waits for.

use std::{
    collections::{BTreeSet, VecDeque},
    net::IpAddr,
};

use sb_client::{ApiError, Notice};
use sb_group::{FairQueue, NoStatus, Request, Space, Turn};
use sb_protocol::{BundleId, Status};

use crate::{
    CallId, FeedId, Map, Origin, Seed, overload::waste::Purchase, plans::error_of, slowness::LedgerSet,
};

/// The watchers of one group's bundles that clients share. Beyond its share, a client can add none but by sending.
const MAX_WATCHERS: usize = 1 << 20;
/// The waits that a connection may hold whatever the others do. Connections are bounded, so these are too.
pub(crate) const RESERVED_WAITS: usize = 128;
/// The most weight that was sent and has no outcome yet. An honest group keeps far less pending.
const MAX_PENDING_WEIGHT: usize = 1 << 21;
/// What one round may cost the leader: so much for the ids in doubt, and so much more for new ones.
const DOUBTED_COST: usize = Request::READ_WINDOW;
const UNASKED_COST: usize = Request::READ_WINDOW / 2;
/// The same for those that it could not tell before, and what each question about them costs besides.
const UNTOLD_COST: usize = Request::READ_WINDOW / 4;
const QUESTION_COST: usize = 256;
/// The pause after a leader could not answer.
const ASK_AGAIN_AFTER_MS: u64 = 50;
/// Subscribers hear that an id cannot be told once that has lasted so long, which an election does not.
const WARN_AFTER_MS: u64 = 2_000;

/// Why a leader did not tell an id.
#[derive(Clone, Copy, PartialEq)]
enum Hitch {
    NoStatus(NoStatus),
    CannotRead,
    /// Its ledger has left the network, with its history.
    Left,
}

/// Who waits for an outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Watcher {
    Feed(FeedId),
    Call { call: CallId, connection: u64 },
}

#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub(crate) origin: Origin,
    pub(crate) arrived_ms: u64,
    pub(crate) saved_ms: u64,
    pub(crate) ledgers: LedgerSet,
    pub(crate) weight: usize,
    pub(crate) purchase: Option<Purchase>,
    pub(crate) has_nonce: bool,
}

#[derive(Default)]
pub(crate) struct Watch {
    /// Most have one, which needs no allocation. A client can give one a great many, so the rest are a set.
    first: Option<Watcher>,
    others: BTreeSet<Watcher>,
    /// Its place in line, until it is put to the leader.
    turn: Option<Turn>,
    /// How it first came through this gateway.
    pub(crate) sender: Option<Sent>,
    /// The last round that had begun when it was last added to.
    round: u64,
    /// The last round that asked for it. Only that round's question may put it off.
    asked_round: u64,
    hitch: Option<Hitch>,
    /// Why it cannot be told, as all its subscribers last heard.
    warned_of: Option<Hitch>,
}

/// Some of the ids of one round.
pub(crate) struct Question {
    pub(crate) ids: Vec<BundleId>,
    round: u64,
}

/// A leader sends notices only of bundles that it was asked to watch, and forgets them when it is
/// deposed. So ids that it may not know are put to it in rounds, one round at a time.
pub(crate) struct Watches {
    by_id: Map<BundleId, Watch>,
    shares: Space<IpAddr>,
    /// The weight of those that came through this gateway, by sender. It includes those that are not yet acknowledged.
    pub(crate) pending: Space<IpAddr>,
    /// Those that clients have added.
    unasked: FairQueue<IpAddr, BundleId>,
    /// Those that the leader may have forgotten.
    doubted: Vec<BundleId>,
    all_in_doubt: bool,
    /// Those that the leader could not tell, in lots. Each lot is a question of its own, and one that fails
    /// is halved, so that an id which can never be told holds up no other.
    untold: VecDeque<Question>,
    round: u64,
    questions_open: usize,
    next_round_ms: u64,
    round_began_ms: u64,
    /// When a round that is still open counts as lost, though the leader may answer pings and other calls.
    round_lost_ms: u64,
    /// When to warn subscribers, if there may be cause.
    warn_at_ms: Option<u64>,
}

impl Watches {
    pub(crate) fn new(seed: &Seed) -> Self {
        Self {
            by_id: Map::with_hasher(seed.clone()),
            shares: Space::new(MAX_WATCHERS, RESERVED_WAITS),
            pending: Space::new(MAX_PENDING_WEIGHT, 0),
            unasked: FairQueue::default(),
            doubted: Vec::new(),
            all_in_doubt: false,
            untold: VecDeque::new(),
            round: 0,
            questions_open: 0,
            next_round_ms: 0,
            round_began_ms: 0,
            round_lost_ms: 0,
            warn_at_ms: None,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = BundleId> {
        self.by_id.keys().copied()
    }

    pub(crate) fn has_room(&self, origin: Origin, more: usize) -> bool {
        self.shares.has_room(origin.address, origin.connection, more)
    }

    /// Whether the bundle is pending, and came through this gateway.
    pub(crate) fn was_sent(&self, id: &BundleId) -> bool {
        self.by_id.get(id).is_some_and(|watch| watch.sender.is_some())
    }

    /// Adds a bundle that the leader has just saved, and so watches. Returns whether `watcher` is new.
    pub(crate) fn add_saved(&mut self, id: BundleId, sender: Sent, watcher: Option<Watcher>) -> bool {
        let watch = self.by_id.entry(id).or_default();
        if watch.sender.is_none() {
            watch.sender = Some(sender);
            self.pending.take(sender.origin.address, sender.origin.connection, sender.weight);
        }
        watch.round = self.round;
        let is_new = watcher.is_some_and(|watcher| watch.join(watcher));
        if is_new {
            self.shares.take(sender.origin.address, sender.origin.connection, 1);
        }
        is_new
    }

    /// Adds a bundle of which the leader may know nothing. Returns whether `watcher` is new.
    pub(crate) fn add(&mut self, id: BundleId, origin: Origin, watcher: Watcher, time_ms: u64) -> bool {
        let watch = self.by_id.entry(id).or_insert_with(|| {
            let turn =
                self.unasked.push(origin.address, origin.connection, Request::status_cost(&id, time_ms), id);
            Watch { turn: Some(turn), ..Watch::default() }
        });
        watch.round = self.round;
        let is_new = watch.join(watcher);
        if is_new {
            self.shares.take(origin.address, origin.connection, 1);
        }
        is_new
    }

    pub(crate) fn remove(&mut self, id: &BundleId) -> Option<Watch> {
        let watch = self.by_id.remove(id)?;
        watch.sender.into_iter().for_each(|it| self.pending.give_back(it.origin.connection, it.weight));
        watch.watchers().for_each(|watcher| self.shares.give_back(watcher.connection(), 1));
        watch.turn.and_then(|turn| self.unasked.remove(turn));
        Some(watch)
    }

    pub(crate) fn remove_watcher(&mut self, id: &BundleId, gone: Watcher) {
        let Some(watch) = self.by_id.get_mut(id) else { return };
        if watch.first.take_if(|first| *first == gone).is_some() || watch.others.remove(&gone) {
            self.shares.give_back(gone.connection(), 1);
        }
        if watch.sender.is_none() && watch.watchers().next().is_none() {
            self.remove(id);
        }
    }

    pub(crate) fn keep_watchers(&mut self, is_there: impl Fn(Watcher) -> bool) {
        let all =
            self.by_id.iter().flat_map(|(id, watch)| watch.watchers().map(move |watcher| (id, watcher)));
        let gone: Vec<_> = all.filter(|&(_, watcher)| !is_there(watcher)).map(|(&id, it)| (id, it)).collect();
        gone.into_iter().for_each(|(id, watcher)| self.remove_watcher(&id, watcher));
    }

    /// Gives up the watchers of the ids that `has_moved` picks, each with its client.
    pub(crate) fn take_moved(
        &mut self,
        has_moved: impl Fn(&BundleId) -> bool,
    ) -> Vec<(BundleId, Origin, Watcher)> {
        let ids: Vec<_> = self.by_id.keys().copied().filter(has_moved).collect();
        let watchers = ids.iter().flat_map(|id| self.by_id[id].watchers().map(move |watcher| (*id, watcher)));
        let moved = watchers.map(|(id, it)| (id, it.origin(&self.shares), it)).collect();
        ids.iter().for_each(|id| drop(self.remove(id)));
        moved
    }

    /// Notes that a notice may have been lost.
    pub(crate) fn doubt_all(&mut self) {
        self.all_in_doubt = true;
    }

    /// Begins a round, if one is needed and the last is over. It should take about `round_ms`.
    pub(crate) fn next_round(&mut self, now_ms: u64, time_ms: u64, round_ms: u64) -> Vec<Question> {
        if self.questions_open > 0 || now_ms < self.next_round_ms {
            return Vec::new();
        }
        if self.doubted.is_empty() && std::mem::take(&mut self.all_in_doubt) {
            let asked = self.by_id.iter().filter(|(_, watch)| watch.turn.is_none() || watch.sender.is_some());
            self.doubted = asked.map(|(&id, _)| id).collect();
            self.untold.clear();
        }
        let mut ids = take_for(DOUBTED_COST, time_ms, || self.doubted.pop());
        for id in take_for(UNASKED_COST, time_ms, || self.unasked.pop()) {
            self.by_id.get_mut(&id).expect("a watch leaves the line when it ends").turn = None;
            ids.push(id);
        }
        let (mut lots, mut spent) = (Vec::from_iter(ids.chunks(Request::MAX_IDS).map(<[_]>::to_vec)), 0);
        while spent < UNTOLD_COST
            && let Some(Question { ids: mut lot, round }) = self.untold.pop_front()
        {
            lot.retain(|id| self.by_id.get(id).is_some_and(|watch| watch.asked_round == round));
            spent += QUESTION_COST + lot.iter().map(|id| Request::status_cost(id, time_ms)).sum::<usize>();
            lots.extend(Some(lot).filter(|lot| !lot.is_empty()));
        }
        self.round_began_ms = now_ms;
        self.round_lost_ms = now_ms + round_ms + WARN_AFTER_MS;
        self.round += u64::from(!lots.is_empty());
        self.questions_open = lots.len();
        for id in lots.iter().flatten() {
            self.by_id.entry(*id).and_modify(|watch| watch.asked_round = self.round);
        }
        lots.into_iter().map(|ids| Question { ids, round: self.round }).collect()
    }

    /// When the round began, if the leader has yet to answer all of it.
    pub(crate) fn asking_since_ms(&self) -> Option<u64> {
        (self.questions_open > 0).then_some(self.round_began_ms)
    }

    /// Takes the answer to `question`, and returns the statuses that the watchers are to hear.
    pub(crate) fn answered(
        &mut self,
        question: &Question,
        statuses: Vec<Result<Status, NoStatus>>,
        (now_ms, time_ms): (u64, u64),
    ) -> Vec<(BundleId, Status)> {
        self.questions_open -= 1;
        let (mut ended, mut untold) = (Vec::new(), Vec::new());
        for (&id, status) in question.ids.iter().zip(statuses) {
            self.note_hitch(id, status.err().map(Hitch::NoStatus), now_ms);
            match (status.ok(), self.by_id.get(&id)) {
                (Some(Status::Pending(_)), _) | (_, None) => {}
                // A doubt ends, and a new builder group's share may be put off.
                (None, _) => {
                    self.release_if_expired(id, time_ms);
                    untold.push(id);
                }
                // It may have been saved since, and a later watcher may know that.
                (Some(Status::Unknown), Some(watch)) if watch.round >= question.round => {
                    self.ask_again(id, time_ms)
                }
                (Some(status), _) => ended.push((id, status)),
            }
        }
        if !untold.is_empty() {
            self.untold.push_back(Question { ids: untold, round: question.round });
            self.next_round_ms = now_ms + ASK_AGAIN_AFTER_MS;
        }
        ended
    }

    /// A doubt may last for days. What has expired meanwhile is no load, and must not use up its sender's room.
    fn release_if_expired(&mut self, id: BundleId, time_ms: u64) {
        let Some(watch) = self.by_id.get_mut(&id).filter(|_| id.is_expired_at(time_ms)) else { return };
        if let Some(sent) = watch.sender.take() {
            self.pending.give_back(sent.origin.connection, sent.weight);
        }
        if watch.watchers().next().is_none() {
            self.remove(&id);
        }
    }

    /// Puts `id` back in line as a watcher's, since a client can bring this about at will.
    fn ask_again(&mut self, id: BundleId, time_ms: u64) {
        let watch = self.by_id.get_mut(&id).expect("it is watched");
        let watcher = watch.watchers().next().filter(|_| watch.sender.is_none());
        let Some(Origin { connection, address }) = watcher.map(|it| it.origin(&self.shares)) else {
            return self.doubted.push(id);
        };
        let cost = Request::status_cost(&id, time_ms);
        watch.turn.get_or_insert_with(|| self.unasked.push(address, connection, cost, id));
    }

    pub(crate) fn unanswered(&mut self, question: &Question, now_ms: u64) {
        self.questions_open -= 1;
        if let [id] = question.ids[..] {
            self.note_hitch(id, Some(Hitch::CannotRead), now_ms);
        }
        let halves = question.ids.chunks(question.ids.len().div_ceil(2));
        self.untold.extend(halves.map(|ids| Question { ids: ids.to_vec(), round: question.round }));
        self.next_round_ms = now_ms + ASK_AGAIN_AFTER_MS;
    }

    fn note_hitch(&mut self, id: BundleId, hitch: Option<Hitch>, now_ms: u64) {
        let Some(watch) = self.by_id.get_mut(&id) else { return };
        watch.hitch = hitch;
        if hitch.is_some() && watch.warned_of != hitch {
            self.warn_at_ms.get_or_insert(now_ms + WARN_AFTER_MS);
        }
    }

    /// What subscribers are now to hear of the ids that cannot be told. While the leader `is_unheard`, that is all.
    /// So it is for good once the ledger `has_left`.
    pub(crate) fn take_warnings(
        &mut self,
        is_unheard: bool,
        has_left: bool,
        now_ms: u64,
    ) -> Vec<(FeedId, Notice)> {
        let mut warnings = Vec::new();
        let is_unheard = is_unheard || (self.questions_open > 0 && now_ms >= self.round_lost_ms);
        if is_unheard {
            self.warn_at_ms.get_or_insert(now_ms + WARN_AFTER_MS);
        }
        if self.warn_at_ms.take_if(|at_ms| *at_ms <= now_ms).is_none() {
            return warnings;
        }
        for (&id, watch) in &mut self.by_id {
            let hitch =
                has_left.then_some(Hitch::Left).or(watch.hitch).or(is_unheard.then_some(Hitch::CannotRead));
            let error = match hitch.filter(|_| watch.warned_of != hitch) {
                Some(Hitch::NoStatus(why)) => error_of(why),
                Some(Hitch::CannotRead) => ApiError::Unavailable,
                Some(Hitch::Left) => ApiError::Pruned,
                None => continue,
            };
            watch.warned_of = hitch;
            for watcher in watch.watchers() {
                if let Watcher::Feed(feed) = watcher {
                    warnings.push((feed, Notice::Untold { id, error: error.clone() }));
                }
            }
        }
        warnings
    }
}

/// Takes ids until they cost `budget`.
fn take_for(budget: usize, time_ms: u64, mut next: impl FnMut() -> Option<BundleId>) -> Vec<BundleId> {
    let (mut ids, mut spent) = (Vec::new(), 0);
    while spent < budget
        && let Some(id) = next()
    {
        spent += Request::status_cost(&id, time_ms);
        ids.push(id);
    }
    ids
}

impl Watcher {
    fn origin(self, shares: &Space<IpAddr>) -> Origin {
        Origin { connection: self.connection(), address: shares.party_of(self.connection()) }
    }

    fn connection(self) -> u64 {
        match self {
            Self::Feed(FeedId { connection, .. }) | Self::Call { connection, .. } => connection,
        }
    }
}

impl Watch {
    pub(crate) fn watchers(&self) -> impl Iterator<Item = Watcher> {
        self.first.iter().chain(&self.others).copied()
    }

    /// Returns whether `watcher` is new.
    fn join(&mut self, watcher: Watcher) -> bool {
        self.warned_of.take_if(|_| matches!(watcher, Watcher::Feed(_)));
        if self.first.is_none() && self.others.is_empty() {
            self.first = Some(watcher);
            return true;
        }
        self.first != Some(watcher) && self.others.insert(watcher)
    }
}
