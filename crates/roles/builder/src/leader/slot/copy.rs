//! What the builder knows of one ledger's base, as far as a round's bundles touch it.
//!
//! A round adds parts, sends one question to each ledger, and asks how the parts that are known would run.
//! Most ledgers show the values of keys, on which the builder runs the parts. The others give [`Verdicts`].

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashMap;
use sb_execution::{
    Chained, Effects, Footprint, Key, PartKeys, Plan, Plans, Reading, Rules, Scratch, Verdict, View,
};
use sb_group::{Request, Response};
use sb_protocol::{Base, Bundle, CheckedBundle, Failure, Name, Reason};

use super::verdicts::{CheckOrder, Verdicts, first_contract};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Contact {
    /// No question is out.
    Idle,
    /// It has been asked about so many keys or parts.
    Asked(usize),
    /// It takes no parts in this round.
    Ended,
}

/// Names a part that was added to a copy.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    /// The builder runs it, on these keys.
    Run(PartKeys),
    /// Its ledger does. This is its name among the [`Verdicts`].
    Checked(u32),
}

/// What a question says besides its keys or parts.
pub(crate) struct Asking<'a> {
    pub(crate) slot: u64,
    pub(crate) close_ms: u64,
    pub(crate) unconfirmed: bool,
    pub(crate) order: &'a CheckOrder,
}

/// It has the holds and the credits of all that its round has linked.
#[derive(Clone)]
pub(crate) struct LedgerCopy {
    pub(crate) ledger: Name,
    rules: Arc<dyn Rules>,
    /// Whether its parts are in `verdicts`. Otherwise they are in `state`.
    pub(crate) gives_verdicts: bool,
    pub(crate) verdicts: Verdicts,
    state: Scratch,
    contact: Contact,
    base: Option<Base>,
    /// The values of its answer, in the order of the keys in `state`. They have none of this round's holds.
    shown: Reading,
    /// The cells that parts have read which did not go as planned.
    pub(crate) cells_to_guess: Vec<(Key, Bytes)>,
}

impl LedgerCopy {
    pub(crate) fn new(ledger: Name, rules: Arc<dyn Rules>) -> Self {
        Self {
            ledger,
            gives_verdicts: rules.gives_verdicts(),
            rules,
            verdicts: Verdicts::new(ledger),
            state: Scratch::default(),
            contact: Contact::Idle,
            base: None,
            shown: Reading::new(&[], Vec::new()),
            cells_to_guess: Vec::new(),
        }
    }

    /// One of the same ledger, with no parts.
    pub(crate) fn unasked(&self) -> Self {
        Self::new(self.ledger, self.rules.clone())
    }

    /// Leaves a `part` to a clone of this copy.
    pub(crate) fn disown(&mut self, part: Part) {
        if let Part::Checked(part) = part {
            self.verdicts.disown(part);
        }
    }

    /// Adds the ledger's part of the `bundle` with this `turn`.
    pub(crate) fn add(
        &mut self,
        turn: u64,
        bundle: &Arc<CheckedBundle>,
        plan: Option<(&Plans, Plan)>,
    ) -> Part {
        match plan {
            _ if self.gives_verdicts => Part::Checked(self.verdicts.add(turn, bundle)),
            Some((plans, plan)) => Part::Run(self.state.add_planned(plans, plan)),
            None => Part::Run(self.state.add(&*self.rules, &bundle.bundle, self.ledger)),
        }
    }

    pub(crate) fn has_parts(&self) -> bool {
        self.state.has_parts() || self.verdicts.has_parts()
    }

    /// The question about all its parts.
    pub(crate) fn ask(&mut self, Asking { slot, close_ms, unconfirmed, order }: Asking) -> Request {
        if self.gives_verdicts {
            let ids = self.verdicts.ask(order);
            self.contact = Contact::Asked(ids.len());
            Request::Check { slot, ids, linked: 0, close_ms, unconfirmed }
        } else {
            let keys = self.state.unread().to_vec();
            self.contact = Contact::Asked(keys.len());
            Request::Read { slot, keys, close_ms, unconfirmed }
        }
    }

