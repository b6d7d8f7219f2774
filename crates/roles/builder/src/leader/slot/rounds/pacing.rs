//! When the next round may begin, and when a link ends.

use sb_group::Request;
use sb_protocol::{format::since, sabotage::Bug};

use super::{Round, Rounds, mode::Mode};
use crate::{
    UnendedLink,
    leader::{Context, Ledgers, staging::Need},
    link::whole_number,
};

impl Rounds {
    /// The present slot and beat.
    pub(super) fn beat(cx: &Context) -> (u64, u64) {
        (cx.slot(), cx.since_ms(cx.slot()) / cx.round_ms().max(1))
    }

    /// Whether several rounds may be open.
    pub(super) fn overlaps(&self, cx: &Context) -> bool {
        cx.format() >= since::OVERLAPPING_ROUNDS && !self.is_whole()
    }

    /// Whether the log would take another round. An entry that follows a round's last votes finds that round decided.
    pub(super) fn may_log(&self, cx: &Context) -> bool {
        self.overlaps(cx) || self.logging.is_empty() && self.open.values().all(|(_, it)| it.is_sure())
    }

    /// Whether the rounds that are under way let the next begin.
    pub(super) fn is_between(&self, cx: &Context) -> bool {
        // Once the next slot has a link, no round can join the last one.
        let is_in_the_way = |it: &Round| it.is_new || it.runs_alone;
        self.may_log(cx)
            && !self.unlogged().any(is_in_the_way)
            && self.reading.iter().all(|it| it.round.slot == cx.slot())
            && !self.open.values().any(|(it, _)| it.runs_alone)
    }

    /// How far into the present slot its next round may begin, unless it is to have none.
    pub(super) fn next_round_ms(&self, cx: &Context, ledgers: &Ledgers) -> Option<u64> {
        let (now @ (slot, beat), core) = (Self::beat(cx), cx.core());
        let takes_rounds = match core.unended().filter(|link| link.slot() == slot) {
            Some(link) => {
                self.ending != Some(link.number())
                    && link.has_room()
                    && link.size() < Request::MAX_LINK_WEIGHT
            }
            // If the time has gone back, a slot may come again.
            None => {
                !(slot..=slot + 1).contains(&core.last_slot())
                    && (self.overlaps(cx) && core.has_room_for_link(slot)
                        || core.unended_links().all(|it| self.ending == Some(it.number())))
            }
        };
        let since_ms = cx.since_ms(slot);
        let at_ms = if self.begun == now { (beat + 1) * cx.round_ms() } else { since_ms };
        let relays = self.next.lanes.iter().map(|it| ledgers.relays_to(it.copy.ledger)).max().unwrap_or(0);
        // An offer that comes after the seal is lost work. But if offers take most of a slot, its start is the best try.
        let offer_ms = self.patience.until_offered_ms(cx, self.next.weight, relays);
        let slot_ms = cx.network.slot_ms;
        // Where blocks stay open beyond their slots, the last link has made this slot's cuts late if it is still ending.
        let are_cuts_late = self.ending.is_some() && cx.network.timing().overtime_ms > slot_ms;
        let is_in_time = at_ms + offer_ms < slot_ms || at_ms < slot_ms / 4 && !are_cuts_late;
        (takes_rounds && Mode::wanted(cx) == Mode::Beats && is_in_time).then_some(at_ms)
    }

    /// When the next round is likely to begin.
    pub(crate) fn need(&self, cx: &Context) -> Need {
        if self.is_whole() {
            let is_now = self.whole.is_due(cx) || self.whole.awaits_staging();
            return Need::Link { in_ms: if is_now { 0 } else { cx.until_next_slot_ms() } };
        }
        let now_ms = cx.host.uptime_ms();
        let reading = self.reading.iter().filter(|it| it.round.is_new).map(|_| now_ms);
        let proposed = self.logging.iter().filter(|it| it.is_new).map(|it| it.proposed_ms);
        let open = self.open.values().filter(|_| !self.overlaps(cx)).map(|(it, _)| it.proposed_ms);
        // A round is long when one of its ledgers is, and the next may not be. So this counts on the quickest way.
        let commits_ms = self.patience.commit_ms() * if self.overlaps(cx) { 1 } else { 2 };
        let over_ms = reading.chain(proposed).chain(open).max().map_or(0, |it| it + commits_ms);
        Need::Round {
            in_ms: self.due_ms.max(over_ms).saturating_sub(now_ms),
            length_ms: self.length.steady_ms(),
            commit_ms: self.patience.commit_ms(),
        }
    }

    /// The number of the link that is to be ended now. Links end in order, and one that `takes_rounds` does not.
    pub(super) fn link_to_end(&self, cx: &Context, takes_rounds: bool) -> Option<u64> {
        let (core, slot) = (cx.core(), cx.slot());
        let link = core.unended_links().next().filter(|_| self.ending.is_none())?;
        // A link of the next slot shows only that the slots' time has just been corrected.
        let may_grow = core.unended().map(UnendedLink::number) == Some(link.number())
            && (link.slot() == slot && takes_rounds
                || link.slot() == slot + 1
                || self.unlogged().any(|it| it.slot == link.slot()));
        let mut open = self.open.iter().filter(|&(&number, _)| whole_number(number) == link.number());
        let is_forgotten = self.begun == (0, 0) && Bug::NewLeaderForgetsEnd.is_planted();
        (!may_grow && open.all(|(_, (round, it))| it.is_sure() && !round.runs_alone) && !is_forgotten)
            .then_some(link.number())
    }
}
