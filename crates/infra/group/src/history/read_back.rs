//! A replica lets go of moved history only once it has read it back itself, whatever its leader has logged.
//!
//! It stores an object that it does not find. If the logged hash is false, it keeps that history and all later, and serves it from its own disk.

use std::collections::VecDeque;

use sb_host::{HistoryUse, Host, Lane};
use sb_protocol::HistorySettings;
use sb_store::{Moved, Store, StoreError};

use super::{
    Stored,
    jobs::{self, HistoryDone, Logged},
};

/// The pause after a failure.
const RETRY_MS: u64 = 2_000;
/// The pause after a false hash. This replica's own memory may have erred.
const RETRY_FALSE_MS: u64 = 60_000;
/// Objects are logged one at a time, so few are verified and not yet released.
const MAX_VERIFIED: usize = 4;

#[derive(Default)]
pub(super) struct ReadBack {
    has_job: bool,
    retry_at_ms: u64,
    /// The last objects that this replica has found to be right.
    verified: VecDeque<Stored>,
    trouble: Option<String>,
}

impl ReadBack {
    /// For a revision, which may name other stores.
    pub(super) fn renewed(&self) -> Self {
        Self { has_job: self.has_job, ..Self::default() }
    }

    pub(super) fn has_verified(&self, stored: Stored) -> bool {
        self.verified.contains(&stored)
    }

    pub(super) fn note_verified(&mut self, stored: Stored) {
        self.verified.push_front(stored);
        self.verified.truncate(MAX_VERIFIED);
    }

    pub(super) fn advance(
        &mut self,
        host: &mut dyn Host,
        settings: &HistorySettings,
        revision: u64,
        store: &Store,
    ) {
        while let Some(moved) = store.first_retained().filter(|_| !self.has_job) {
            let stored = Stored { moved, revision };
            if self.has_verified(stored) {
                store.release(moved);
            } else if host.uptime_ms() >= self.retry_at_ms
                && let Some(history) = host.history_store(settings, HistoryUse::Move)
            {
                self.has_job = true;
                let own = store.span_reader(moved.span);
                let job =
                    move || HistoryDone::ReadBack(stored, jobs::read_back(&*history, moved.object(), own));
                host.spawn(Lane::History, Box::new(move || Box::new(job())));
            } else {
                return;
            }
        }
        self.trouble.take_if(|_| store.first_retained().is_none());
    }

    /// Takes the result of [`jobs::read_back`]. Without the `store` that it was for, it counts for nothing.
    pub(super) fn complete(
        &mut self,
        now_ms: u64,
        store: Option<&Store>,
        moved: Moved,
        result: Result<Logged, StoreError>,
    ) {
        self.has_job = false;
        let Some(store) = store else { return };
        if matches!(result, Ok(Logged::IsStoredNow)) {
            tracing::warn!(hash = %moved.hash, "this replica had to store an object itself. Do all hosts share the history store?");
        }
        let trouble = match result {
            // Damage means that this disk does not have it, as after a fetch or a restore.
            Ok(Logged::WasStored | Logged::IsStoredNow) | Err(StoreError::Damaged { .. }) => {
                store.release(moved);
                None
            }
            Ok(Logged::IsFalse) => {
                store.serve_retained();
                self.retry_at_ms = now_ms + RETRY_FALSE_MS;
                Some(format!(
                    "a leader has logged the false object {}, so this replica keeps its history",
                    moved.hash
                ))
            }
            Err(error) => {
                self.retry_at_ms = now_ms + RETRY_MS;
                Some(format!("this replica keeps history that it cannot read back: {error}"))
            }
        };
        if let Some(why) = trouble.as_ref().filter(|_| self.trouble.is_none()) {
            tracing::warn!(why, "the history store fails");
        }
        self.trouble = trouble;
    }

    pub(super) fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }
}
