//! What a ledger that runs its parts itself has said of one round's parts.
//!
//! It tries them in line, beside all that it holds. So any subset of its *yeses* fits, unless it holds another round first.
//! It then vetoes what no longer fits as *not now*.

use std::{iter, mem, sync::Arc};

use hashbrown::HashMap;
use sb_execution::{Effects, Reading, Verdict};
use sb_group::PartVerdict;
use sb_protocol::{Address, Bundle, BundleId, CheckedBundle, Failure, Name, Reason, action, sabotage::Bug};

use crate::FailedPart;

/// So many of those that were tried in vain in earlier slots keep their places, so that what they wait for goes to them.
const KEEP_THEIR_PLACES: usize = 128;

/// A ledger's `verdict` on its part of `bundle`, unless it has not tried that, or has said what is not its to say. It may
/// blame only its own steps, and only for a step's reasons.
pub(crate) fn believed(verdict: PartVerdict, bundle: &Bundle, ledger: Name) -> Option<Verdict> {
    let is_trusting = Bug::BelieveAnyVerdict.is_planted();
    let is_own = |step: u8| bundle.part(ledger).any(|(number, _)| number == step);
    match verdict {
        PartVerdict::Yes => Some(Verdict::Yes(Effects::new())),
        PartVerdict::No { step, reason } => (is_own(step) && reason.is_of_a_step() || is_trusting)
            .then(|| Verdict::No(Failure::at(step, ledger, reason))),
        PartVerdict::Depends { step } if Bug::FailWhatDepends.is_planted() => {
            Some(Verdict::No(Failure::at(step, ledger, Reason::Reverted)))
        }
        PartVerdict::Depends { step } => is_own(step).then_some(Verdict::Depends(step)),
        PartVerdict::Busy => {
            Some(Verdict::No(Failure::at(bundle.part(ledger).next()?.0, ledger, Reason::TooBusy)))
        }
        PartVerdict::Untried => None,
    }
}

impl FailedPart {
    /// One that fails on its ledger's word alone.
    pub(crate) fn by_verdict(id: BundleId, ledger: Name, failure: Failure) -> Self {
        Self { id, ledger, reading: Reading::new(&[], Vec::new()), failure }
    }
}

#[derive(Clone)]
struct Entry {
    turn: u64,
    bundle: Arc<CheckedBundle>,
    /// Always one that is [`believed`] or untried.
    verdict: PartVerdict,
    /// Whether it was tried in vain in an earlier slot, and whether the ledger has run it in this one.
    has_waited: bool,
    was_run: bool,
    is_linked: bool,
    /// Whether its bundle has gone on in another round.
    is_disowned: bool,
}

/// Parts are named by the order in which they were added.
#[derive(Clone)]
pub(crate) struct Verdicts {
    ledger: Name,
    entries: Vec<Entry>,
    /// The parts of the question that is out, in its order.
    asked: Vec<u32>,
}

impl Verdicts {
    pub(crate) fn new(ledger: Name) -> Self {
        Self { ledger, entries: Vec::new(), asked: Vec::new() }
    }

    pub(crate) fn add(&mut self, turn: u64, bundle: &Arc<CheckedBundle>) -> u32 {
        let part = self.entries.len() as u32;
        self.entries.push(Entry {
            turn,
            bundle: bundle.clone(),
            verdict: PartVerdict::Untried,
            has_waited: false,
            was_run: false,
            is_linked: false,
            is_disowned: false,
        });
        part
    }

    pub(crate) fn has_parts(&self) -> bool {
        !self.entries.is_empty()
    }

    /// The ids of the question, in line.
    pub(crate) fn ask(&mut self, order: &CheckOrder) -> Vec<BundleId> {
        let placed = |part: u32| (order.place_of(&self.entries[part as usize]), part);
        let mut line = Vec::from_iter((0..self.entries.len() as u32).map(placed));
        let mut callers = HashMap::<_, u32>::new();
        for (place, part) in line.iter_mut().filter(|(place, _)| place.tries == 0) {
            let count =
                callers.entry(first_contract(&self.entries[*part as usize].bundle.bundle)).or_default();
            place.callers_ahead = mem::replace(count, *count + 1);
        }
        for (count, (place, part)) in line.iter_mut().filter(|(place, _)| place.tries > 0).enumerate() {
            self.entries[*part as usize].has_waited = true;
            if count < KEEP_THEIR_PLACES {
                place.tries = 0;
            }
        }
        line.sort_unstable();
        self.asked = line.into_iter().map(|(_, part)| part).collect();
        self.asked.iter().map(|&part| self.entries[part as usize].bundle.id).collect()
    }

