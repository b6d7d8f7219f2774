//! The promises, as they bear on a state, on a step, and on a state in which nothing more is owed.

use sb_execution::Verdict;

use super::{
    Flaw, Story,
    ledger::{Block, Fate, Ledger, Place, apply},
    set::Set,
    steps::{Cause, Event, Step, World},
};
use crate::{Promise, values::Values};

fn ensure(holds: bool, promise: Promise) -> Result<(), Promise> {
    holds.then_some(()).ok_or(promise)
}

/// Runs these `transactions` in order on the ledger's opening state.
fn run_all(
    story: &Story,
    ledger: usize,
    transactions: impl Iterator<Item = usize>,
) -> Result<Values, Promise> {
    let mut values = Values::clone(&story.sites[ledger].opening);
    for transaction in transactions {
        let Verdict::Yes(effects) = story.run(ledger, transaction, &values) else {
            return Err(Promise::NoReverts);
        };
        apply(&mut values, &effects);
    }
    Ok(values)
}

impl World {
    /// Whether the builder's log has committed the part, so that a client may have been told.
    fn is_committed(&self, place: &Place) -> bool {
        self.builder.rounds[place.round].committed.has(place.bundle)
    }

    /// A block's transactions, which follow from what its ledger has signed and from the builder's log.
    fn contents<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = usize> {
        let parts = block.places.iter().filter(|place| self.is_committed(place));
        block.own.iter().copied().chain(parts.map(|place| place.bundle))
    }

