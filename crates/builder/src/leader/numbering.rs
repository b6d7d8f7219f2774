//! Keeps slot numbers common to all groups, after one of them has raised its offset (rule 8).
//!
//! The highest offset wins. The builder passes it on in the middle of a slot, so that every ledger takes
//! it at the same cut, and other builder groups see it in the pulses before then.

use sb_service::{CallId, Core, Request};

use super::{Asked, Context, Ledgers};

/// The offset is passed on at most this often, however often a ledger raises it.
const GAP_MS: u64 = 2000;
/// A ledger whose time is this far behind must still find the offset within its bound.
const CLOCK_SLACK_MS: u64 = 60_000;
/// A builder whose last link is no further ahead than this waits, and leaves the numbers alone.
const WAIT_FOR_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct Numbering {
    /// The uptime before which nothing more is passed on.
    quiet_until_ms: u64,
    calls: Vec<CallId>,
}

impl Numbering {
    /// Returns when to be called again.
    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        let network = cx.network;
        let offsets =
            network.ledgers.iter().filter_map(|it| Some((ledgers.pulse(it.name)?.slot_offset, it.name)));
        let mut offsets: Vec<_> = offsets.collect();
        offsets.sort_unstable_by(|one, other| other.cmp(one));
        if let Some(&(of_most, _)) = offsets.get(network.ledgers.len() / 2) {
            cx.follow_slot_offset(of_most);
        }

        let bound = Context::max_slot_offset(cx.time_ms().saturating_sub(CLOCK_SLACK_MS));
        let highest = offsets.iter().map(|&(offset, _)| offset).find(|&offset| offset <= bound);
        // Its own links count too, since it can open none before the last.
        let (slot, offset) = cx.slot_and_offset();
        let links_ahead = cx.core().last_slot().saturating_sub(slot);
        let own = (links_ahead > WAIT_FOR_MS.div_ceil(network.slot_ms)).then_some(offset + links_ahead);
        let slot_offset =
            highest.max(own.filter(|&own| own <= bound)).unwrap_or(0).max(cx.next_slot_offset());
        offsets.retain(|&(offset, ledger)| offset < slot_offset && ledgers.leader(cx.host, ledger).is_some());
        if offsets.is_empty() && slot_offset == cx.next_slot_offset() {
            return u64::MAX;
        }

        let (now_ms, since_ms, quarter_ms) = (cx.host.uptime_ms(), cx.since_ms(slot), network.slot_ms / 4);
        if now_ms < self.quiet_until_ms || !(quarter_ms..=2 * quarter_ms).contains(&since_ms) {
            return cx.uptime_at(slot + u64::from(since_ms >= quarter_ms), quarter_ms);
        }
        self.quiet_until_ms = now_ms + GAP_MS - quarter_ms.min(GAP_MS);
        self.calls.drain(..).for_each(|call| drop(ledgers.cancel(call)));
        for (_, ledger) in offsets {
            self.calls.push(ledgers.call(
                cx.host,
                ledger,
                Request::Renumber { slot_offset },
                Asked::Renumber,
            ));
        }
        cx.follow_slot_offset(slot_offset);
        u64::MAX
    }
}