    /// Takes the ledger's answer for this `slot`, and says whether it is of use.
    pub(crate) fn hear(&mut self, slot: u64, response: Response) -> bool {
        let fits = |base: Base, count: usize| self.contact == Contact::Asked(count) && base.slot == slot;
        let is_good = match response {
            Response::Base { base, views, checksums } if !self.gives_verdicts && fits(base, views.len()) => {
                (self.base, self.shown) = (Some(base), Reading { views: views.clone(), checksums });
                self.state.take_in(views)
            }
            Response::Checked { base, verdicts } if self.gives_verdicts && fits(base, verdicts.len()) => {
                self.base = Some(base);
                self.verdicts.take_in(verdicts);
                true
            }
            _ => false,
        };
        self.contact = if is_good { Contact::Idle } else { Contact::Ended };
        is_good
    }

    /// Has no more parts on this ledger be linked.
    pub(crate) fn end(&mut self) {
        self.contact = Contact::Ended;
    }

    /// The base that the ledger has shown.
    pub(crate) fn base(&self) -> Option<Base> {
        self.base
    }

    /// The settled value of a cell that it has read.
    pub(crate) fn cell(&self, key: &Key) -> Option<&[u8]> {
        let sb_execution::View::Cell(cell) = self.state.view(key)? else { return None };
        Some(&cell.value)
    }

    /// Whether it has answered, and may take parts.
    pub(crate) fn is_live(&self) -> bool {
        self.base.is_some() && self.contact != Contact::Ended
    }

    /// Whether the part can be run.
    pub(crate) fn knows(&self, part: Part) -> bool {
        self.is_live()
            && match part {
                Part::Run(keys) => self.state.has_read(keys),
                Part::Checked(part) => self.verdicts.has_tried(part),
            }
    }

    /// Whether its dry run shows that a part which it [knows](Self::knows) succeeds, with all that has been held as open.
    pub(crate) fn goes_as_planned(&self, part: Part) -> bool {
        matches!(part, Part::Run(keys) if self.state.goes_as_planned(keys))
    }

    /// Its effects, if so.
    pub(crate) fn planned_effects(&self, part: Part) -> Option<Effects> {
        if let Part::Run(keys) = part { self.state.planned_effects(keys) } else { None }
    }

    /// As [`Scratch::set_aside`]. A ledger that gives verdicts tries parts in line by itself.
    pub(crate) fn set_aside(&mut self, effects: &Effects) {
        self.state.set_aside(effects);
    }

    /// Runs the part of `bundle` with all that has been held as open.
    pub(crate) fn run(&self, bundle: &Bundle, part: Part) -> Verdict {
        match part {
            Part::Run(keys) => self.state.run(&*self.rules, bundle, self.ledger, keys),
            Part::Checked(part) => self.verdicts.verdict(part),
        }
    }

    /// The same as if no open part relied on a cell's value.
    pub(crate) fn run_past_readers(&self, bundle: &Bundle, part: Part) -> Verdict {
        match part {
            Part::Run(keys) => self.state.run_past_readers(&*self.rules, bundle, self.ledger, keys),
            Part::Checked(part) => self.verdicts.verdict(part),
        }
    }

    /// Those of a part that the builder runs.
    pub(crate) fn keys_of(&self, part: Part) -> impl Iterator<Item = &Key> {
        let keys = if let Part::Run(keys) = part { Some(keys) } else { None };
        keys.into_iter().flat_map(|keys| self.state.keys_of(keys))
    }

    pub(crate) fn has_open_reader(&self, key: &Key) -> bool {
        key.is_cell() && matches!(self.state.view(key), Some(View::Cell(cell)) if cell.open_read)
    }

    /// Whether anything that has been held credits one of the part's keys. This is much quicker than running it.
    pub(crate) fn may_lend_to(&self, part: Part) -> bool {
        self.knows(part) && matches!(part, Part::Run(keys) if self.state.has_credit(keys))
    }