    /// The transactions of all its blocks.
    fn chain<'a>(&'a self, own: &'a Ledger) -> impl Iterator<Item = usize> {
        own.blocks.iter().flat_map(|block| self.contents(block))
    }

    /// What the ledger's chain comes to, with every outcome that may have been told.
    fn replay(&self, story: &Story, ledger: usize) -> Result<Values, Promise> {
        let own = &self.ledgers[ledger];
        run_all(story, ledger, self.chain(own).chain(own.early_singles()))
    }

    /// Whether the bundle's part would succeed after that of a bundle which is undecided in a round.
    fn has_hope_in_rounds(&self, story: &Story, ledger: usize, bundle: usize) -> bool {
        let payers = self.builder.undecided() & story.sites[ledger].parts;
        payers.iter().any(|payer| {
            run_all(story, ledger, self.chain(&self.ledgers[ledger]).chain([payer, bundle])).is_ok()
        })
    }

    /// Whether the bundle's part fails on the chain as it is, and also after the early and the saved singles.
    fn is_hopeless(&self, story: &Story, ledger: usize, bundle: usize) -> Result<bool, Promise> {
        let own = &self.ledgers[ledger];
        let mut values = run_all(story, ledger, self.chain(own))?;
        let fails = |values: &Values| matches!(story.run(ledger, bundle, values), Verdict::No(_));
        let fails_now = fails(&values);
        for single in own.early_singles().chain(own.saved.iter()) {
            if let Verdict::Yes(effects) = story.run(ledger, single, &values) {
                apply(&mut values, &effects);
            }
        }
        Ok(fails_now && fails(&values))
    }

    fn is_finalized(&self, story: &Story, ledger: usize, height: usize) -> bool {
        let waits = story.has(Flaw::WaitForPeersSeals)
            && self.ledgers[ledger].blocks[height].link.is_some()
            && self.ledgers.iter().any(|peer| peer.height() <= height);
        self.ledgers[ledger].is_finalized(story, height) && !waits
    }

    /// The transactions that have landed, and those that have failed.
    pub(super) fn outcomes(&self) -> (Set, Set) {
        let of_builder = (self.builder.committed(), self.builder.failed);
        self.ledgers.iter().fold(of_builder, |all, own| (all.0 | own.landed_singles(), all.1 | own.failed))
    }

    pub(super) fn check(&self, story: &Story) -> Result<(), Promise> {
        let (builder, (landed, failed)) = (&self.builder, self.outcomes());
        let commits: usize = builder.rounds.iter().map(|round| round.committed.iter().count()).sum();
        ensure(commits == builder.committed().iter().count(), Promise::Once)?;
        ensure(!landed.meets(failed), Promise::ForwardOnly)?;
        ensure(builder.links.is_sorted_by_key(|link| link.end.is_none()), Promise::InOrder)?;
        for (number, link) in builder.links.iter().enumerate() {
            let Some(end) = link.end else { continue };
            let decided = Set::from_iter(builder.rounds_of(number).map(|round| round.committed | round.void));
            let is_whole = (decided - end.committed - end.void).is_empty();
            ensure(is_whole && !end.committed.meets(end.void), Promise::LiesAreProvable)?;
        }
        (0..self.ledgers.len()).try_for_each(|ledger| self.check_chain(story, ledger))
    }

    fn check_chain(&self, story: &Story, ledger: usize) -> Result<(), Promise> {
        let (builder, own) = (&self.builder, &self.ledgers[ledger]);
        let (mut kept, mut links) = (Set::EMPTY, Set::EMPTY);
        for (height, block) in own.blocks.iter().enumerate() {
            if let Some(link) = block.link {
                let is_whole = block.places.iter().all(|place| builder.rounds[place.round].link == link);
                let is_in_slot = builder.links[link].slot == story.slot_at(height);
                ensure(is_whole && is_in_slot && !links.has(link), Promise::OneBlock)?;
                links |= Set::of(link);
            }
            for place in &block.places {
                if self.is_committed(place) {
                    ensure(!kept.has(place.bundle), Promise::Once)?;
                    ensure(place.fate != Fate::Void, Promise::NeverHalf)?;
                    kept |= Set::of(place.bundle);
                } else {
                    ensure(place.fate != Fate::Landed, Promise::StatusAgrees)?;
                }
            }
        }
        ensure(kept == builder.committed() & story.sites[ledger].parts, Promise::NeverHalf)?;
        ensure(self.replay(story, ledger)?.agree_with(&own.views(story)), Promise::NoReaderSeesHalf)
    }

    pub(super) fn check_step(&self, story: &Story, step: &Step) -> Result<(), Promise> {
        let next = step.next.as_ref().map_err(|&broken| broken)?;
        let (before, after) = (self.outcomes(), next.outcomes());
        ensure((before.0 - after.0).is_empty() && (before.1 - after.1).is_empty(), Promise::ForwardOnly)?;
        if let Event::BuilderReadsFailure { ledger, bundle } = step.event {
            ensure(self.is_hopeless(story, ledger, bundle)?, Promise::HonestFailure)?;
            ensure(
                !story.overlaps || !self.has_hope_in_rounds(story, ledger, bundle),
                Promise::HonestFailure,
            )?;
        }
        for (ledger, (old, new)) in self.ledgers.iter().zip(&next.ledgers).enumerate() {
            ensure(
                old.failed_as_held == new.failed_as_held || step.cause == Cause::Deadline,
                Promise::Prompt,
            )?;
            for single in (new.failed - new.failed_as_held - old.failed).iter() {
                let verdict = story.run(ledger, single, &next.replay(story, ledger)?);
                ensure(matches!(verdict, Verdict::No(_)), Promise::HonestFailure)?;
            }
            let has_same_header = |(old, new): (&Block, &Block)| {
                let ids = |place: &Place| place.bundle;
                old.own == new.own && old.places.iter().map(ids).eq(new.places.iter().map(ids))
            };
            let mut sealed = old.blocks.iter().zip(&new.blocks).take(old.called_sealed(story));
            ensure(sealed.all(has_same_header), Promise::ForwardOnly)?;
            for height in 0..old.height() {
                if self.is_finalized(story, ledger, height) || !old.counts_as_open(story, height) {
                    self.check_peers_are_fixed(story, next, &old.blocks[height])?;
                }
            }
            Self::check_base_is_fixed(old, new)?;
        }
        Ok(())
    }

    /// Promise 2 for whole blocks: once one is finalized, no block that has another part of its bundles ever changes.
    fn check_peers_are_fixed(&self, story: &Story, next: &Self, block: &Block) -> Result<(), Promise> {
        let landed = block.places.iter().filter(|place| self.is_committed(place)).map(|place| place.bundle);
        for peer in story.ledgers_of(landed.collect()).iter() {
            let blocks = self.ledgers[peer].blocks.iter().zip(&next.ledgers[peer].blocks);
            for (old, new) in blocks.filter(|(old, _)| old.link == block.link) {
                ensure(self.contents(old).eq(next.contents(new)), Promise::NeverHalf)?;
            }
        }
        Ok(())
    }

    /// A vote signs the own section, so that a frozen ledger's block follows from its votes.
    fn check_base_is_fixed(old: &Ledger, new: &Ledger) -> Result<(), Promise> {
        let height = old.height();
        let is_signed = old.blocks[height].link.is_some();
        ensure(!is_signed || old.blocks[height].own == new.blocks[height].own, Promise::NeverHalf)
    }

    /// Checks that whoever has nothing left to do, among these `steps`, has finished.
    pub(super) fn check_rest(&self, story: &Story, steps: &[Step]) -> Result<(), Promise> {
        let has_finalized =
            |ledger: usize| (0..story.bounds.blocks).all(|height| self.is_finalized(story, ledger, height));
        let owed = || steps.iter().filter(|step| step.cause == Cause::Owed);
        let has_sealed =
            |own: &Ledger| own.height() >= story.bounds.blocks && (own.saved | own.waiting).is_empty();
        if owed().next().is_none() {
            let is_done =
                (0..self.ledgers.len()).all(|it| has_sealed(&self.ledgers[it]) && has_finalized(it));
            ensure(is_done && self.builder.links.iter().all(|link| link.is_forgotten), Promise::Settles)?;
        }
        let waits_for_cuts = owed().all(|step| matches!(step.event, Event::LedgerCuts { .. }));
        for (ledger, own) in self.ledgers.iter().enumerate() {
            let can_go_on = |with_builder| {
                steps.iter().any(|it| it.cause != Cause::Chance && it.event.needs_only(ledger, with_builder))
            };
            ensure(can_go_on(false) || has_sealed(own), Promise::Isolation)?;
            ensure(can_go_on(true) || has_finalized(ledger), Promise::Isolation)?;
            let pending = self.builder.pending(story) & story.sites[ledger].parts;
            for bundle in pending.iter().filter(|_| waits_for_cuts) {
                ensure(!self.is_hopeless(story, ledger, bundle)?, Promise::Prompt)?;
            }
        }
        Ok(())
    }
}
