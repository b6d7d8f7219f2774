//! The leader's slot: cut, show the base, gather the offers, seal, vote.

use std::collections::BTreeMap;

use sb_execution::Key;
use sb_host::Point;
use sb_protocol::{Base, BundleId, LinkId, Name, NodeId, Veto, sabotage::Bug};
use sb_service::{Call, Response};

use super::Context;
use crate::{Candidate, ChainCommand};

/// The promise to singles.
const SINGLE_WITHIN_MS: u64 = 2000;
/// How much of that is kept back from a single that waits on a hold, for an election.
const SINGLE_SLACK_MS: u64 = 700;
/// What a leader saves this soon, plus two round trips, may have been sent again after a failover.
/// Such a single is older than it looks, and has no time left to wait on a hold.
const RESENT_WITHIN_MS: u64 = 20;
/// A builder group that was silent for this long before the slot began is not waited for.
const BUILDER_SILENCE_MS: u64 = 600;
/// One that was heard this shortly before the grace ran out is still at work.
const AT_WORK_MS: u64 = 150;
/// A leader that is elected after the grace gives the builders this long to find it and offer again.
const NEW_LEADER_GRACE_MS: u64 = 60;
/// The most reads of one builder group that wait for a cut. They may be attempts at the same call, and
/// the first answer to any of them ends it.
const MAX_EARLY_READS: usize = 4;

/// What is known of one builder group.
#[derive(Default)]
struct Builder {
    /// The ledger's time when it was last heard from.
    heard_ms: u64,
    /// It will offer nothing more for slots up to this one.
    done_through: u64,
    /// The last slot whose base it asked to read, and how much more grace it wanted.
    extra: (u64, u64),
    /// Which of its replicas asked that.
    reader: u16,
    /// Its reads of a base that is yet to be cut, oldest first.
    early_reads: Vec<(Call, u64, Vec<Key>)>,
    /// Its candidate for the block that is cut.
    offer: Option<(u64, Vec<BundleId>)>,
}

impl Builder {
    /// A group that has read and is still heard is waiting for some ledger's election, or is just elected.
    fn grace_ms(&self, cx: &Context, slot: u64) -> u64 {
        let Some((_, extra_ms)) = Some(self.extra).filter(|&(read, _)| read == slot) else {
            return cx.network.timing().grace_ms;
        };
        let timing = cx.network.timing_with(extra_ms);
        let is_at_work = self.heard_ms + AT_WORK_MS >= cx.start_ms(slot) + timing.grace_ms;
        if is_at_work { timing.overtime_ms } else { timing.grace_ms }
    }

    /// If it has offered, how late the seal may be for the vote to reach it before it closes its link.
    fn patience_ms(&self, cx: &Context, slot: u64) -> Option<u64> {
        self.offer.as_ref().filter(|(offered, _)| *offered == slot)?;
        let (read, extra_ms) = self.extra;
        Some(cx.network.timing_with(if read == slot { extra_ms } else { 0 }).overtime_ms)
    }
}

pub(super) struct Slot {
    builders: BTreeMap<Name, Builder>,
    /// The ledger's time when this leader took over.
    leading_since_ms: u64,
    /// Whether a cut is on its way through the log.
    cutting: bool,
    /// The last slot whose seal was sent to the log.
    sealing: u64,
    /// The offers that wait for the seal of their link's slot.
    voting: Vec<(LinkId, Call)>,
}

impl Slot {
    pub(super) fn new(cx: &Context) -> Self {
        // The builders may not have found this leader yet, so count them as alive.
        let alive = || Builder { heard_ms: cx.time_ms(), ..Builder::default() };
        let builders = cx.network.builders.iter().map(|builder| (builder.name, alive())).collect();
        Self { builders, leading_since_ms: cx.time_ms(), cutting: false, sealing: 0, voting: Vec::new() }
    }

    pub(super) fn heard(&mut self, cx: &Context, group: Name) {
        if cx.network.builder(group).is_some() {
            self.builder(group).heard_ms = cx.time_ms();
        }
    }

    pub(super) fn is_cutting(&self) -> bool {
        self.cutting
    }

    fn builder(&mut self, group: Name) -> &mut Builder {
        self.builders.entry(group).or_default()
    }