    /// Runs it as if those credits land. A ledger that gives verdicts lends nothing.
    pub(crate) fn run_chained(&self, bundle: &Bundle, part: Part) -> Option<Chained> {
        match part {
            Part::Run(keys) => self.state.run_chained(&*self.rules, bundle, self.ledger, keys),
            Part::Checked(part) => self.verdicts.is_accepted(part).then(Chained::default),
        }
    }

    /// Counts a part as open, with these `effects` or else as planned.
    pub(crate) fn hold(&mut self, part: Part, effects: Option<&Effects>) {
        match (part, effects) {
            (Part::Run(keys), None) => self.state.hold_planned(keys),
            (Part::Run(keys), Some(effects)) => {
                self.cells_to_guess.extend(self.state.cells_to_guess(keys, effects));
                self.state.hold(keys, effects);
            }
            (Part::Checked(part), _) => self.verdicts.link(part),
        }
    }

    pub(crate) fn hold_chained(&mut self, part: Part, chained: &Chained) {
        match part {
            Part::Run(keys) => self.state.hold_chained(keys, chained),
            Part::Checked(part) => self.verdicts.link(part),
        }
    }

    /// How a part that it [knows](Self::knows) fails on what the ledger has shown, if the link's credits cannot save it either.
    pub(crate) fn failure_alone(&self, bundle: &Bundle, part: Part) -> Option<Failure> {
        let Part::Run(keys) = part else { return None };
        if self.run_chained(bundle, part).is_some() {
            return None;
        }
        let shown = self.state.share_of(&self.shown, keys);
        shown.failure(&*self.rules, bundle, self.ledger).filter(|it| it.reason != Reason::Held)
    }

    /// Those of `waiting` that would not have been held up without the link's void parts. `linked` has its bundles on
    /// this ledger, in order, each with whether it has landed.
    pub(crate) fn held_only_by_void_parts<'a>(
        &self,
        linked: &[(&Bundle, bool)],
        mut waiting: Vec<&'a CheckedBundle>,
    ) -> Vec<&'a CheckedBundle> {
        let (rules, ledger) = (&*self.rules, self.ledger);
        if self.gives_verdicts || self.base.is_none() {
            // A verdict does not say what a part depends on, so those that call one contract are taken for rivals.
            let mut has_any_landed = HashMap::<_, bool>::new();
            linked.iter().for_each(|&(it, has_landed)| {
                *has_any_landed.entry(first_contract(it)).or_default() |= has_landed
            });
            waiting.retain(|it| has_any_landed.get(&first_contract(&it.bundle)) == Some(&false));
            return waiting;
        }
        let mut footprint = Footprint::default();
        let landed = Vec::from_iter(
            linked.iter().filter(|it| it.1).map(|&(it, _)| (it, footprint.add(rules, it, ledger))),
        );
        let waiting =
            Vec::from_iter(waiting.into_iter().map(|it| (it, footprint.add(rules, &it.bundle, ledger))));
        let base: HashMap<_, _> = self.state.views().map(|(key, _)| key).zip(&self.shown.views).collect();
        let views = footprint.keys().iter().map(|key| base.get(key).copied().cloned()).collect::<Option<_>>();
        let Some(mut state) = views.and_then(|views| footprint.fill(views)) else { return Vec::new() };
        for (bundle, keys) in landed {
            if let Verdict::Yes(effects) = state.run(rules, bundle, ledger, keys) {
                state.hold(keys, &effects);
            } else if let Some(chained) = state.run_chained(rules, bundle, ledger, keys) {
                state.hold_chained(keys, &chained);
            }
        }
        let is_held = |bundle, keys| matches!(state.run(rules, bundle, ledger, keys), Verdict::Depends(_));
        waiting.into_iter().filter_map(|(it, keys)| (!is_held(&it.bundle, keys)).then_some(it)).collect()
    }
}
