//! A copy of a few keys of a ledger, to simulate on.
//!
//! Finding a part's keys can be done at leisure, as bundles arrive; running it has to wait for the
//! ledger's answer, and is then urgent. So a [`Footprint`] notes where each step's keys will be, and
//! a [`Scratch`] runs an ordinary part with no hashing left to do. With a [`Plan`], it seldom runs the rules at all.

use std::{hash::BuildHasher, iter};

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashSet, HashTable};
use sb_protocol::{Bundle, Failure, Name, Payment, Reason, Step, sabotage::Bug};

use crate::{
    Access, CellView, Chained, Effect, Effects, Key, Keys, Plan, Plans, Range, Reading, Rules, State,
    Verdict, View,
    access::FEW_KEYS,
    plans::{Need, Needs, Span, range},
    rules::{run_steps, run_with},
};

/// Names one part that was added to a [`Footprint`].
#[derive(Debug, Clone, Copy)]
pub struct PartKeys {
    steps: Span,
    /// Those of its plan.
    needs: Option<Span>,
}

impl PartKeys {
    /// Whether it came with a dry run, so that its steps are unlikely to be looked at.
    pub fn has_needs(self) -> bool {
        self.needs.is_some()
    }
}

/// The keys that some parts on one ledger touch.
#[derive(Debug, Clone, Default)]
pub struct Footprint {
    keys: Vec<Key>,
    /// Empty while the keys are few. Each failing part is run again on a footprint of its own.
    place_of: HashTable<u32>,
    hasher: DefaultHashBuilder,
    /// Each step's keys in turn, as places in `keys`.
    places: Vec<u32>,
    /// Where in `places` each step's end.
    step_ends: Vec<u32>,
}

impl Footprint {
    /// Adds the part of `bundle` on `ledger`.
    pub fn add(&mut self, rules: &dyn Rules, bundle: &Bundle, ledger: Name) -> PartKeys {
        let first = self.step_ends.len() as u32;
        for (_, step) in bundle.part(ledger) {
            for key in rules.keys(step, bundle.payment_of(step)) {
                let place = self.insert(key);
                self.places.push(place);
            }
            self.step_ends.push(self.places.len() as u32);
        }
        PartKeys { steps: (first, self.step_ends.len() as u32), needs: None }
    }

    /// Returns the place of `key`, which is added unless it is there.
    fn insert(&mut self, key: Key) -> u32 {
        let end = self.keys.len() as u32;
        let Self { keys, place_of, hasher, .. } = self;
        let hash = |&place: &u32| hasher.hash_one(keys[place as usize]);
        if place_of.is_empty() && keys.len() >= FEW_KEYS {
            (0..end).for_each(|place| _ = place_of.insert_unique(hash(&place), place, hash));
        }
        if !place_of.is_empty() && place_of.len() == place_of.capacity() {
            // Doubling would hash each key again once or twice.
            place_of.reserve(3 * place_of.len(), hash);
        }
        let is_it = |&place: &u32| keys[place as usize] == key;
        let place = match place_of.is_empty() {
            true => (0..end).find(is_it).unwrap_or(end),
            false => *place_of.entry(hasher.hash_one(key), is_it, hash).or_insert(end).get(),
        };
        if place == end {
            keys.push(key);
        }
        place
    }

    fn find(&self, key: &Key) -> Option<u32> {
        let is_it = |&place: &u32| self.keys[place as usize] == *key;
        match self.place_of.is_empty() {
            true => (0..self.keys.len() as u32).find(is_it),
            false => self.place_of.find(self.hasher.hash_one(key), is_it).copied(),
        }
    }

    /// Whether any part was added. A part need not have keys.
    pub fn has_parts(&self) -> bool {
        !self.step_ends.is_empty()
    }

    /// The keys to ask the ledger for, each once.
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// The copy that the ledger's answer makes, unless that does not fit the keys.
    pub fn fill(self, views: Vec<View>) -> Option<Scratch> {
        let mut scratch = Scratch { footprint: self, ..Scratch::default() };
        (scratch.unread().len() == views.len() && scratch.take_in(views)).then_some(scratch)
    }

