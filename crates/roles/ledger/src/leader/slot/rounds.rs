//! The offers of rounds, from the policy's review to the vote.

use sb_group::{Call, Response};
use sb_host::Point;
use sb_protocol::{Base, LinkAt, MAX_ROUNDS, round_number, split_round_number};
use sb_replica::ProposalId;

use super::review::{Limit, Offer, review};
use crate::{
    LedgerCommand,
    leader::{Context, staging::Staging},
};

/// A block that takes rounds, as far as only its leader knows it.
pub(super) struct OpenBlock {
    pub(super) base: Base,
    /// No round up to this number is taken: it is in the log already, or its decision has overtaken its offer.
    passed: u64,
    /// Whether a builder has read the block, and has neither offered a round yet nor passed.
    expects_first: bool,
}

impl OpenBlock {
    pub(super) fn new(base: Base) -> Self {
        Self { base, passed: 0, expects_first: false }
    }

    pub(super) fn note_read(&mut self) {
        self.expects_first = self.passed == 0;
    }

    pub(super) fn note_pass(&mut self) {
        self.expects_first = false;
    }

    /// Learns that a builder has decided this round, or has ended this link.
    pub(super) fn note_decided(&mut self, link: LinkAt) {
        if (link.height, link.slot) == (self.base.height, self.base.slot) {
            let last = if link.is_round() { link.number } else { last_round_of(link.number) };
            (self.passed, self.expects_first) = (self.passed.max(last), false);
        }
    }

    /// How long after its slot's start it may be sealed at the earliest, whatever the time says.
    ///
    /// As a rule the cut waits for no round. But where no round fits in a slot, the block stays open for one.
    pub(super) fn open_for_ms(&self, cx: &Context) -> u64 {
        let overtime_ms = cx.network.timing().overtime_ms;
        if self.expects_first && overtime_ms > cx.network.slot_ms { overtime_ms } else { 0 }
    }
}

fn last_round_of(link: u64) -> u64 {
    let (most, _) = split_round_number(u64::MAX).expect("a round's number");
    round_number(link.min(most), MAX_ROUNDS - 1)
}

/// An offer that waits for its round's entry to be applied.
struct Voter {
    call: Call,
    round: LinkAt,
    base: Base,
    entry: ProposalId,
}

#[derive(Default)]
pub(in crate::leader) struct Voters(Vec<Voter>);

impl Voters {
    /// Whether this round, or any round of this link, is on its way through the log.
    pub(in crate::leader) fn has(&self, link: LinkAt) -> bool {
        self.0.iter().any(|it| it.round == link || it.round.whole() == link)
    }

    /// Takes an `offer` on `base`, while this `block` is open.
    pub(super) fn take(
        &mut self,
        cx: &mut Context,
        (call, base, offer): (Call, Base, Offer),
        block: Option<&mut OpenBlock>,
        staging: &mut Staging,
    ) {
        let round = LinkAt::on(&base, call.from.group, offer.number);
        let first = self.0.iter().find(|it| (it.round, it.base) == (round, base)).map(|it| it.entry);
        let block = block.filter(|it| it.base == base && it.passed < round.number);
        let entry = first.or_else(|| {
            let block = block.filter(|_| cx.core().has_room_for(round))?;
            (block.passed, block.expects_first) = (round.number, false);
            let (limit, held) = (Limit::of_block(cx), cx.core().parts_in_open_block());
            let batch = review(cx, staging, round, offer, (limit, held));
            // The bundles go into the log with their round, and so share its write to the disk.
            staging.flush(cx);
            cx.propose(LedgerCommand::RoundAbridged {
                height: base.height,
                batch: staging.lately.abridge(batch),
            })
        });
        match entry {
            Some(entry) => self.0.push(Voter { call, round, base, entry }),
            None => answer(cx, call, round, base),
        }
    }

    pub(super) fn voted(&mut self, cx: &mut Context, entry: Option<ProposalId>) {
        let voters = Vec::from_iter(self.0.extract_if(.., |it| Some(it.entry) == entry));
        if let Some(vote) = voters.first().and_then(|it| cx.core().round_vote(it.round, it.base)) {
            (0..vote.vote.vetoes.len()).for_each(|_| cx.host.reach(Point::VetoedPart));
            cx.host.reach(Point::AfterHold);
        }
        voters.into_iter().for_each(|Voter { call, round, base, .. }| answer(cx, call, round, base));
        cx.reach_once_answered(Point::AfterVote);
    }
}

fn answer(cx: &mut Context, call: Call, round: LinkAt, base: Base) {
    let vote = cx.core().round_vote(round, base).cloned();
    if vote.is_none() && cx.core().base() != Some(base) {
        cx.host.reach(Point::StaleBase);
    }
    cx.answer(call, vote.map_or(Response::Missed, |vote| Response::RoundVote(vote.into())));
}
