//! What a part needs of the state in order to keep its path, and what it will do to it.

use std::sync::Arc;

use alloy_primitives::{Address, Keccak256, U256};
use serde::{Deserialize, Serialize};

use crate::{Key, machine::fuel};

/// The most columns that may be reserved under one counter.
pub(crate) const MAX_COLUMNS: usize = 16;

/// All that one part claims.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// One for each word that it depends on or changes, other than the rows of its columns.
    pub words: Vec<Claim>,
    /// The rows that it reaches through counters. Each counter is among `words`.
    pub columns: Vec<Arc<Column>>,
}

/// A part needs one word to be within `low..=high` when it runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The word.
    pub key: Key,
    /// Its lowest opening value.
    #[serde(with = "short")]
    pub low: U256,
    /// Its highest opening value.
    #[serde(with = "short")]
    pub high: U256,
    /// The part lowers it by this much. For a balance that pays a fee, by at most this much.
    #[serde(with = "short")]
    pub debit: U256,
    /// The part raises it by this much. For a balance that pays a fee, by at most this much.
    #[serde(with = "short")]
    pub credit: U256,
    /// What the part leaves there varies, so nothing else may touch the word.
    pub is_sole: bool,
}

impl Claim {
    /// Whether it allows only one opening value.
    pub fn is_pinned(&self) -> bool {
        self.low == self.high
    }

    /// Whether the part may change the word.
    pub fn may_change(&self) -> bool {
        self.is_sole || !self.debit.is_zero() || !self.credit.is_zero()
    }
}

/// One slot for each number of a counter, such as the owner of each token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// The slot that hands out the numbers.
    pub counter: Key,
    /// The contract whose storage has the rows.
    pub contract: Address,
    /// What is added to the counter's value to give the first number.
    #[serde(with = "short")]
    pub first: U256,
    /// How a number becomes a slot.
    pub ops: Vec<KeyOp>,
}

/// One step from a number to a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOp {
    /// Adds a constant, as for an array's element or a struct's field.
    Add(U256),
    /// Hashes the word, as for a mapping.
    Hash {
        /// A constant that is hashed before it.
        before: Option<U256>,
        /// A constant that is hashed after it.
        after: Option<U256>,
    },
}

impl Column {
    /// The first row of a part that finds the counter at `number`.
    pub fn row(&self, number: U256) -> Key {
        let apply = |word: U256, op: &KeyOp| match *op {
            KeyOp::Add(more) => word.wrapping_add(more),
            KeyOp::Hash { before, after } => {
                let mut hasher = Keccak256::new();
                for word in [before, Some(word), after].into_iter().flatten() {
                    hasher.update(word.to_be_bytes::<32>());
                }
                hasher.finalize().into()
            }
        };
        Key::Slot(self.contract, self.ops.iter().fold(number.wrapping_add(self.first), apply))
    }

    /// The fuel for finding one row and looking it up.
    pub(crate) fn fuel_per_row(&self) -> u64 {
        fuel::LOOKUP + fuel::HASH * self.ops.len() as u64
    }
}

/// Every held part's claims are written to disk, and most of their words are near zero or near the largest word.
/// So the leading bytes that are all zeros or all ones are left out.
mod short {
    use alloy_primitives::{Bytes, U256};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub(super) fn serialize<S: Serializer>(word: &U256, serializer: S) -> Result<S::Ok, S::Error> {
        let is_inverted = word.bit(255);
        let small = if is_inverted { !*word } else { *word };
        (is_inverted, &small.to_le_bytes::<32>()[..small.byte_len()]).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<U256, D::Error> {
        let (is_inverted, bytes) = <(bool, Bytes)>::deserialize(deserializer)?;
        let small = U256::try_from_le_slice(&bytes).ok_or_else(|| D::Error::custom("a word has 32 bytes"))?;
        Ok(if is_inverted { !small } else { small })
    }
}