    /// The places of the keys of the steps from `first` up to `end`.
    fn places(&self, (first, end): Span) -> &[u32] {
        let end_before =
            |step: u32| step.checked_sub(1).map_or(0, |last| self.step_ends[last as usize] as usize);
        &self.places[end_before(first)..end_before(end)]
    }

    /// Gives the keys of the part's next step each time that it is called.
    fn keys_in_turn(&self, part: PartKeys) -> impl FnMut(&Step, Option<Payment>) -> Keys {
        let mut step = part.steps.0;
        move |_, _| {
            step += 1;
            self.places((step - 1, step)).iter().map(|&at| self.keys[at as usize]).collect()
        }
    }

    fn place(&self, part: PartKeys, key: &Key) -> usize {
        let mut first = self.places(part.steps).iter().take(FEW_KEYS);
        let place =
            first.find(|&&place| self.keys[place as usize] == *key).copied().or_else(|| self.find(key));
        place.expect("a part touches only the keys that it declared") as usize
    }
}

/// How the part of `bundle` on `ledger` fails, if it does on these `views` of its own keys. One that depends on an open
/// part fails as `held`.
pub fn failure_on(rules: &dyn Rules, bundle: &Bundle, ledger: Name, views: Vec<View>) -> Option<Failure> {
    let mut footprint = Footprint::default();
    let keys = footprint.add(rules, bundle, ledger);
    footprint.fill(views)?.failure(rules, bundle, ledger, keys)
}

/// A [`Footprint`]'s keys, as their ledger reported them. It can grow: a part may be run once its keys are read.
#[derive(Debug, Clone, Default)]
pub struct Scratch {
    footprint: Footprint,
    views: Vec<View>,
    /// For each key, what [`crate::Credits`] would have left to lend. Who lends it is for the ledger to say.
    unspent: Vec<u64>,
    needs: Needs,
}

impl Scratch {
    /// As [`Footprint::add`].
    pub fn add(&mut self, rules: &dyn Rules, bundle: &Bundle, ledger: Name) -> PartKeys {
        self.footprint.add(rules, bundle, ledger)
    }

    /// The same for a part that has a `plan` among these `plans`.
    pub fn add_planned(&mut self, plans: &Plans, plan: Plan) -> PartKeys {
        let footprint = &mut self.footprint;
        let (first_step, first_place) = (footprint.step_ends.len() as u32, footprint.places.len());
        for &key in &plans.keys[range(plan.keys)] {
            let place = footprint.insert(key);
            footprint.places.push(place);
        }
        let mut end = first_place as u32;
        for count in &plans.key_counts[range(plan.steps)] {
            end += count;
            footprint.step_ends.push(end);
        }
        let needs = plan.needs.map(|it| self.needs.copy(&plans.needs, it, &footprint.places[first_place..]));
        PartKeys { steps: (first_step, footprint.step_ends.len() as u32), needs }
    }

    /// Whether the part's plan shows that it succeeds. If not, it may all the same: [run](Self::run) it.
    pub fn goes_as_planned(&self, part: PartKeys) -> bool {
        part.needs.is_some_and(|needs| self.needs.are_met(needs, &self.views))
    }

    /// As [`Scratch::hold`], for a part that [goes as planned](Self::goes_as_planned).
    pub fn hold_planned(&mut self, part: PartKeys) {
        for at in range(part.needs.expect("it goes as planned")) {
            match self.needs.list[at] {
                (place, Need::Counter { net, .. }) => self.hold_one(place as usize, &Effect::Add(net)),
                (place, Need::Cell(_)) => self.hold_one(place as usize, &Effect::Read),
            }
        }
    }

