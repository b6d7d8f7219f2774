//! The pending bundles, by turn.

use std::{
    collections::BTreeMap,
    hint::black_box,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use sb_group::{Deadline, Turns};
use sb_protocol::{BundleId, CheckedBundle, sabotage::Bug};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

/// By turn: the order of arrival, but that a second miss, or as many *not now* as there are builder groups, sends a bundle
/// to the back. It is stored as a map by turn, and then the next turn.
#[derive(Clone, Default)]
pub(super) struct Line(Turns<Pending>);

impl Deref for Line {
    type Target = Turns<Pending>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Line {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Pending {
    #[serde(serialize_with = "CheckedBundle::serialize_intact")]
    pub(super) bundle: Arc<CheckedBundle>,
    pub(super) deadline: Deadline,
    /// Rule 4: while it is undecided or unbooked in a link, nothing else may happen to it.
    pub(super) linked: bool,
    /// Whether a ledger has missed a link with it since it took this turn.
    pub(super) was_missed: bool,
    /// How often a ledger has said *not now* to it since it took this turn.
    pub(super) times_put_off: u8,
    /// In how many links it was void because a bundle that it came after was.
    pub(super) void_lenders: u8,
    /// Its place in the link, while it is `linked`.
    #[serde(skip)]
    pub(super) place: u32,
    /// The turn that it had when it was saved, or when a checkpoint was read. Only a leader's choices rest on it.
    #[serde(skip)]
    first_turn: Option<u64>,
    /// Its bundle's, once it is in line.
    #[serde(skip)]
    weight: u32,
}

impl Pending {
    pub(super) fn new(bundle: Arc<CheckedBundle>, deadline: Deadline) -> Self {
        let (linked, was_missed, times_put_off, void_lenders, place, first_turn, weight) = Default::default();
        Self { bundle, deadline, linked, was_missed, times_put_off, void_lenders, place, first_turn, weight }
    }

    /// The same bundle, as it takes a new turn.
    pub(super) fn anew(self) -> Self {
        Self { linked: false, was_missed: false, times_put_off: 0, ..self }
    }

    pub(super) fn weight(&self) -> usize {
        self.weight as usize
    }

    pub(super) fn linked_weight(&self) -> usize {
        if self.linked { self.weight() } else { 0 }
    }

    pub(super) fn is_free(&self) -> bool {
        !self.linked || Bug::LinkOpenBundle.is_planted()
    }
}

/// A pending bundle, and what can be told of it without waiting for its memory.
#[derive(Clone, Copy)]
pub(crate) struct InLine<'a> {
    pub(crate) turn: u64,
    pub(crate) id: &'a BundleId,
    pub(crate) weight: usize,
    pub(crate) bundle: &'a Arc<CheckedBundle>,
}

impl<'a> InLine<'a> {
    pub(super) fn new((turn, id, pending): (u64, &'a BundleId, &'a Pending)) -> Self {
        Self { turn, id, weight: pending.weight(), bundle: &pending.bundle }
    }
}

impl Line {
    /// Puts `pending` at the back.
    pub(super) fn join(&mut self, pending: Pending) {
        let (weight, first_turn) =
            (pending.bundle.weight() as u32, pending.first_turn.or(Some(self.next_turn())));
        self.push(pending.bundle.id, Pending { weight, first_turn, ..pending });
    }

    /// The turn that the bundle with this `turn` had before it was ever sent to the back.
    pub(super) fn first_turn(&self, turn: u64) -> u64 {
        self.at(turn).and_then(|(_, pending)| pending.first_turn).unwrap_or(turn)
    }

    /// Makes it quicker to link or to free the bundles with these few `turns`, as [`CheckedBundle::warm`] does.
    pub(super) fn warm_bundles(&self, turns: impl Iterator<Item = u64>) {
        let bundles = turns.filter_map(|turn| Some(&self.at(turn)?.1.bundle));
        black_box(bundles.fold(0, |sum, it| sum ^ Arc::strong_count(it) ^ it.ledgers()[0].as_bytes().len()));
    }
}

impl Serialize for Line {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct ByTurn<'a>(&'a Line);
        impl Serialize for ByTurn<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut map = serializer.serialize_map(Some(self.0.len()))?;
                self.0.from(0).try_for_each(|(turn, _, pending)| map.serialize_entry(&turn, pending))?;
                map.end()
            }
        }
        (ByTurn(self), self.next_turn()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Line {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (by_turn, next_turn) = <(BTreeMap<u64, Pending>, u64)>::deserialize(deserializer)?;
        let mut line = Self::default();
        if by_turn.last_key_value().is_some_and(|(&last, _)| last >= next_turn) {
            return Err(serde::de::Error::custom("a turn has not been given yet"));
        }
        for (turn, pending) in by_turn {
            line.skip_to(turn);
            line.join(pending);
        }
        line.skip_to(next_turn);
        Ok(line)
    }
}
