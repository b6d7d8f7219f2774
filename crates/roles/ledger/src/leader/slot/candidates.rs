//! The builder groups' candidates for the open block, from the offers to the batches that the log gets.
//!
//! Every ledger takes the groups that it waits for in the same order, so that two bundles which want the same things do
//! not each win on one ledger. So only the first group that has not ended gets its batches held as they come. The
//! others' wait here. A group that comes unexpectedly goes after those that are held already, so ledgers can differ
//! (rule B5). Journal: journal/bugs/opposite-orders.md.

use std::collections::BTreeMap;

use sb_protocol::{Base, LinkAt, Name};

use super::review::{Limit, Offer, review};
use crate::{
    Batch, HeldCandidate,
    leader::{Context, staging::Staging},
};

/// The most log entries that one candidate's batches get before the seal. Any further places go in with that.
const MAX_ENTRIES: usize = 16;

impl Offer {
    /// The place after its last part.
    pub(super) fn end(&self) -> u32 {
        self.first + self.parts.len() as u32
    }

    /// Adds the batch that follows it. All that comes after a chained part is run as offered, so it counts as chained too.
    fn append(&mut self, next: Self) {
        let (size, next_size) = (self.parts.len() as u32, next.parts.len() as u32);
        self.chained =
            if self.chained > 0 { self.chained.min(size) + next_size } else { next.chained.min(next_size) };
        self.parts.extend(next.parts);
    }
}

/// How to answer an offer.
pub(super) enum Taken {
    /// The candidate has so many places, and may get more.
    Covers(u32),
    /// The same, and this offer has brought the last of them.
    Queued(u32),
    AwaitsSeal,
}

/// How far a candidate has come.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    /// Whether it takes no more batches.
    pub(super) has_ended: bool,
    /// Whether it has come in more than one offer.
    pub(super) is_batched: bool,
}

struct Candidate {
    number: u64,
    /// How many places are in the log or in `queued`.
    covers: u32,
    /// The places that are not yet in the log. They make one batch, since each batch has a cost of its own: near the
    /// state's cap it may measure all holds again.
    queued: Option<Offer>,
    progress: Progress,
    /// How many log entries have had batches of it.
    entries: usize,
}

impl Candidate {
    fn queued_parts(&self) -> usize {
        self.queued.as_ref().map_or(0, |offer| offer.parts.len())
    }
}

pub(super) struct Candidates {
    pub(super) base: Base,
    by_group: BTreeMap<Name, Candidate>,
    /// The group of the last batch that was sent to the log. No other section that the block has can grow.
    growing: Option<Name>,
    /// The block holds at most so many parts once that batch is applied.
    parts: usize,
}

impl Candidates {
    /// For the block on `base`, which has the `held` ones in its log.
    pub(super) fn new(base: Base, held: impl Iterator<Item = HeldCandidate>) -> Self {
        let mut candidates = Self { base, by_group: BTreeMap::new(), growing: None, parts: 0 };
        for HeldCandidate { link, covers, parts } in held {
            let progress = Progress { has_ended: false, is_batched: true };
            let candidate = Candidate { number: link.number, covers, queued: None, progress, entries: 1 };
            candidates.by_group.insert(link.group, candidate);
            candidates.turn_to(link.group);
            candidates.parts += parts;
        }
        candidates
    }

    fn turn_to(&mut self, group: Name) {
        if let Some(before) = self.growing.replace(group).filter(|&before| before != group) {
            let candidate = self.by_group.get_mut(&before).expect("it has had a batch");
            assert!(candidate.queued.is_none(), "a section is whole before the next begins");
            candidate.progress.has_ended = true;
        }
    }

    pub(super) fn progress(&self, group: Name) -> Option<Progress> {
        self.by_group.get(&group).map(|candidate| candidate.progress)
    }

    /// How many places of the candidate of `group` it has taken.
    pub(super) fn covers(&self, group: Name) -> u32 {
        self.by_group.get(&group).map_or(0, |candidate| candidate.covers)
    }

    /// The groups that have offered a batch, and not yet their last.
    pub(super) fn growing_groups(&self) -> impl Iterator<Item = Name> {
        self.by_group.iter().filter(|(_, it)| !it.progress.has_ended).map(|(&group, _)| group)
    }

    /// Queues the places of `offer` that are new, if they follow on from those that `group` has offered.
    pub(super) fn take(&mut self, group: Name, mut offer: Offer) -> Taken {
        let candidate = self.by_group.entry(group).or_insert_with(|| Candidate {
            number: offer.number,
            covers: 0,
            queued: None,
            progress: Progress { has_ended: false, is_batched: false },
            entries: 0,
        });
        if candidate.number != offer.number || candidate.progress.has_ended {
            return Taken::AwaitsSeal;
        }
        candidate.progress.is_batched |= offer.first > 0 || !offer.last;
        let Some(known) = candidate.covers.checked_sub(offer.first) else {
            return Taken::Covers(candidate.covers);
        };
        candidate.progress.has_ended = offer.last;
        // A candidate with no parts gets a vote too, so it needs a batch.
        let is_empty_candidate = offer.last && candidate.covers == 0;
        let is_new = offer.end() > candidate.covers || is_empty_candidate;
        if is_new {
            offer.parts.drain(..known as usize);
            (offer.first, candidate.covers) = (candidate.covers, candidate.covers + offer.parts.len() as u32);
            match &mut candidate.queued {
                Some(queued) => queued.append(offer),
                None => candidate.queued = Some(offer),
            }
        }
        match (candidate.progress.has_ended, is_new) {
            (true, _) => Taken::AwaitsSeal,
            (false, true) => Taken::Queued(candidate.covers),
            (false, false) => Taken::Covers(candidate.covers),
        }
    }

