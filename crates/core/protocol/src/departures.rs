//! How a ledger leaves its network: in two revisions of the network file.
//!
//! 1. **Closed.** From the entry of its log that commits this, no group saves a transaction with a step on the ledger.
//!    Those that were saved before end as usual, and the ledger still answers reads.
//! 2. **Left.** It has no replicas and no archives. Its name, place and public keys stay, so ids and receipts keep their meaning.
//!
//! Journal: journal/a-ledger-leaves.md.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Bundle, Name, Refusal};

/// How far a ledger has come in leaving.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Departure {
    /// It takes no new transaction, and still answers reads.
    Closed,
    /// It has no replicas any more.
    Left,
}

/// The ledgers that are closed or have left.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(transparent)]
pub struct Departures(pub BTreeMap<Name, Departure>);

impl Departures {
    /// Whether every ledger takes transactions.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `ledger` takes no new transaction. One that has left takes none either.
    pub fn is_closed(&self, ledger: Name) -> bool {
        self.0.contains_key(&ledger)
    }

    /// Whether `ledger` has left.
    pub fn has_left(&self, ledger: Name) -> bool {
        self.0.get(&ledger) == Some(&Departure::Left)
    }

    /// The ledgers that are closed, and have not left yet.
    pub fn under_way(&self) -> impl Iterator<Item = Name> {
        self.0.iter().filter(|(_, step)| **step == Departure::Closed).map(|(&ledger, _)| ledger)
    }

    /// Whether it has every step that `earlier` has.
    pub fn extends(&self, earlier: &Self) -> bool {
        earlier.0.iter().all(|(ledger, step)| self.0.get(ledger) >= Some(step))
    }

    /// Refuses a new `bundle` that has a step on a closed ledger.
    pub fn check(&self, bundle: &Bundle) -> Result<(), Refusal> {
        if self.is_empty() {
            return Ok(());
        }
        match (1..).zip(&bundle.steps).find(|(_, step)| self.is_closed(step.ledger)) {
            Some((number, step)) => Err(Refusal::LedgerClosed { step: number, ledger: step.ledger }),
            None => Ok(()),
        }
    }
}
