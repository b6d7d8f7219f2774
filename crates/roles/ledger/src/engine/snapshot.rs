//! Keys as they were at one moment, which become certain as the parts that were open then are settled.
//!
//! Later parts come after those in the chain, so the result is a state that the chain has, in whatever order they land.

use hashbrown::HashMap;
use sb_execution::{Effect, Effects, Holds, Key, Range, References, View, kinds::Marketplace};
use sb_protocol::{BundleId, Decision, LinkAt, wire};

/// What an open part does to some keys.
#[derive(Debug, Clone)]
pub struct OpenEffects {
    /// The round or link that holds it.
    pub link: LinkAt,
    /// Its number among the held parts of that.
    pub number: u32,
    /// What it does if it lands.
    pub effects: Effects,
    /// What is held for it, which leaves out what it has borrowed.
    pub held: Effects,
}

pub(crate) struct Snapshot {
    keys: Vec<Key>,
    /// With the holds of that moment.
    views: Vec<View>,
    /// The parts that were open then, and still are.
    awaited: Vec<OpenEffects>,
    /// By key.
    changes: HashMap<Key, Change>,
}

/// What the awaited parts that have landed have done to one key.
#[derive(Default)]
struct Change {
    /// What is added to the top of a counter's range, which counts every open credit.
    from_high: i128,
    /// The last of them that has changed it.
    by: Option<BundleId>,
}

impl Snapshot {
    /// `None` unless the `awaited` parts account for exactly the doubt in these `views`. Followers check only the views.
    pub(crate) fn new(keys: &[Key], views: &[View], awaited: Vec<OpenEffects>) -> Option<Self> {
        let (mut holds, mut changes) = (Holds::default(), HashMap::<Key, Change>::new());
        awaited.iter().for_each(|part| holds.hold(&part.held));
        for (key, view) in keys.iter().zip(views).filter(|(_, view)| !view.is_certain()) {
            let from_high = match view {
                View::Counter(range) => {
                    let credits = holds.over_counter(key, Range::default()).high;
                    let settled = range.high.checked_sub(credits)?;
                    let held = holds.over_counter(key, Range { low: settled, high: settled });
                    (held == *range).then_some(-i128::from(credits))?
                }
                View::Cell(_) => holds.over_cell(key, Default::default()).open_write.map(|_| 0)?,
            };
            changes.insert(*key, Change { from_high, by: None });
        }
        Some(Self { keys: keys.to_vec(), views: views.to_vec(), awaited, changes })
    }

    /// Notes what a certificate on `link` has decided. `place` gives the part with some number in a round.
    pub(crate) fn settled(
        &mut self,
        link: LinkAt,
        place: impl Fn(LinkAt, u32) -> Option<(BundleId, Decision)>,
    ) {
        self.awaited.retain(|part| {
            if part.link != link && part.link.whole() != link {
                return true;
            }
            let place = place(part.link, part.number);
            if let Some((id, Decision::Committed)) = place {
                for (key, effect) in &part.effects {
                    let change = self.changes.entry(*key).or_default();
                    change.by = Some(id);
                    if let &Effect::Add(delta) = effect {
                        change.from_high += i128::from(delta);
                    }
                }
            }
            matches!(place, Some((_, Decision::Open)))
        });
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.awaited.is_empty()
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
                let from_high = self.changes.get(key).map_or(0, |change| change.from_high);
                counters.insert(*key, u64::try_from(i128::from(high) + from_high).ok()?);
            }
        }
        let changed_by = |key: &Key| self.changes.get(key)?.by;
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
