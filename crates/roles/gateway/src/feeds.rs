//! The open outcome subscriptions.

use std::collections::BTreeMap;

use sb_client::{ApiError, Notice, Report, api::MAX_ITEMS};

use crate::{FeedId, Origin, Output};

/// The most pending bundles that one subscription watches.
const MAX_WATCHED: usize = 1 << 19;
/// The least time between two searches for the watches of closed subscriptions.
const SWEEP_GAP_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Feeds {
    open: BTreeMap<FeedId, Feed>,
    /// Those with something unsent.
    stirred: Vec<FeedId>,
    left_watches_behind: bool,
    next_sweep_ms: u64,
}

#[derive(Default)]
struct Feed {
    watched: usize,
    unsent: Vec<Notice>,
}

impl Feeds {
    pub(crate) fn open(&mut self, id: FeedId) {
        self.open.entry(id).or_default();
    }

    pub(crate) fn close(&mut self, id: FeedId) {
        self.left_watches_behind |= self.open.remove(&id).is_some_and(|feed| feed.watched > 0);
    }

    pub(crate) fn is_open(&self, id: FeedId) -> bool {
        self.open.contains_key(&id)
    }

    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    /// Those that are still to be told some outcome.
    pub(crate) fn waiting(&self) -> impl Iterator<Item = FeedId> {
        self.open.iter().filter(|(_, feed)| feed.watched > 0).map(|(&id, _)| id)
    }

    /// The subscription that a client names, if it can take `more` bundles.
    pub(crate) fn with_room(
        &self,
        origin: Origin,
        subscription: u64,
        more: usize,
    ) -> Result<FeedId, ApiError> {
        let id = FeedId { connection: origin.connection, subscription };
        match self.open.get(&id) {
            None => Err(ApiError::InvalidRequest("this connection has no such outcome subscription".into())),
            Some(feed) if feed.watched + more > MAX_WATCHED => {
                Err(ApiError::OverLimit(format!("a subscription watches at most {MAX_WATCHED} bundles")))
            }
            Some(_) => Ok(id),
        }
    }

    /// Counts one more outcome that it is to be told.
    pub(crate) fn expect(&mut self, id: FeedId) {
        match self.open.get_mut(&id) {
            Some(feed) => feed.watched += 1,
            None => self.left_watches_behind = true,
        }
    }

    pub(crate) fn tell(&mut self, id: FeedId, report: Report) {
        self.notify(id, Notice::Report(report));
    }

    pub(crate) fn notify(&mut self, id: FeedId, notice: Notice) {
        let Some(feed) = self.open.get_mut(&id) else { return };
        if feed.unsent.is_empty() {
            self.stirred.push(id);
        }
        feed.watched -= usize::from(matches!(notice, Notice::Report(_)));
        feed.unsent.push(notice);
    }

    pub(crate) fn flush(&mut self, outputs: &mut Vec<Output>) {
        for id in self.stirred.drain(..) {
            let Some(feed) = self.open.get_mut(&id) else { continue };
            let unsent = std::mem::take(&mut feed.unsent);
            outputs.extend(unsent.chunks(MAX_ITEMS).map(|notices| Output::Outcomes(id, notices.to_vec())));
        }
    }

    /// Whether to look for the watches of closed subscriptions now.
    pub(crate) fn take_sweep(&mut self, now_ms: u64) -> bool {
        let is_due = self.left_watches_behind && now_ms >= self.next_sweep_ms;
        if is_due {
            (self.left_watches_behind, self.next_sweep_ms) = (false, now_ms + SWEEP_GAP_MS);
        }
        is_due
    }
}
