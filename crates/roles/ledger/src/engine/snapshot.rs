//! Keys as they were at one moment, which become certain as the parts that were open then are settled.
//!
//! Later parts come after those in the chain, so the result is a state that the chain has, in whatever order they land.

use std::{cell::RefCell, rc::Rc};

use hashbrown::HashMap;
use sb_execution::{Effect, Effects, Key, Range, References, View, kinds::Marketplace};
use sb_protocol::{BundleId, Decision, LinkAt, wire};

/// What an open part does.
#[derive(Debug, Clone)]
pub struct OpenEffects {
    /// Its number among the held parts of its round or link.
    pub number: u32,
    /// What it does if it lands.
    pub effects: Effects,
    /// What is held for it, which leaves out what it has borrowed.
    pub held: Effects,
}

/// What some parts hold of one key, and what those that have landed have done to it.
#[derive(Default)]
struct OnKey {
    debits: u128,
    credits: u128,
    is_written: bool,
    /// How many are still open.
    open: usize,
    added: i128,
    /// The last that has landed, and how many had before it.
    by: Option<(u64, BundleId)>,
}

/// The parts of one round that were open at some moment.
struct Awaited {
    link: LinkAt,
    /// Those that still are.
    parts: Vec<OpenEffects>,
    keys: HashMap<Key, OnKey>,
    /// Whether none of its round has been settled since.
    is_current: bool,
}

fn changes(effects: &Effects) -> impl Iterator<Item = &(Key, Effect)> {
    effects.iter().filter(|(_, effect)| *effect != Effect::Read)
}

impl Awaited {
    fn new(link: LinkAt, parts: Vec<OpenEffects>) -> Self {
        let mut keys = HashMap::<Key, OnKey>::with_capacity(parts.len());
        for part in &parts {
            changes(&part.effects).for_each(|(key, _)| keys.entry(*key).or_default().open += 1);
            for (key, effect) in changes(&part.held) {
                let on_key = keys.entry(*key).or_default();
                match *effect {
                    Effect::Add(debit @ ..0) => on_key.debits += u128::from(debit.unsigned_abs()),
                    Effect::Add(credit) => on_key.credits += u128::from(credit.unsigned_abs()),
                    _ => on_key.is_written = true,
                }
            }
        }
        Self { link, parts, keys, is_current: true }
    }
}

/// The open parts, by round and by key. All snapshots share them, so that a crowd's reads of a busy key do not each go
/// through its parts. Journal: journal/bugs/reads-that-each-walked-every-open-part.md.
#[derive(Default)]
pub(crate) struct OpenParts {
    rounds: Vec<Rc<RefCell<Awaited>>>,
    landed: u64,
}

impl OpenParts {
    /// Takes in the open `links` that are new or have changed. `parts_of` gives the open parts of one.
    pub(crate) fn follow(&mut self, links: &[LinkAt], parts_of: impl Fn(LinkAt) -> Vec<OpenEffects>) {
        for mut round in self.rounds.iter().map(|it| it.borrow_mut()) {
            round.is_current &= links.contains(&round.link);
        }
        for &link in links {
            if self.current().all(|it| it.borrow().link != link) {
                self.rounds.push(Rc::new(Awaited::new(link, parts_of(link)).into()));
            }
        }
    }

    fn current(&self) -> impl Iterator<Item = &Rc<RefCell<Awaited>>> {
        self.rounds.iter().filter(|it| it.borrow().is_current)
    }

    /// Notes what a certificate on `link` has decided. `place` gives the part with some number in a round.
    pub(crate) fn settled(
        &mut self,
        link: LinkAt,
        place: impl Fn(LinkAt, u32) -> Option<(BundleId, Decision)>,
    ) {
        self.rounds.retain(|shared| {
            let Awaited { link: round, parts, keys, is_current } = &mut *shared.borrow_mut();
            let is_concerned = *round == link || round.whole() == link;
            *is_current &= !is_concerned;
            let is_awaited = Rc::strong_count(shared) > 1;
            if is_concerned && is_awaited {
                parts.retain(|part| {
                    let lander = match place(*round, part.number) {
                        Some((_, Decision::Open)) => return true,
                        Some((id, Decision::Committed)) => Some(id),
                        _ => None,
                    };
                    self.landed += u64::from(lander.is_some());
                    for (key, effect) in changes(&part.effects) {
                        let on_key = keys.get_mut(key).expect("it was counted");
                        on_key.open -= 1;
                        if let Some(id) = lander {
                            on_key.by = Some((self.landed, id));
                            on_key.added += if let Effect::Add(delta) = *effect { delta.into() } else { 0 };
                        }
                    }
                    false
                });
            }
            *is_current || is_awaited
        });
    }
}

pub(crate) struct Snapshot {
    keys: Vec<Key>,
    /// With the holds of that moment.
    views: Vec<View>,
    /// The keys that were in doubt then, each with the rounds that had parts on it.
    doubts: HashMap<Key, Vec<Rc<RefCell<Awaited>>>>,
}

