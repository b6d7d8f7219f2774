//! Keeps slot numbers common to all groups, after one of them has raised its offset (rule 8).
//!
//! The highest offset wins. The builder passes it on in the middle of a slot, so that every ledger takes
//! it at the same cut, and other builder groups see it in the pulses before then.
//!
//! A ledger may lie, so each can raise the offset only so far. No clock enters into how far, and what one
//! has used up is no loss to another.

use std::collections::BTreeMap;

use sb_protocol::Name;
use sb_service::{CallId, Core, Request};

use super::{Asked, Context, Ledgers};

/// The offset is raised at most this often, however often a ledger asks.
const GAP_MS: u64 = 2000;
/// A builder whose last link is no further ahead than this waits, and leaves the numbers alone.
const WAIT_FOR_MS: u64 = 2000;
/// Any offset up to this is passed on. No run of wrong clocks gets here.
const PLAUSIBLE_OFFSET: u64 = 1 << 44;
/// Beyond it, one leader lets each ledger make up for this much wrong time: the whole range of expiries.
const ALLOWANCE_MS: u64 = 1000 << 32;
/// An offset that another builder group has passed on is in most ledgers' pulses this soon after the first.
const SPREAD_MS: u64 = 300;

#[derive(Default)]
struct Ledger {
    /// The uptime since which its pulses have shown a higher offset than this group's.
    ahead_since_ms: Option<u64>,
    /// How many slots of its allowance it has used.
    spent: u64,
    call: Option<CallId>,
}

#[derive(Default)]
pub(super) struct Numbering {
    /// The uptime before which the offset is not raised again.
    quiet_until_ms: u64,
    ledgers: BTreeMap<Name, Ledger>,
}

impl Numbering {
    /// A ledger that is behind is told at once. It may have been electing when the others were.
    pub(super) fn note_pulse(&mut self, cx: &mut Context, ledgers: &mut Ledgers, name: Name) {
        let Some(shown) = ledgers.pulse(name).map(|pulse| pulse.slot_offset) else { return };
        let ledger = self.ledgers.entry(name).or_default();
        let since_ms = ledger.ahead_since_ms.unwrap_or(cx.host.uptime_ms());
        ledger.ahead_since_ms = (shown > cx.next_slot_offset()).then_some(since_ms);
        if shown < cx.next_slot_offset() {
            self.tell(cx, ledgers, name);
        }
    }

    /// Returns when to be called again.
    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        let network = cx.network;
        let offsets =
            network.ledgers.iter().filter_map(|it| Some((ledgers.pulse(it.name)?.slot_offset, it.name)));
        let mut offsets: Vec<_> = offsets.collect();
        offsets.sort_unstable_by(|one, other| other.cmp(one));
        // Most of the ledgers that are up, but never one alone.
        let up = offsets.iter().filter(|&&(_, ledger)| ledgers.leader(cx.host, ledger).is_some()).count();
        if let Some(&(of_most, _)) = offsets.get((up / 2).max(1)) {
            cx.follow_slot_offset(of_most);
        }

        // Its own links count too, since it can open none before the last.
        let (slot, offset) = cx.slot_and_offset();
        let links_ahead = cx.core().last_slot().saturating_sub(slot);
        let own = (links_ahead > WAIT_FOR_MS.div_ceil(network.slot_ms)).then_some(offset + links_ahead);
        let present = cx.next_slot_offset();
        let asked =
            offsets.iter().filter(|&&(offset, ledger)| offset > present && self.allows(cx, ledger, offset));
        let raises = asked.map(|&(offset, ledger)| (offset, Some(ledger))).chain(own.map(|own| (own, None)));
        let possible = present + 1..=Context::max_slot_offset(cx.time_ms());
        let Some((slot_offset, asker)) = raises.filter(|(offset, _)| possible.contains(offset)).max() else {
            return u64::MAX;
        };

        let (now_ms, since_ms, quarter_ms) = (cx.host.uptime_ms(), cx.since_ms(slot), network.slot_ms / 4);
        if now_ms < self.quiet_until_ms || !(quarter_ms..=2 * quarter_ms).contains(&since_ms) {
            return cx.uptime_at(slot + u64::from(since_ms >= quarter_ms), quarter_ms);
        }
        self.quiet_until_ms = now_ms + GAP_MS - quarter_ms.min(GAP_MS);
        if let Some(asker) = asker {
            self.ledgers.entry(asker).or_default().spent += cost(present, slot_offset);
        }
        cx.follow_slot_offset(slot_offset);
        for (_, ledger) in offsets.into_iter().filter(|&(offset, _)| offset < slot_offset) {
            self.tell(cx, ledgers, ledger);
        }
        u64::MAX
    }

    /// Whether the ledger may raise the offset so far. It is not charged for what it only has from another group.
    fn allows(&self, cx: &Context, ledger: Name, offset: u64) -> bool {
        let Some(&Ledger { ahead_since_ms, spent, .. }) = self.ledgers.get(&ledger) else { return false };
        let is_alone = |since_ms| cx.host.uptime_ms() >= since_ms + SPREAD_MS + 2 * cx.network.delay_ms;
        let cost = cost(cx.next_slot_offset(), offset);
        cost == 0
            || (ahead_since_ms.is_some_and(is_alone) && cost <= ALLOWANCE_MS / cx.network.slot_ms - spent)
    }

    fn tell(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name) {
        let request = Request::Renumber { slot_offset: cx.next_slot_offset() };
        let call = ledgers.call(cx.host, ledger, request, Asked::Renumber);
        self.ledgers.entry(ledger).or_default().call.replace(call).map(|earlier| ledgers.cancel(earlier));
    }
}

/// How much of a ledger's allowance it takes to raise the offset `from` one number `to` another.
fn cost(from: u64, to: u64) -> u64 {
    to.saturating_sub(from.max(PLAUSIBLE_OFFSET))
}