    /// The batches to hold now, while the block waits for more. It `expects` offers from some groups that have made none.
    pub(super) fn ready(
        &mut self,
        cx: &mut Context,
        staging: &Staging,
        expects: impl Fn(Name) -> bool,
    ) -> Vec<Batch> {
        let may_hold =
            |it: &Candidate| !it.progress.has_ended && it.queued.is_some() && it.entries < MAX_ENTRIES;
        if !self.by_group.values().any(may_hold) {
            return Vec::new();
        }
        let line = self.line(cx, expects);
        let has_more = |group: &Name| self.progress(*group).is_none_or(|it| !it.has_ended);
        match line.iter().position(has_more) {
            Some(front) if self.by_group.get(&line[front]).is_some_and(may_hold) => {
                self.review(cx, staging, &line, front + 1)
            }
            _ => Vec::new(),
        }
    }

    /// The whole candidates at the front of the line, to be held now because the next group waits to read.
    pub(super) fn ended(
        &mut self,
        cx: &mut Context,
        staging: &Staging,
        expects: impl Fn(Name) -> bool,
    ) -> Vec<Batch> {
        let line = self.line(cx, expects);
        let ended =
            line.iter().take_while(|&&group| self.progress(group).is_some_and(|it| it.has_ended)).count();
        self.review(cx, staging, &line, ended)
    }

    /// Whether `group` is in line behind some group of which the block does not yet hold all.
    pub(super) fn is_behind_others(&self, cx: &Context, group: Name, expects: impl Fn(Name) -> bool) -> bool {
        let is_held = |ahead: &Name| {
            let whole = self.by_group.get(ahead).filter(|it| it.progress.has_ended).map(|it| it.covers);
            cx.core().held_candidates().any(|it| it.link.group == *ahead && Some(it.covers) == whole)
        };
        let line = self.line(cx, expects);
        line.iter().position(|&it| it == group).is_some_and(|place| !line[..place].iter().all(is_held))
    }

    /// The batches that go into the log with the seal.
    pub(super) fn rest(&mut self, cx: &mut Context, staging: &Staging) -> Vec<Batch> {
        self.by_group.values_mut().for_each(|candidate| candidate.progress.has_ended = true);
        let line = self.line(cx, |_| false);
        self.review(cx, staging, &line, line.len())
    }

    /// The groups whose parts may yet go into the block, in order. That rotates, so that no group always comes last.
    fn line(&self, cx: &Context, expects: impl Fn(Name) -> bool) -> Vec<Name> {
        let mut groups: Vec<_> = cx.network.builders.iter().map(|builder| builder.name).collect();
        let first = self.base.slot.checked_rem(groups.len() as u64).unwrap_or(0);
        groups.rotate_left(first as usize);
        groups.retain(|group| self.by_group.get(group).map_or_else(|| expects(*group), |it| it.entries == 0));
        self.growing.into_iter().chain(groups).collect()
    }

    /// Puts all that the first so many groups of the `line` have queued to the policy.
    fn review(&mut self, cx: &mut Context, staging: &Staging, line: &[Name], groups: usize) -> Vec<Batch> {
        // Each group leaves those after it an equal share of the block, or as much of that as they have offered in all.
        let whole =
            self.by_group.iter().filter(|&(&group, it)| it.entries > 0 && self.growing != Some(group));
        let sharers = (whole.count() + line.len()).max(1);
        let Limit { parts: max_parts, weight: max_weight } = Limit::of_block(cx);
        let share = max_parts / sharers;
        let claim = |group: &Name| match self.by_group.get(group) {
            Some(candidate) if candidate.progress.has_ended => candidate.queued_parts().min(share),
            _ => share,
        };
        let claims: Vec<_> = line.iter().map(claim).collect();

        let (mut batches, mut reserved) = (Vec::new(), claims.iter().sum::<usize>());
        for (place, (&group, claim)) in line.iter().zip(claims).enumerate().take(groups) {
            reserved -= claim;
            let limit = Limit {
                parts: max_parts - reserved,
                weight: max_weight - (line.len() - 1 - place) * (max_weight / sharers),
            };
            let candidate =
                self.by_group.get_mut(&group).expect("only groups that have offered are reviewed");
            if let Some(offer) = candidate.queued.take() {
                candidate.entries += 1;
                self.turn_to(group);
                let link = LinkAt::on(&self.base, group, offer.number);
                let batch = review(cx, staging, link, offer, (limit, self.parts));
                self.parts +=
                    limit.parts.saturating_sub(self.parts).min(batch.order.len() + batch.chained.len());
                batches.push(batch);
            }
        }
        batches
    }
}
