//! The leader's slot: cut, show the base, gather the offers, seal, vote.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use sb_execution::{Key, Reading};
use sb_group::{Call, Response};
use sb_host::Point;
use sb_protocol::{Base, BundleId, LinkAt, Name, NodeId, Timing, Veto, sabotage::Bug};

use super::Context;
use crate::{Candidate, LedgerCommand, state::goes_by_offers};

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
/// Cuts may come at this share of real time for good, since clocks lean by as much...
const FASTEST_PERCENT: u64 = 105;
/// ...and so many of them sooner than that, as after an election or one step of the time.
const SPARE_CUTS: u64 = 2;
/// The most reads of one builder group that wait for a cut. They may be attempts at the same call, and
/// the first answer to any of them ends it.
const MAX_EARLY_READS: usize = 4;
/// A builder group with so many links open here has all its parts put off until it settles one.
const MAX_OPEN_LINKS: usize = 4;

/// A builder group's candidate, as in [`sb_group::Request::Offer`].
pub(super) struct Offer {
    pub(super) number: u64,
    pub(super) parts: Vec<BundleId>,
    pub(super) chained: u32,
}

/// What one builder group has said of one slot.
#[derive(Default)]
struct Intent {
    /// Which of its replicas last asked to read the base, and how much more grace it wanted.
    read: Option<(u16, u64)>,
    has_passed: bool,
    offer: Option<Offer>,
}

impl Intent {
    fn timing(&self, cx: &Context) -> Timing {
        cx.network.timing_with(self.read.map_or(0, |(_, close_ms)| close_ms))
    }
}

/// A read of a base that is yet to be cut.
struct EarlyRead {
    call: Call,
    slot: u64,
    keys: Vec<Key>,
}

/// Deadlines are uptimes, so that no step of the time moves them. The time says only when to cut.
pub(super) struct Slot {
    /// When each builder group was last heard from.
    heard_ms: BTreeMap<Name, u64>,
    /// By slot and builder group. They count only for the open block and the next.
    intents: BTreeMap<(u64, Name), Intent>,
    early_reads: BTreeMap<Name, VecDeque<EarlyRead>>,
    /// The uptime at which this leader took over, and the ledger's time then.
    leading_since_ms: (u64, u64),
    /// The slot at the last turn.
    seen_slot: u64,
    /// The slot of the last cut that was sent to the log.
    cut_slot: u64,
    /// The uptime at which that slot began, which may be before this process did.
    start_ms: i64,
    /// The uptime before which there is no next cut, however the time has stepped.
    may_cut_ms: i64,
    /// Whether that cut is still on its way through the log.
    cutting: bool,
    /// The height of the last block whose seal was sent to the log.
    sealing: u64,
    /// The offers that wait for their block's seal, each with its link's number.
    voting: Vec<(Call, u64, Base, u32)>,
}

impl Slot {
    pub(super) fn new(cx: &Context) -> Self {
        let now_ms = cx.host.uptime_ms();
        let cut_slot = cx.core().base().map_or(cx.core().sealed_slot(), |base| base.slot);
        Self {
            // The builders may not have found this leader yet, so count them as alive.
            heard_ms: cx.network.builders.iter().map(|builder| (builder.name, now_ms)).collect(),
            intents: BTreeMap::new(),
            early_reads: BTreeMap::new(),
            leading_since_ms: (now_ms, cx.time_ms()),
            seen_slot: cx.slot(),
            cut_slot,
            start_ms: start_ms(cx, cut_slot),
            may_cut_ms: i64::MIN,
            cutting: false,
            sealing: 0,
            voting: Vec::new(),
        }
    }

    pub(super) fn heard(&mut self, cx: &Context, group: Name) {
        if cx.network.builder(group).is_some() {
            self.heard_ms.insert(group, cx.host.uptime_ms());
        }
    }

    pub(super) fn is_cutting(&self) -> bool {
        self.cutting
    }

    /// The base of the block that is cut, and still takes offers.
    fn open_base(&self, cx: &Context) -> Option<Base> {
        cx.core().base().filter(|base| base.height > self.sealing)
    }

