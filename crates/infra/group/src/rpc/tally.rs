//! What a builder group has committed of one ledger's parts, at one entry of its log.
//!
//! A round's commits only grow, so their number says which they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A ledger's leader asks for a [`Tally`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TallyQuestion {
    /// The tally comes back with this.
    pub token: u64,
    /// For each open round in which parts have landed, by its number, how many have.
    pub landed: BTreeMap<u64, u32>,
}

impl TallyQuestion {
    /// The most rounds that it lists. Any others get an instalment whether they need one or not.
    pub const MAX_ROUNDS: usize = 256;
}

/// The answer, from an entry that was proposed after the question had come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// That of the question.
    pub token: u64,
    /// No round after the one with this number had been opened.
    pub last_round: u64,
    /// For each round with undecided parts of the ledger, by its number, how many of the others are committed.
    pub undecided: BTreeMap<u64, u32>,
}

impl Tally {
    /// How many parts of the round with this `number` were committed, or `None` if all were decided.
    pub fn committed_so_far(&self, number: u64) -> Option<u32> {
        if number > self.last_round { Some(0) } else { self.undecided.get(&number).copied() }
    }
}
