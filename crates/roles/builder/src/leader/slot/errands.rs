//! Calls that nothing waits for. A ledger may never answer them, so they are given up after a while.

use std::collections::VecDeque;

use sb_group::CallId;

use crate::leader::{Context, Ledgers};

/// A ledger has so many slots to answer, and this long at least.
const PATIENCE_SLOTS: u64 = 2;
const LEAST_PATIENCE_MS: u64 = 2000;

/// Each call with the uptime at which it is given up.
#[derive(Default)]
pub(crate) struct Errands(VecDeque<(u64, CallId)>);

impl Errands {
    /// Adds a `call`, and cancels those that are too old.
    pub(crate) fn add(&mut self, cx: &Context, ledgers: &mut Ledgers, call: CallId) {
        let now_ms = cx.host.uptime_ms();
        while let Some((_, call)) = self.0.pop_front_if(|(until_ms, _)| *until_ms <= now_ms) {
            ledgers.cancel(call);
        }
        self.0.push_back((now_ms + (PATIENCE_SLOTS * cx.network.slot_ms).max(LEAST_PATIENCE_MS), call));
    }
}