    /// Whether the next block may be that of `slot`.
    fn is_coming(&self, cx: &Context, slot: u64) -> bool {
        if slot == self.cut_slot { self.cutting } else { (cx.slot()..=cx.slot() + 1).contains(&slot) }
    }

    /// Where to note what `group` says of `slot`, if that still counts.
    fn intent(&mut self, cx: &Context, slot: u64, group: Name) -> Option<&mut Intent> {
        let counts = self.open_base(cx).is_some_and(|base| base.slot == slot) || self.is_coming(cx, slot);
        counts.then(|| self.intents.entry((slot, group)).or_default())
    }

    pub(super) fn read(
        &mut self,
        cx: &mut Context,
        call: Call,
        (slot, close_ms): (u64, u64),
        keys: Vec<Key>,
    ) {
        if let Some(intent) = self.intent(cx, slot, call.from.group) {
            intent.read = Some((call.from.number, close_ms));
        }
        self.show_base(cx, EarlyRead { call, slot, keys });
    }

    fn show_base(&mut self, cx: &mut Context, read: EarlyRead) {
        if let Some(base) = self.open_base(cx).filter(|base| base.slot == read.slot) {
            let Reading { views, checksums } = Reading::new(&read.keys, cx.core().views(&read.keys));
            cx.answer(read.call, Response::Base { base, views, checksums });
            cx.reach_once_answered(Point::AfterRead);
        } else if self.is_coming(cx, read.slot) {
            let waiting = self.early_reads.entry(read.call.from.group).or_default();
            waiting.push_back(read);
            if waiting.len() > MAX_EARLY_READS {
                cx.answer(waiting.pop_front().expect("there are some").call, Response::Missed);
            }
        } else {
            cx.answer(read.call, Response::Missed);
        }
    }

    pub(super) fn pass(&mut self, cx: &Context, from: NodeId, slot: u64) {
        if let Some(intent) = self.intent(cx, slot, from.group) {
            // A deposed leader that wakes up passes, and must not end the slot that its successor is reading.
            intent.has_passed |= intent.read.is_none_or(|(reader, _)| reader == from.number);
        }
    }

    pub(super) fn offer(&mut self, cx: &mut Context, call: Call, base: Base, offer: Offer) {
        let covers = offer.parts.len() as u32;
        if let Some(vote) = cx.core().vote(call.from.group, offer.number, base) {
            return cx.answer(call, Response::Vote { vote: vote.clone(), covers });
        }
        if cx.core().base() != Some(base) {
            cx.host.reach(Point::StaleBase);
            return cx.answer(call, Response::Missed);
        }
        self.voting.push((call, offer.number, base, covers));
        if self.open_base(cx).is_some() {
            self.intents.entry((base.slot, call.from.group)).or_default().offer.get_or_insert(offer);
        }
    }

    pub(super) fn was_cut(&mut self, cx: &mut Context) {
        self.cutting = false;
        let cut_ms = cx.since_ms(self.cut_slot);
        cx.host.observe("cut_ms", cut_ms);
        cx.host.reach(Point::AfterCut);
        for read in mem::take(&mut self.early_reads).into_values().flatten() {
            self.show_base(cx, read);
        }
    }