    /// The effects of a part, if it [goes as planned](Self::goes_as_planned).
    pub fn planned_effects(&self, part: PartKeys) -> Option<Effects> {
        let needs = part.needs.filter(|_| self.goes_as_planned(part))?;
        let effect = |&(place, need): &(u32, Need)| {
            let effect = if let Need::Counter { net, .. } = need { Effect::Add(net) } else { Effect::Read };
            (self.footprint.keys[place as usize], effect)
        };
        Some(self.needs.list[range(needs)].iter().map(effect).collect())
    }

    /// Has the parts that are run from now on depend on the debits and writes among these `effects`, which need not fit.
    /// That makes no part surely fail.
    pub fn set_aside(&mut self, effects: &Effects) {
        for (key, effect) in
            effects.iter().filter(|(_, effect)| !matches!(effect, Effect::Add(0..) | Effect::Read))
        {
            let view = self.footprint.find(key).and_then(|place| self.views.get_mut(place as usize));
            match (view, effect) {
                (Some(View::Counter(range)), Effect::Add(delta)) => {
                    range.low = range.low.saturating_sub(delta.unsigned_abs());
                }
                (Some(View::Cell(cell)), Effect::Write(value)) => {
                    cell.open_write.get_or_insert_with(|| value.clone());
                }
                _ => {}
            }
        }
    }

    /// The cells that a dry run must guess right to come to these `effects` of the part, if one can.
    pub fn cells_to_guess(&self, part: PartKeys, effects: &Effects) -> impl Iterator<Item = (Key, Bytes)> {
        let only_reads = !effects.iter().any(|(_, effect)| matches!(effect, Effect::Write(_)));
        let read = effects.iter().filter(move |(_, effect)| only_reads && *effect == Effect::Read);
        read.map(move |(key, _)| (*key, PartState { scratch: self, part }.cell(key).value))
    }

    /// As [`Footprint::has_parts`].
    pub fn has_parts(&self) -> bool {
        self.footprint.has_parts()
    }

    /// The keys that have been added and not yet read.
    pub fn unread(&self) -> &[Key] {
        &self.footprint.keys[self.views.len()..]
    }

    /// Takes the `views` of the first so many [unread](Self::unread) keys, and says whether they fit those.
    pub fn take_in(&mut self, mut views: Vec<View>) -> bool {
        let keys = self.unread().get(..views.len());
        let fits = keys.is_some_and(|keys| iter::zip(keys, &views).all(|(key, view)| view.fits(key)));
        if fits {
            if self.views.is_empty() {
                self.views = views
            } else {
                self.views.append(&mut views)
            }
            self.unspent.resize(self.views.len(), 0);
        }
        fits
    }

    /// Whether all the keys of the part have been read.
    pub fn has_read(&self, part: PartKeys) -> bool {
        self.unread().is_empty()
            || self.footprint.places(part.steps).iter().all(|&place| (place as usize) < self.views.len())
    }

    /// Runs a part, changing nothing. `part` is what [`Footprint::add`] gave for these arguments.
    pub fn run(&self, rules: &dyn Rules, bundle: &Bundle, ledger: Name, part: PartKeys) -> Verdict {
        run_with(rules, bundle, ledger, &PartState { scratch: self, part }, self.footprint.keys_in_turn(part))
    }

    /// The same as if no open part relied on a cell's value.
    pub fn run_past_readers(
        &self,
        rules: &dyn Rules,
        bundle: &Bundle,
        ledger: Name,
        part: PartKeys,
    ) -> Verdict {
        let state = PastReaders(PartState { scratch: self, part });
        run_with(rules, bundle, ledger, &state, self.footprint.keys_in_turn(part))
    }

    /// The keys of a part.
    pub fn keys_of(&self, part: PartKeys) -> impl Iterator<Item = &Key> {
        self.footprint.places(part.steps).iter().map(|&place| &self.footprint.keys[place as usize])
    }

    pub(crate) fn failure(
        &self,
        rules: &dyn Rules,
        bundle: &Bundle,
        ledger: Name,
        part: PartKeys,
    ) -> Option<Failure> {
        match self.run(rules, bundle, ledger, part) {
            Verdict::Yes(_) => None,
            Verdict::No(failure) => Some(failure),
            Verdict::Depends(step) => Some(Failure::at(step, ledger, Reason::Held)),
        }
    }

