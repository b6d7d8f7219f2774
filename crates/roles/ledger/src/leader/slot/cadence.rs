//! When to cut: once a slot, whatever the time does. Deadlines are uptimes, so that no step of the time moves them.

use sb_protocol::format::since;

use crate::{LedgerCommand, leader::Context};

/// The promise to singles.
const SINGLE_WITHIN_MS: u64 = 2000;
/// How much of that is kept back from a single that waits on a hold, for an election...
const SINGLE_SLACK_MS: u64 = 700;
/// ...and how many delays between nodes, for its way to the leader and its outcome's way back.
const SINGLE_DELAYS: u64 = 8;
/// What a leader saves this soon, plus two round trips, may have been sent again after a failover.
/// Such a single is older than it looks, and has no time left to wait for another cut.
const RESENT_WITHIN_MS: u64 = 20;
/// How much of the promise is kept for finishing a cut, by a single whose election is behind it.
const FINISH_CUT_MS: u64 = 300;
/// Cuts may come at this share of real time for good, since clocks lean by as much...
const FASTEST_PERCENT: u64 = 105;
/// ...and so many of them sooner than that, as after an election or one step of the time.
const SPARE_CUTS: u64 = 2;

pub(super) struct Cadence {
    /// The ledger's time when this leader took over, or any earlier time that it has had since.
    leading_since_ms: u64,
    /// The slot at the last turn.
    seen_slot: u64,
    /// The slot of the last cut that was sent to the log.
    slot: u64,
    /// The uptime at which that slot began, which may be before this process did.
    start_ms: i64,
    /// The uptime before which there is no next cut, however the time has stepped.
    may_cut_ms: i64,
    /// Whether this leader's last cut came before it had heard its witnesses' time.
    was_unwitnessed: bool,
}

impl Cadence {
    pub(super) fn new(cx: &Context) -> Self {
        let slot = cx.core().cut_slot();
        Self {
            leading_since_ms: cx.time_ms(),
            seen_slot: cx.slot(),
            slot,
            start_ms: start_ms(cx, slot),
            may_cut_ms: cx.inherited_pace_ms().unwrap_or(i64::MIN),
            was_unwitnessed: false,
        }
    }

    pub(super) fn slot(&self) -> u64 {
        self.slot
    }

    pub(super) fn start_ms(&self) -> i64 {
        self.start_ms
    }

    /// The uptime to wait for, if a cut now would come too soon after the last ones.
    pub(super) fn pause_until_ms(&mut self, cx: &Context) -> Option<u64> {
        let slot = cx.slot();
        // A block that is cut late takes no bundles. So a slot that comes much too soon goes by without one.
        if self.may_cut_ms > start_ms(cx, slot) + cx.network.slot_ms as i64 / 10 {
            self.seen_slot = slot;
            return Some(cx.uptime_at(slot + 1, 0));
        }
        ((cx.host.uptime_ms() as i64) < self.may_cut_ms).then_some(self.may_cut_ms as u64)
    }

    /// A slot later than the last is cut at once. After a step back of the time, the next slot to begin
    /// is cut, unless the last block is still young: that shifts the blocks by half a slot at most.
    pub(super) fn is_cut_due(&mut self, cx: &Context, slot: u64) -> bool {
        let is_due = self.would_cut(cx, slot);
        self.seen_slot = slot;
        is_due
    }

    /// The same for the present slot, while a block is open. If so, the cut is still due once that block is sealed.
    pub(super) fn has_next_slot_begun(&mut self, cx: &Context) -> bool {
        let slot = cx.slot();
        self.would_cut(cx, slot) || self.is_cut_due(cx, slot)
    }

    fn would_cut(&self, cx: &Context, slot: u64) -> bool {
        let has_begun = slot > self.seen_slot;
        let age_ms = cx.host.uptime_ms() as i64 - self.start_ms;
        slot > self.slot || has_begun && 2 * age_ms >= cx.network.slot_ms as i64
    }