    pub(super) fn was_sealed(&mut self, cx: &mut Context) {
        let sealed_ms = cx.since_ms(cx.core().sealed_slot());
        cx.host.observe("sealed_ms", sealed_ms);
        let vetoed: Vec<_> = cx.core().last_votes().map(|vote| vote.vetoes.len()).collect();
        (0..vetoed.iter().sum()).for_each(|_: usize| cx.host.reach(Point::VetoedPart));
        if !vetoed.is_empty() {
            cx.host.reach(Point::AfterSeal);
        }
        for (call, number, base, covers) in mem::take(&mut self.voting) {
            let vote = cx.core().vote(call.from.group, number, base);
            cx.answer(call, vote.cloned().map_or(Response::Missed, |vote| Response::Vote { vote, covers }));
        }
        if !vetoed.is_empty() {
            cx.reach_once_answered(Point::AfterVote);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        if let Some(base) = self.open_base(cx) {
            let due_ms = self.grace_ms(cx, base.slot).map_or(0, |grace_ms| self.start_ms + grace_ms as i64);
            if (cx.host.uptime_ms() as i64) < due_ms {
                return due_ms as u64;
            }
            self.seal(cx, base);
        }
        let slot = cx.slot();
        // A block that is cut late takes no bundles. So a slot that comes much too soon goes by without one.
        if self.may_cut_ms > start_ms(cx, slot) + cx.network.slot_ms as i64 / 10 {
            self.seen_slot = slot;
            return cx.uptime_at(slot + 1, 0);
        }
        if (cx.host.uptime_ms() as i64) < self.may_cut_ms {
            return self.may_cut_ms as u64;
        }
        let is_stalled = Bug::LedgerWaitsForBuilder.is_planted() && cx.core().open_links().next().is_some();
        if !self.cutting && !is_stalled && self.is_cut_due(cx, slot) {
            self.cut(cx, slot);
        }
        cx.uptime_at(slot + 1, 0)
    }

    /// A slot later than the last is cut at once. After a step back of the time, the next slot to begin
    /// is cut, unless the last block is still young: that shifts the blocks by half a slot at most.
    fn is_cut_due(&mut self, cx: &Context, slot: u64) -> bool {
        let has_begun = slot > mem::replace(&mut self.seen_slot, slot);
        let age_ms = cx.host.uptime_ms() as i64 - self.start_ms;
        slot > self.cut_slot || has_begun && 2 * age_ms >= cx.network.slot_ms as i64
    }

    fn cut(&mut self, cx: &mut Context, slot: u64) {
        (self.cutting, self.cut_slot, self.start_ms) = (true, slot, start_ms(cx, slot));
        let (now_ms, slot_ms) = (cx.host.uptime_ms() as i64, cx.network.slot_ms);
        self.may_cut_ms = self.may_cut_ms.max(now_ms - (SPARE_CUTS * slot_ms) as i64)
            + (slot_ms * 100 / FASTEST_PERCENT) as i64;
        self.intents.retain(|&(it, _), _| it == slot || it == slot + 1);
        self.leading_since_ms.1 = self.leading_since_ms.1.min(cx.time_ms());
        let resent_until_ms = self.leading_since_ms.1 + RESENT_WITHIN_MS + 4 * cx.network.delay_ms;
        let in_time_from_ms = (cx.start_ms(slot + 1) + SINGLE_SLACK_MS).saturating_sub(SINGLE_WITHIN_MS);
        cx.propose(LedgerCommand::Cut {
            height: cx.core().height().max(self.sealing) + 1,
            slot,
            max_singles: cx.settings.policy.block_size().singles,
            patient_from_ms: in_time_from_ms.max(resent_until_ms),
            outside_time: cx.outside_time(),
        });
    }

    /// How far into `slot` to wait, if there is any live builder group left to wait for.
    fn grace_ms(&self, cx: &Context, slot: u64) -> Option<u64> {
        let (delay_ms, silent) = (cx.network.delay_ms, Intent::default());
        // Whether the uptime `at_ms` is at least `age_ms` into the slot.
        let reaches = |at_ms: u64, age_ms: u64| at_ms as i64 >= self.start_ms + age_ms as i64;
        let awaited = self.heard_ms.iter().filter_map(|(&group, &heard_ms)| {
            let intent = self.intents.get(&(slot, group)).unwrap_or(&silent);
            let Timing { grace_ms, overtime_ms, .. } = intent.timing(cx);
            // A group that has read and is still heard is waiting for some ledger's election, or is just elected.
            let is_at_work = intent.read.is_some() && reaches(heard_ms + AT_WORK_MS, grace_ms);
            let is_alive = reaches(heard_ms + BUILDER_SILENCE_MS + 6 * delay_ms, 0);
            (is_alive && !intent.has_passed && intent.offer.is_none()).then_some(if is_at_work {
                overtime_ms
            } else {
                grace_ms
            })
        });
        // The more grace that one group asks for must not cost another its link.
        let offered = self.intents.values().filter(|intent| intent.offer.is_some());
        let grace_ms = offered.map(|intent| intent.timing(cx).overtime_ms).fold(awaited.max()?, u64::min);
        let found_ms = (self.leading_since_ms.0 + NEW_LEADER_GRACE_MS + 2 * delay_ms)
            .saturating_sub_signed(self.start_ms);
        let last_ms = cx.network.timing().votes_ms.min(cx.network.timing_with(u64::MAX).grace_ms);
        Some(grace_ms.max(found_ms.min(last_ms)))
    }

    fn seal(&mut self, cx: &mut Context, base: Base) {
        self.sealing = base.height;
        // Every ledger takes the groups in the same order, so that two bundles which want the same
        // things do not each win on one ledger. It rotates, so that no group always comes last.
        let mut groups: Vec<_> = cx.network.builders.iter().map(|builder| builder.name).collect();
        let first = base.slot.checked_rem(groups.len() as u64).unwrap_or(0);
        groups.rotate_left(first as usize);
        let offer_of = |group| Some((group, self.intents.remove(&(base.slot, group))?.offer?));
        let offers: Vec<_> = groups.into_iter().filter_map(offer_of).collect();
        // Each group leaves those after it an equal share of the block, or as much of that as they have offered.
        let max_parts = cx.settings.policy.block_size().parts;
        let share = max_parts as usize / offers.len().max(1);
        let mut reserved: usize = offers.iter().map(|(_, offer)| offer.parts.len().min(share)).sum();
        let mut taken = 0;
        let candidates = offers.into_iter().map(|(group, offer)| {
            reserved -= offer.parts.len().min(share);
            let room = (max_parts as usize).saturating_sub(taken + reserved);
            let candidate = review(cx, LinkAt::on(&base, group, offer.number), offer, (room, reserved == 0));
            taken += candidate.order.len() + candidate.chained.len();
            candidate
        });
        let candidates = candidates.collect();
        cx.propose(LedgerCommand::Seal { height: base.height, max_parts, candidates });
    }
}

/// The uptime at which `slot` began, or the present one if the time has since gone back before it.
fn start_ms(cx: &Context, slot: u64) -> i64 {
    cx.host.uptime_ms() as i64 - cx.since_ms(slot) as i64
}

/// Puts an offer to the policy. The block has `room` for so many of its parts, and it `is_last` if none is kept for a later offer.
fn review(
    cx: &mut Context,
    link: LinkAt,
    Offer { number, parts, chained }: Offer,
    (room, is_last): (usize, bool),
) -> Candidate {
    let (ledger, goes_by_offers) = (cx.group, goes_by_offers(cx.network, link.slot));
    let earliest_ms = cx.earliest_ms();
    let (chain, settings) = cx.core_and_settings();
    let (mut vetoes, mut order) = (Vec::new(), Vec::with_capacity(parts.len()));
    let is_behind = chain.open_links().filter(|open| open.group == link.group).count() >= MAX_OPEN_LINKS;
    for (index, id) in (0..).zip(&parts) {
        let bundle = chain.staged(link.group, id).filter(|_| !is_behind && !id.is_expired_at(earliest_ms));
        match bundle.map_or(Some(Veto::NotNow), |bundle| settings.policy.review(ledger, link, bundle)) {
            Some(veto) => vetoes.push((index, veto)),
            None => order.push(index),
        }
    }
    let mut keep = |indices: &mut Vec<u32>, most: usize| {
        vetoes.extend(indices.drain(most.min(indices.len())..).map(|index| (index, Veto::NotNow)));
    };
    if goes_by_offers {
        keep(&mut order, room);
    }
    let first_chained = (parts.len() as u32).saturating_sub(chained);
    let mut chained = order.split_off(order.partition_point(|&index| index < first_chained));
    let allowed = order.clone();
    settings.policy.order(&parts, &mut order);
    if order != allowed {
        let mut sorted = order.clone();
        sorted.sort_unstable();
        assert_eq!(sorted, allowed, "a policy's order must keep each part once");
    }
    // The last offer is left to the seal, which keeps to the block's size by itself, and counts only the parts that succeed.
    if !is_last {
        keep(&mut order, room);
        keep(&mut chained, room - order.len());
    }
    Candidate { group: link.group, number, parts, vetoes, order, chained }
}
