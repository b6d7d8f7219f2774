//! Weight: the one measure of what a transaction costs. Every queue, link, block and request is
//! bounded by it.
//!
//! An ordinary step weighs 1. A unit of weight touches at most [`KEYS_PER_WEIGHT`] keys, is encoded in
//! at most [`BYTES_PER_WEIGHT`], and needs at most one signature checked by any group, and two by all together.

use crate::{Bundle, MAX_STEPS, Name, Reference, Step};

/// The most that one bundle may weigh.
pub const MAX_WEIGHT: usize = 200;
/// The most keys that a unit of weight touches, counting the two that may say whether its signer has a grant.
pub const KEYS_PER_WEIGHT: usize = 4;
/// The most bytes that a unit of weight is encoded in, with its share of the id and the signatures.
pub const BYTES_PER_WEIGHT: usize = 320;
/// So many bytes of a step's data weigh one.
pub const DATA_BYTES_PER_WEIGHT: usize = 256;
/// The most data that a bundle of one step can have: enough for the longest code that Ethereum lets one deploy.
pub const MAX_DATA_BYTES: usize = (MAX_WEIGHT - 1) * DATA_BYTES_PER_WEIGHT;

impl Step {
    /// One, and one more for each numbered seat, for every two names that it accepts, and for every
    /// [`DATA_BYTES_PER_WEIGHT`] of data, rounded up. The text of a reference fits in the first.
    pub fn weight(&self) -> usize {
        // A step is weighed before it is checked, so its amount may be anything.
        let seats = if self.seat == 0 { 0 } else { self.amount.min(MAX_WEIGHT as u64) as usize };
        let free_bytes = if self.is_reference() { Reference::MAX_BYTES } else { 0 };
        let data = self.data.len().saturating_sub(free_bytes).div_ceil(DATA_BYTES_PER_WEIGHT);
        1 + seats + self.accepts.len() / 2 + data
    }
}

impl Bundle {
    /// The weight of all its steps and signatures. Even a bundle with none costs something to turn down.
    pub fn weight(&self) -> usize {
        (self.steps.iter().map(Step::weight).sum::<usize>() + self.weight_of_signatures()).max(1)
    }

    /// Each ledger checks every signature, so each further signer weighs one for each further ledger.
    fn weight_of_signatures(&self) -> usize {
        // A bundle is weighed before it is checked, and with too many steps these searches would be slow.
        if self.steps.len() > MAX_STEPS || self.steps.iter().all(|step| step.from == self.steps[0].from) {
            return 0;
        }
        (self.signers().len() - 1) * (self.ledgers().len() - 1)
    }

    /// The weight of its steps on `ledger`.
    pub fn weight_on(&self, ledger: Name) -> usize {
        self.part(ledger).map(|(_, step)| step.weight()).sum()
    }
}

/// The weight in a queue, and the rule for taking more.
///
/// Keys are free, so a limit for each sender stops nobody, and a few heavy transactions could fill any
/// queue. Instead, the heavier a transaction is, the sooner a queue is full for it. One that weighs more
/// than `ORDINARY` is *heavy*: at twice that it is taken while heavy ones fill less than half of the
/// queue, and so on. By default a bundle of four steps is still ordinary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Load<const ORDINARY: usize = 4> {
    total: usize,
    heavy: usize,
}

impl<const ORDINARY: usize> Load<ORDINARY> {
    /// That of so many transactions that weigh 1.
    pub fn ordinary(count: usize) -> Self {
        Self { total: count, heavy: 0 }
    }

    /// Whether a transaction of this `weight` is heavy.
    pub fn is_heavy(weight: usize) -> bool {
        weight > ORDINARY
    }

    /// All the weight in the queue.
    pub fn total(&self) -> usize {
        self.total
    }

    /// The weight that stands in the way of a transaction of this `weight`: heavy ones are not in an ordinary one's.
    pub fn against(&self, weight: usize) -> usize {
        if weight > ORDINARY { self.total } else { self.total - self.heavy }
    }

    /// Whether a queue with this `bound` takes a transaction of this `weight`.
    pub fn has_room(&self, weight: usize, bound: usize) -> bool {
        self.total + weight <= bound && !self.is_too_heavy(weight, bound)
    }

    /// Whether a transaction of this `weight` is heavy, and such transactions have had their share of `bound`.
    pub fn is_too_heavy(&self, weight: usize, bound: usize) -> bool {
        weight > ORDINARY && self.heavy * weight >= bound * ORDINARY
    }

    /// Counts a transaction in.
    pub fn insert(&mut self, weight: usize) {
        *self = *self + Self::of(weight);
    }

    /// Counts it out again.
    pub fn remove(&mut self, weight: usize) {
        self.total -= weight;
        self.heavy -= Self::of(weight).heavy;
    }

    fn of(weight: usize) -> Self {
        Self { total: weight, heavy: if weight > ORDINARY { weight } else { 0 } }
    }
}

impl<const ORDINARY: usize> std::ops::Add for Load<ORDINARY> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { total: self.total + other.total, heavy: self.heavy + other.heavy }
    }
}

impl<const ORDINARY: usize> FromIterator<usize> for Load<ORDINARY> {
    fn from_iter<I: IntoIterator<Item = usize>>(weights: I) -> Self {
        weights.into_iter().map(Self::of).fold(Self::default(), |sum, load| sum + load)
    }
}