    /// Whether anything could be borrowed on any of the part's keys.
    pub fn has_credit(&self, part: PartKeys) -> bool {
        self.footprint.places(part.steps).iter().any(|&place| self.unspent[place as usize] > 0)
    }

    /// As [`crate::Credits::run`], on the credits of the parts that are held here.
    pub fn run_chained(
        &self,
        rules: &dyn Rules,
        bundle: &Bundle,
        ledger: Name,
        part: PartKeys,
    ) -> Option<Chained> {
        let state = PartState { scratch: self, part };
        let unspent = |key: &Key| self.unspent[self.footprint.place(part, key)];
        let mut access = Access::on_credit(&state, &unspent);
        run_steps(rules, bundle, ledger, &mut access, self.footprint.keys_in_turn(part)).ok()?;
        Some(access.into_chained())
    }

    /// That of one key, if it has been read.
    pub fn view(&self, key: &Key) -> Option<&View> {
        self.views.get(self.footprint.find(key)? as usize)
    }

    /// Each key, with the holds that have been counted on it.
    pub fn views(&self) -> impl Iterator<Item = (&Key, &View)> {
        iter::zip(&self.footprint.keys, &self.views)
    }

    /// What this part needs of the `reading` from which the copy was [filled](Footprint::fill).
    pub fn share_of(&self, reading: &Reading, part: PartKeys) -> Reading {
        let mut seen = HashSet::new();
        let places = self.footprint.places(part.steps).iter().filter(|&&place| seen.insert(place));
        reading.select(&Vec::from_iter(places.map(|&place| place as usize)))
    }

    /// Counts an admitted part as open, for the parts that are run after it.
    pub fn hold(&mut self, part: PartKeys, effects: &Effects) {
        for (key, effect) in effects {
            self.hold_one(self.footprint.place(part, key), effect);
        }
    }

    #[inline]
    fn hold_one(&mut self, place: usize, effect: &Effect) {
        match (&mut self.views[place], effect) {
            (View::Counter(range), &Effect::Add(delta)) if delta < 0 => range.low -= delta.unsigned_abs(),
            (View::Counter(range), Effect::Add(delta)) => {
                self.unspent[place] += delta.unsigned_abs();
                range.high += delta.unsigned_abs();
                range.low += if Bug::SpendOpenCredit.is_planted() { delta.unsigned_abs() } else { 0 };
            }
            (View::Cell(cell), Effect::Read) => cell.open_read = true,
            (View::Cell(cell), Effect::Write(value)) => cell.open_write = Some(value.clone()),
            _ => unreachable!("counters are added to, and cells read and written"),
        }
    }

    /// The same for a chained part.
    pub fn hold_chained(&mut self, part: PartKeys, chained: &Chained) {
        for (key, borrowed) in &chained.shortfalls {
            self.unspent[self.footprint.place(part, key)] -= borrowed;
        }
        self.hold(part, &chained.held());
    }
}

struct PartState<'a> {
    scratch: &'a Scratch,
    part: PartKeys,
}

impl State for PartState<'_> {
    fn counter(&self, key: &Key) -> Range {
        match &self.scratch.views[self.scratch.footprint.place(self.part, key)] {
            View::Counter(range) => *range,
            View::Cell(_) => unreachable!("views fit their keys"),
        }
    }

    fn cell(&self, key: &Key) -> CellView {
        match &self.scratch.views[self.scratch.footprint.place(self.part, key)] {
            View::Cell(cell) => CellView::clone(cell),
            View::Counter(_) => unreachable!("views fit their keys"),
        }
    }
}

struct PastReaders<'a>(PartState<'a>);

impl State for PastReaders<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.0.counter(key)
    }

    fn cell(&self, key: &Key) -> CellView {
        CellView { open_read: false, ..self.0.cell(key) }
    }
}