    pub(super) fn allow(&mut self, reader: NodeId, slot: u64, extra_ms: u64) {
        let builder = self.builder(reader.group);
        (builder.extra, builder.reader) = ((slot, extra_ms), reader.number);
    }

    pub(super) fn read(&mut self, cx: &mut Context, call: Call, slot: u64, keys: Vec<Key>) {
        let builder = self.builders.entry(call.from.group).or_default();
        match cx.core().base() {
            Some(base) if base.slot == slot && self.sealing < slot => {
                cx.answer(call, Response::Base { base, views: cx.core().views(&keys) });
                cx.host.reach(Point::AfterRead);
            }
            base if slot > base.map_or(cx.core().sealed_slot(), |base| base.slot)
                && slot <= cx.next_slot() =>
            {
                builder.early_reads.push((call, slot, keys));
                if builder.early_reads.len() > MAX_EARLY_READS {
                    cx.answer(builder.early_reads.remove(0).0, Response::Missed);
                }
            }
            _ => cx.answer(call, Response::Missed),
        }
    }

    pub(super) fn pass(&mut self, cx: &mut Context, call: Call, slot: u64) {
        let builder = self.builder(call.from.group);
        // A deposed leader that wakes up passes, and must not end the slot that its successor is reading.
        if builder.extra.0 != slot || builder.reader == call.from.number {
            // Messages overtake each other, and a builder's clock may be far ahead for a while.
            builder.done_through = builder.done_through.max(slot.min(cx.next_slot()));
        }
        cx.answer(call, Response::Done);
    }

    pub(super) fn offer(&mut self, cx: &mut Context, call: Call, base: Base, parts: Vec<BundleId>) {
        let link = LinkId { slot: base.slot, group: call.from.group };
        if let Some(vote) = cx.core().vote(link) {
            return cx.answer(call, Response::Vote(vote.clone()));
        }
        if cx.core().base() != Some(base) {
            cx.host.reach(Point::StaleBase);
            return cx.answer(call, Response::Missed);
        }
        self.voting.push((link, call));
        let builder = self.builder(link.group);
        builder.done_through = link.slot;
        if builder.offer.as_ref().is_none_or(|&(slot, _)| slot < link.slot) {
            builder.offer = Some((link.slot, parts));
        }
    }

    pub(super) fn was_cut(&mut self, cx: &mut Context) {
        self.cutting = false;
        let cut_ms = cx.since_ms(cx.core().base().map_or(cx.slot(), |base| base.slot));
        cx.host.observe("cut_ms", cut_ms);
        cx.host.reach(Point::AfterCut);
        let early: Vec<_> =
            self.builders.values_mut().flat_map(|builder| builder.early_reads.drain(..)).collect();
        early.into_iter().for_each(|(call, slot, keys)| self.read(cx, call, slot, keys));
    }

