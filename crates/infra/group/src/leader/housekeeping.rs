//! What a leader logs once a second: other groups' marks, closed seconds of expiry, and the running time.

use std::mem;

use sb_protocol::BundleId;

use super::Leadership;
use crate::{Command, Context, Leader, Tidy};

/// Housekeeping comes this far into each second, when the slot's own work is done.
pub(super) const TIDY_OFFSET_MS: u64 = 650;
/// The most seconds of expiry that one housekeeping closes.
const MAX_CLOSED_AT_ONCE: usize = 256;

impl<L: Leader> Leadership<L> {
    /// An id is told as *never* only once its second of expiry is closed. A busy group's are closed by the
    /// ids that they had. An idle group closes those that it is asked about, and says so when asked again.
    pub(super) fn close_soon(&mut self, cx: &Context<L>, ids: &[BundleId]) {
        let machine = cx.machine().0;
        let open =
            ids.iter().filter(|id| machine.statuses.may_reopen(id) && !cx.doubts(id)).map(BundleId::expiry_s);
        let room = MAX_CLOSED_AT_ONCE - self.to_close.len();
        self.to_close.extend(open.filter(|&second| machine.running.has_run_since(second)).take(room));
    }

    pub(super) fn tidy(&mut self, cx: &mut Context<L>) -> u64 {
        let time_ms = cx.time_ms();
        let second = time_ms.saturating_sub(TIDY_OFFSET_MS) / 1000;
        if mem::replace(&mut self.tidied_second, second) != second {
            if let Some(witness) = cx.rollback.witness().filter(|&it| *it != cx.machine().0.witness) {
                cx.propose_any(&Command::Witness(witness.clone()));
            }
            if !self.to_close.is_empty() {
                cx.propose_any(&Command::Close(mem::take(&mut self.to_close).into_iter().collect()));
            }
            let now_ms = cx.host.uptime_ms();
            let forgotten = self.copies.forget_old(now_ms);
            cx.discard(forgotten.len(), forgotten);
            // It also comes off the life of what this lead has saved so far, which matters if witnesses are ahead.
            let unlogged_ms = mem::take(&mut self.unlogged_ms);
            let unlogged_ms = if cx.are_gateways_ahead() { 0 } else { unlogged_ms };
            let ran_ms = unlogged_ms + now_ms - mem::replace(&mut self.tidied_ms, now_ms);
            let was_silent = cx.confirmed_index() < mem::replace(&mut self.tidied_index, cx.applied_index());
            let unheard_ms = self.unheard.take_ms(now_ms);
            let untold_ms = if was_silent { ran_ms } else { unlogged_ms + unheard_ms };
            if untold_ms > 0 && cx.network.retention_s.is_some() {
                cx.propose_any(&Command::Untold(untold_ms));
            }
            cx.propose_any(&Command::Tidy(Tidy { ran_ms, outside_time: cx.outside_time(), changes: 0 }));
        }
        cx.host.uptime_ms() + (second + 1) * 1000 + TIDY_OFFSET_MS - time_ms
    }
}