impl Snapshot {
    /// `None` unless the `open` parts are of rounds, and account for exactly the doubt in these `views`. Followers check
    /// only the views.
    pub(crate) fn new(keys: &[Key], views: &[View], open: &OpenParts) -> Option<Self> {
        let mut snapshot = Self { keys: keys.to_vec(), views: views.to_vec(), doubts: HashMap::new() };
        for (key, view) in keys.iter().zip(views).filter(|(_, view)| !view.is_certain()) {
            let rounds =
                Vec::from_iter(open.current().filter(|it| it.borrow().keys.contains_key(key)).cloned());
            rounds.iter().all(|it| it.borrow().link.is_round()).then_some(())?;
            snapshot.doubts.insert(*key, rounds);
            let OnKey { debits, credits, is_written, .. } = snapshot.sum(key);
            match *view {
                View::Counter(Range { low, high }) => {
                    u128::from(high).checked_sub(credits)?.saturating_sub(debits) == u128::from(low)
                }
                View::Cell(_) => is_written,
            }
            .then_some(())?;
        }
        Some(snapshot)
    }

    /// Of all the parts that it awaits on `key`.
    fn sum(&self, key: &Key) -> OnKey {
        self.doubts.get(key).into_iter().flatten().fold(OnKey::default(), |sum, round| {
            let it = &round.borrow().keys[key];
            OnKey {
                debits: sum.debits + it.debits,
                credits: sum.credits + it.credits,
                is_written: sum.is_written || it.is_written,
                open: sum.open + it.open,
                added: sum.added + it.added,
                by: sum.by.max(it.by),
            }
        })
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.doubts.keys().all(|key| self.sum(key).open == 0)
    }

    /// The views, which are certain if it [is settled](Self::is_settled), and else as they were.
    pub(crate) fn into_views(self) -> (Vec<Key>, Vec<View>) {
        let views = self.is_settled().then(|| self.settled_views()).flatten();
        (self.keys, views.unwrap_or(self.views))
    }

    fn settled_views(&self) -> Option<Vec<View>> {
        let mut counters = HashMap::new();
        for (key, view) in self.keys.iter().zip(&self.views) {
            if let View::Counter(Range { high, .. }) = *view {
                // The top of its range counts every open credit.
                let OnKey { credits, added, .. } = self.sum(key);
                counters.insert(*key, u64::try_from(i128::from(high) - credits.cast_signed() + added).ok()?);
            }
        }
        let changed_by = |key: &Key| self.sum(key).by.map(|(_, id)| id);
        let settled = |(key, view): (&Key, &View)| {
            let View::Cell(cell) = view else {
                return View::Counter(Range { low: counters[key], high: counters[key] });
            };
            // A listing and a reference's user follow their counters, and no part holds them for that.
            let is_emptied = |listed: Key| changed_by(&listed).is_some() && counters[&listed] == 0;
            let value = if Marketplace::counter_of(key).is_some_and(is_emptied) {
                Default::default()
            } else if let Some(user) = References::used_by(key).and_then(|uses| changed_by(&uses)) {
                wire::encode(&user).into()
            } else {
                changed_by(key).and(cell.open_write.as_ref()).unwrap_or(&cell.value).clone()
            };
            View::Cell(Box::new(sb_execution::CellView { value, ..Default::default() }))
        };
        Some(self.keys.iter().zip(&self.views).map(settled).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use sb_execution::kinds::Money;
    use sb_protocol::{Address, Name, round_number};

    use super::*;

    #[test]
    fn a_crowd_shares_one_walk_through_a_round_and_another_after_each_instalment() {
        let link = LinkAt { group: Name::new("builder-0"), number: round_number(1, 0), slot: 1, height: 1 };
        let (key, mut open, steps) = (Money::balance(Address([1; 20])), OpenParts::default(), Cell::new(0));
        let parts = |numbers: std::ops::Range<u32>| {
            let effects = Effects::from_iter([(key, Effect::Add(1))]);
            steps.set(steps.get() + numbers.len());
            numbers
                .map(|number| OpenEffects { number, effects: effects.clone(), held: effects.clone() })
                .collect()
        };
        let crowd = |open: &mut OpenParts, numbers: std::ops::Range<u32>, low, high| {
            Vec::from_iter((0..1000).map(|_| {
                open.follow(&[link], |_| parts(numbers.clone()));
                Snapshot::new(&[key], &[View::Counter(Range { low, high })], open).unwrap()
            }))
        };
        let place = |number: u32, decided| {
            steps.set(steps.get() + 1);
            let fate = if number.is_multiple_of(2) { Decision::Committed } else { Decision::Void };
            Some((BundleId::default(), if number < decided { fate } else { Decision::Open }))
        };

        let early = crowd(&mut open, 0..100, 7, 107);
        open.settled(link, |_, number| place(number, 60));
        assert!(!early[0].is_settled());
        let late = crowd(&mut open, 60..100, 37, 77);
        open.settled(link, |_, number| place(number, 100));
        for snapshot in early.into_iter().chain(late) {
            assert_eq!(snapshot.into_views().1, [View::Counter(Range { low: 57, high: 57 })]);
        }
        assert_eq!(steps.get(), 2 * 100 + 3 * 40);
    }
}