    pub(super) fn was_sealed(&mut self, cx: &mut Context, slot: u64) {
        let sealed_ms = cx.since_ms(slot);
        cx.host.observe("sealed_ms", sealed_ms);
        let votes =
            cx.network.builders.iter().filter_map(|it| cx.core().vote(LinkId { slot, group: it.name }));
        let vetoed: Vec<_> = votes.map(|vote| vote.vetoes.len()).collect();
        (0..vetoed.iter().sum()).for_each(|_: usize| cx.host.reach(Point::VetoedPart));
        if !vetoed.is_empty() {
            cx.host.reach(Point::AfterSeal);
        }
        for (link, call) in self.voting.extract_if(.., |(link, _)| link.slot <= slot) {
            cx.answer(call, cx.core().vote(link).cloned().map_or(Response::Missed, Response::Vote));
        }
        if !vetoed.is_empty() {
            cx.host.reach(Point::AfterVote);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        self.keep_up_with_time(cx);
        let (now, slot_offset) = cx.slot_and_offset();
        if let Some(Base { slot, .. }) = cx.core().base().filter(|base| base.slot > self.sealing) {
            if let Some(grace_ms) = self.grace_ms(cx, slot).filter(|&grace_ms| cx.since_ms(slot) < grace_ms) {
                return cx.uptime_at(slot, grace_ms);
            }
            self.seal(cx, slot);
        }
        let is_stalled = Bug::LedgerWaitsForBuilder.is_planted() && cx.core().open_links().next().is_some();
        if !self.cutting && !is_stalled && now > self.sealing.max(cx.core().sealed_slot()) {
            self.cutting = true;
            let next_cut_ms = cx.start_ms(now + 1);
            let resent_until_ms = self.leading_since_ms + RESENT_WITHIN_MS + 4 * cx.network.delay_ms;
            let in_time_from_ms = (next_cut_ms + SINGLE_SLACK_MS).saturating_sub(SINGLE_WITHIN_MS);
            cx.propose(ChainCommand::Cut {
                slot: now,
                slot_offset,
                max_singles: cx.settings.policy.block_size().singles,
                patient_from_ms: in_time_from_ms.max(resent_until_ms),
            });
        }
        cx.uptime_at(now + 1, 0)
    }

    /// If the time has gone back, slots go on from the last that was used, and nothing lies in the future.
    fn keep_up_with_time(&mut self, cx: &mut Context) {
        let (slot, slot_offset) = cx.core().last_used_slot();
        cx.number_slots_from(slot, slot_offset);
        let time_ms = cx.time_ms();
        self.leading_since_ms = self.leading_since_ms.min(time_ms);
        self.builders.values_mut().for_each(|builder| builder.heard_ms = builder.heard_ms.min(time_ms));
    }

    /// How long to wait in `slot`, if there is any live builder group left to wait for.
    fn grace_ms(&self, cx: &Context, slot: u64) -> Option<u64> {
        let (start_ms, delay_ms) = (cx.start_ms(slot), cx.network.delay_ms);
        let is_awaited = |it: &&Builder| {
            it.done_through < slot && it.heard_ms + BUILDER_SILENCE_MS + 6 * delay_ms >= start_ms
        };
        let grace_ms = self.builders.values().filter(is_awaited).map(|it| it.grace_ms(cx, slot)).max()?;
        // The more grace that one group asks for must not cost another its link.
        let patience_ms = self.builders.values().filter_map(|it| it.patience_ms(cx, slot));
        let grace_ms = patience_ms.fold(grace_ms, u64::min);
        let found_ms = (self.leading_since_ms + NEW_LEADER_GRACE_MS + 2 * delay_ms).saturating_sub(start_ms);
        let last_ms = cx.network.timing().close_ms.min(cx.network.timing_with(u64::MAX).grace_ms);
        Some(grace_ms.max(found_ms.min(last_ms)))
    }

    fn seal(&mut self, cx: &mut Context, slot: u64) {
        self.sealing = slot;
        // Every ledger takes the groups in the same order, so that two bundles which want the same
        // things do not each win on one ledger. It rotates, so that no group always comes last.
        let mut groups: Vec<_> = cx.network.builders.iter().map(|builder| builder.name).collect();
        let first = slot.checked_rem(groups.len() as u64).unwrap_or(0);
        groups.rotate_left(first as usize);
        let candidates = groups.into_iter().filter_map(|group| {
            let (_, parts) = self.builder(group).offer.take().filter(|&(offered, _)| offered == slot)?;
            Some(review(cx, LinkId { slot, group }, parts))
        });
        let candidates = candidates.collect();
        cx.propose(ChainCommand::Seal { slot, max_parts: cx.settings.policy.block_size().parts, candidates });
    }
}

/// Puts an offer to the policy.
fn review(cx: &mut Context, link: LinkId, parts: Vec<BundleId>) -> Candidate {
    let ledger = cx.group;
    let (chain, settings) = cx.core_and_settings();
    let (mut vetoes, mut order) = (Vec::new(), Vec::with_capacity(parts.len()));
    for (index, id) in (0..).zip(&parts) {
        let bundle = chain.staged(link.group, id);
        match bundle.map_or(Some(Veto::NotNow), |bundle| settings.policy.review(ledger, link, bundle)) {
            Some(veto) => vetoes.push((index, veto)),
            None => order.push(index),
        }
    }
    let allowed = order.clone();
    settings.policy.order(&parts, &mut order);
    if order != allowed {
        let mut sorted = order.clone();
        sorted.sort_unstable();
        assert_eq!(sorted, allowed, "a policy's order must keep each part once");
    }
    Candidate { group: link.group, parts, vetoes, order }
}
