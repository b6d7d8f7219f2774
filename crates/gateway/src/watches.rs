//! The bundles of one group whose outcomes a gateway waits for.

use sb_protocol::{BundleId, Status};
use sb_service::{Message, Request};
use smallvec::SmallVec;

use crate::{CallId, FeedId, Map, Origin, Seed};

/// Beyond this many watchers of one group's bundles, clients can add none but by sending.
const MAX_WATCHERS: usize = 1 << 20;
/// The pause after a leader could not answer.
const ASK_AGAIN_AFTER_MS: u64 = 50;
/// Between two polls of a group's replicas, and before the first, beyond what a round must take.
const POLL_GAP_MS: u64 = 60;

/// Who waits for an outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Watcher {
    Feed(FeedId),
    Call(CallId),
}

#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub(crate) origin: Origin,
    pub(crate) arrived_ms: u64,
    pub(crate) weight: usize,
}

#[derive(Default)]
pub(crate) struct Watch {
    pub(crate) watchers: SmallVec<[Watcher; 1]>,
    /// How it first came through this gateway.
    pub(crate) sender: Option<Sent>,
    /// The last round that had begun when it was last added to.
    round: u64,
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
    watchers: usize,
    unasked: Vec<BundleId>,
    all_in_doubt: bool,
    round: u64,
    questions_open: usize,
    next_round_ms: u64,
    next_poll_ms: u64,
}

impl Watches {
    pub(crate) fn new(seed: &Seed) -> Self {
        Self {
            by_id: Map::with_hasher(seed.clone()),
            watchers: 0,
            unasked: Vec::new(),
            all_in_doubt: false,
            round: 0,
            questions_open: 0,
            next_round_ms: 0,
            next_poll_ms: 0,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.watchers.max(self.unasked.len()) < MAX_WATCHERS
    }

    /// Whether the bundle is pending, and came through this gateway.
    pub(crate) fn was_sent(&self, id: &BundleId) -> bool {
        self.by_id.get(id).is_some_and(|watch| watch.sender.is_some())
    }

    /// Adds a bundle that the leader has just saved, and so watches. Returns whether `watcher` is new.
    pub(crate) fn add_saved(&mut self, id: BundleId, sender: Sent, watcher: Option<Watcher>) -> bool {
        let watch = self.by_id.entry(id).or_default();
        watch.sender.get_or_insert(sender);
        watch.round = self.round;
        let is_new = watcher.is_some_and(|watcher| watch.join(watcher));
        self.watchers += usize::from(is_new);
        is_new
    }

    /// Adds a bundle of which the leader may know nothing. Returns whether `watcher` is new.
    pub(crate) fn add(&mut self, id: BundleId, watcher: Watcher) -> bool {
        let watch = self.by_id.entry(id).or_insert_with(|| {
            self.unasked.push(id);
            Watch::default()
        });
        watch.round = self.round;
        let is_new = watch.join(watcher);
        self.watchers += usize::from(is_new);
        is_new
    }

    pub(crate) fn remove(&mut self, id: &BundleId) -> Option<Watch> {
        self.by_id.remove(id).inspect(|watch| self.watchers -= watch.watchers.len())
    }

    pub(crate) fn remove_watcher(&mut self, id: &BundleId, gone: Watcher) {
        if let Some(watch) = self.by_id.get_mut(id) {
            self.watchers -= watch.keep(|watcher| watcher != gone);
            if watch.is_idle() {
                self.by_id.remove(id);
            }
        }
    }

    pub(crate) fn keep_watchers(&mut self, is_there: impl Fn(Watcher) -> bool) {
        self.by_id.retain(|_, watch| {
            self.watchers -= watch.keep(&is_there);
            !watch.is_idle()
        });
    }

    /// Notes that a notice may have been lost.
    pub(crate) fn doubt_all(&mut self) {
        self.all_in_doubt = true;
    }

    /// Begins a round, if one is needed and the last is over. It should take about `round_ms`.
    pub(crate) fn next_round(&mut self, now_ms: u64, round_ms: u64) -> Vec<Question> {
        if self.questions_open > 0 || now_ms < self.next_round_ms {
            return Vec::new();
        }
        let mut ids = std::mem::take(&mut self.unasked);
        if std::mem::take(&mut self.all_in_doubt) {
            ids = self.by_id.keys().copied().collect();
        }
        self.next_poll_ms = now_ms + round_ms + POLL_GAP_MS;
        self.round += u64::from(!ids.is_empty());
        self.questions_open = ids.len().div_ceil(Request::MAX_IDS);
        ids.chunks(Request::MAX_IDS).map(|ids| Question { ids: ids.to_vec(), round: self.round }).collect()
    }

    /// Some of the watched ids, if the round is overdue and it is time to put them to every replica.
    pub(crate) fn next_poll(&mut self, now_ms: u64) -> Option<Vec<BundleId>> {
        if self.questions_open == 0 || self.by_id.is_empty() || now_ms < self.next_poll_ms {
            return None;
        }
        self.next_poll_ms = now_ms + POLL_GAP_MS;
        Some(self.by_id.keys().take(Message::MAX_POLLED_IDS).copied().collect())
    }

    /// Takes the answer to `question`, and returns the statuses that the watchers are to hear.
    pub(crate) fn answered(&mut self, question: &Question, statuses: Vec<Status>) -> Vec<(BundleId, Status)> {
        self.questions_open -= 1;
        let mut ended = Vec::new();
        for (&id, status) in question.ids.iter().zip(statuses) {
            match (status, self.by_id.get(&id)) {
                (Status::Pending(_), _) | (_, None) => {}
                // It may have been saved since, and a later watcher may know that.
                (Status::Unknown, Some(watch)) if watch.round >= question.round => self.unasked.push(id),
                _ => ended.push((id, status)),
            }
        }
        ended
    }

    pub(crate) fn unanswered(&mut self, question: &Question, now_ms: u64) {
        self.questions_open -= 1;
        self.unasked.extend(&question.ids);
        self.next_round_ms = now_ms + ASK_AGAIN_AFTER_MS;
    }
}

impl Watch {
    fn join(&mut self, watcher: Watcher) -> bool {
        let is_new = !self.watchers.contains(&watcher);
        self.watchers.extend(is_new.then_some(watcher));
        is_new
    }

    /// Returns how many watchers it dropped.
    fn keep(&mut self, is_there: impl Fn(Watcher) -> bool) -> usize {
        let before = self.watchers.len();
        self.watchers.retain(|watcher| is_there(*watcher));
        before - self.watchers.len()
    }

    fn is_idle(&self) -> bool {
        self.watchers.is_empty() && self.sender.is_none()
    }
}