    /// Takes the answer, which has one verdict for each id.
    pub(crate) fn take_in(&mut self, verdicts: Vec<PartVerdict>) {
        for (part, verdict) in iter::zip(mem::take(&mut self.asked), verdicts) {
            let entry = &mut self.entries[part as usize];
            match believed(verdict, &entry.bundle.bundle, self.ledger) {
                // It goes on waiting, and takes neither the later checks' time nor the room of new bundles.
                None if entry.has_waited => {
                    let (step, _) = entry.bundle.bundle.part(self.ledger).next().expect("it has a part here");
                    entry.verdict = PartVerdict::Depends { step };
                }
                None => {}
                Some(_) => (entry.verdict, entry.was_run) = (verdict, true),
            }
        }
    }

    pub(crate) fn has_tried(&self, part: u32) -> bool {
        self.entries[part as usize].verdict != PartVerdict::Untried
    }

    pub(crate) fn is_accepted(&self, part: u32) -> bool {
        self.entries[part as usize].verdict == PartVerdict::Yes
    }

    /// That of a part which it [has tried](Self::has_tried).
    pub(crate) fn verdict(&self, part: u32) -> Verdict {
        let Entry { bundle, verdict, .. } = &self.entries[part as usize];
        believed(*verdict, &bundle.bundle, self.ledger).expect("it was tried")
    }

    pub(crate) fn link(&mut self, part: u32) {
        self.entries[part as usize].is_linked = true;
    }

    pub(crate) fn disown(&mut self, part: u32) {
        self.entries[part as usize].is_disowned = true;
    }

    /// The bundles before this turn that the ledger has not run, each with whether it waits for another anyway.
    pub(crate) fn untried(&self, before_turn: u64) -> impl Iterator<Item = (&Arc<CheckedBundle>, bool)> {
        let early = self.entries.iter().take_while(move |it| it.turn < before_turn);
        early.filter(|it| !it.was_run && !it.is_disowned).map(|it| (&it.bundle, it.has_waited))
    }
}

/// The line in which ledgers are asked about bundles. New bundles take turns by the contract that they call. Otherwise it
/// is the builder's own line, so that two rivals do not keep each winning on one ledger, but for two kinds of bundle that
/// could hold up the others for as long as they live.
///
/// One that gets a *yes* stands in the way of those behind it, even if another ledger keeps it out of slot after slot. So
/// it goes to the end. And those that depend on each other may be more than a check has time for. So they come after those
/// that have had fewer tries, except for the first few.
#[derive(Default)]
pub(crate) struct CheckOrder {
    places: HashMap<BundleId, Place>,
    /// How often any have been moved to the end.
    moves: u64,
}

/// Places are compared field by field.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// How often the bundle has been tried in vain.
    tries: u32,
    /// For a new bundle, how many before it call the same contract. So a flood on one contract delays no other's buyers.
    callers_ahead: u32,
    /// It is at this turn of the builder's own line, or so many `moves` behind it.
    turn: u64,
    moves: u64,
}

impl CheckOrder {
    fn place_of(&self, entry: &Entry) -> Place {
        let place = self.places.get(&entry.bundle.id).copied().unwrap_or_default();
        Place { turn: place.turn.max(entry.turn), ..place }
    }

    /// Learns from the `verdicts` of a slot that has had its last batch. All its bundles are before `next_turn`.
    pub(crate) fn note(&mut self, verdicts: &Verdicts, next_turn: u64) {
        if !verdicts.entries.iter().any(|it| matches!(it.verdict, PartVerdict::Depends { .. })) {
            return;
        }
        self.moves += 1;
        for entry in verdicts.entries.iter().filter(|it| it.was_run && !it.is_linked && !it.is_disowned) {
            let place = self.places.entry(entry.bundle.id).or_default();
            place.tries += 1;
            if entry.verdict == PartVerdict::Yes {
                (place.turn, place.moves) = (next_turn - 1, self.moves);
            }
        }
    }

    pub(crate) fn retain(&mut self, is_pending: impl Fn(&BundleId) -> bool) {
        self.places.retain(|id, _| is_pending(id));
    }
}

/// The first contract that `bundle` calls.
pub(super) fn first_contract(bundle: &Bundle) -> Option<Address> {
    bundle.steps.iter().find(|it| it.action == action::CALL).map(|it| it.to)
}