    /// The uptime until which the last cut's deferred singles can wait, and still end in time.
    pub(super) fn defers_until_ms(&self, cx: &Context) -> u64 {
        let (slot_ms, start_ms) = (cx.network.slot_ms, cx.start_ms(self.slot));
        let within_ms = (SINGLE_WITHIN_MS + slot_ms.saturating_sub(1000))
            .saturating_sub(SINGLE_DELAYS * cx.network.delay_ms);
        let spare_ms = within_ms.saturating_sub(slot_ms + SINGLE_SLACK_MS).min(slot_ms / 2);
        let mut until_ms = (start_ms.max(self.leading_since_ms) + spare_ms).min(start_ms + slot_ms);
        if start_ms <= self.leading_since_ms + slot_ms {
            // A single that has met the change of leader goes by its own age. One that was sent again may have waited
            // through the election first.
            let resent_until_ms = self.resent_until_ms(cx);
            for since_ms in cx.core().deferred_since_ms().filter(|&it| it < resent_until_ms) {
                let unseen_ms = if since_ms >= self.leading_since_ms { SINGLE_SLACK_MS } else { 0 };
                until_ms = until_ms.min((since_ms + within_ms).saturating_sub(unseen_ms + FINISH_CUT_MS));
            }
        }
        until_ms.saturating_sub(start_ms).saturating_add_signed(self.start_ms)
    }

    /// The ledger's time until which what this leader has saved may have been sent again.
    fn resent_until_ms(&self, cx: &Context) -> u64 {
        self.leading_since_ms + RESENT_WITHIN_MS + 4 * cx.network.delay_ms
    }

    pub(super) fn finish_cut(&mut self, cx: &mut Context) {
        let (height, outside_time) =
            (cx.core().height() + 1, cx.outside_time_for_cut(&mut self.was_unwitnessed));
        cx.propose_landing(LedgerCommand::FinishCut { height, outside_time });
    }

    pub(super) fn cut(&mut self, cx: &mut Context, height: u64, slot: u64, allows_early: bool) {
        (self.slot, self.start_ms) = (slot, start_ms(cx, slot));
        let (now_ms, slot_ms) = (cx.host.uptime_ms() as i64, cx.network.slot_ms);
        let shortest_ms = (slot_ms * 100).div_ceil(FASTEST_PERCENT);
        let all_spare_ms = now_ms - (SPARE_CUTS * slot_ms * 100 / FASTEST_PERCENT) as i64;
        let uses_spare = self.may_cut_ms > all_spare_ms;
        self.may_cut_ms = self.may_cut_ms.max(all_spare_ms) + shortest_ms as i64;
        self.leading_since_ms = self.leading_since_ms.min(cx.time_ms());
        let slack_ms = SINGLE_SLACK_MS + SINGLE_DELAYS * cx.network.delay_ms;
        let in_time_from_ms = (cx.start_ms(slot + 1) + slack_ms).saturating_sub(SINGLE_WITHIN_MS);
        let max_singles = cx.settings.policy.block_size().singles;
        // In format 11 an early single can take a cart that is in force again in its block, once the time has gone back.
        let allows_early = allows_early && (cx.format() >= since::NO_EARLY_LAPSES || !cx.is_time_denied());
        let runs_early = cx.round_ms() > 0
            && cx.core().engine().has_early_singles()
            && cx.settings.policy.runs_singles_early()
            && allows_early;
        let max_early = if runs_early { max_singles } else { 0 };
        if max_early != cx.core().max_early_singles() {
            cx.propose(LedgerCommand::AllowEarly { max_singles: max_early });
        }
        cx.propose_landing(LedgerCommand::Cut {
            height,
            slot,
            max_singles,
            patient_from_ms: in_time_from_ms.max(self.resent_until_ms(cx)),
            outside_time: cx.outside_time_for_cut(&mut self.was_unwitnessed),
        });
        // Otherwise each new leader would have spare cuts of its own.
        if uses_spare {
            cx.hand_on_pace(self.may_cut_ms);
        }
    }
}

/// The uptime at which `slot` began, or the present one if the time has since gone back before it.
fn start_ms(cx: &Context, slot: u64) -> i64 {
    cx.host.uptime_ms() as i64 - cx.since_ms(slot) as i64
}
