//! What the check finds.

use std::{collections::BTreeMap, fmt};

use sb_protocol::{BundleId, Name};
use serde::{Deserialize, Serialize};

/// What a violation breaks: one of the eight promises (but isolation, which is a bound on time), or
/// something on which they rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acknowledged bundle is never lost, and its outcome is what the chains show.
    Saved,
    /// No chain holds, and no reader sees, a part without the others.
    NeverHalf,
    /// Every included transaction succeeds on replay.
    NoReverts,
    /// Pending, then success or failure, for good.
    ForwardOnly,
    /// A ledger has one chain, signed, with at most one block a slot.
    Sovereignty,
    /// A bundle lands at most once, a payment buys at most once, and a signer's reference lands at most once in a day.
    Once,
    /// The reason for a failure or a refusal was true, and neither costs anything.
    HonestFailure,
    /// Only what was sent, signed, well formed and unexpired is saved or lands.
    Validity,
    /// A read shows a state of the chain, no older than any seen before it began.
    Reads,
    /// No more money, points, seats or items are handed out than there are, and all are paid for.
    Conservation,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Saved => "saved",
            Self::NeverHalf => "never half",
            Self::NoReverts => "no reverts",
            Self::ForwardOnly => "forward only",
            Self::Sovereignty => "sovereignty",
            Self::Once => "once",
            Self::HonestFailure => "honest failure",
            Self::Validity => "validity",
            Self::Reads => "reads",
            Self::Conservation => "conservation",
        })
    }
}

/// One broken promise.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The transaction, if it concerns one.
    pub id: Option<BundleId>,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id {
            Some(id) => write!(f, "{}: {id}: {}", self.promise, self.detail),
            None => write!(f, "{}: {}", self.promise, self.detail),
        }
    }
}

/// What the whole chains show of a scarce event.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFigures {
    /// How many seats it has.
    pub seats: u64,
    /// The seats that the ticketing ledger's chain hands out.
    pub sold: u64,
    /// The seats whose price the payments ledgers' chains pay to the organizer.
    pub paid: u64,
}

/// What a chain shows of its ledger, by the ledger's own time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerFigures {
    /// How many blocks it sealed.
    pub blocks: u64,
    /// The longest time between two seals.
    pub longest_gap_ms: u64,
    /// The longest time from a seal until it was settled.
    pub longest_open_ms: u64,
}

/// The result of a check.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Up to [`Verdict::MAX_SHOWN`] violations of each promise.
    pub violations: Vec<Violation>,
    /// How many violations of each promise there are in all.
    pub totals: BTreeMap<Promise, u64>,
    /// What could not be checked and why, and how often. With any of these, the check is not passed.
    pub unchecked: BTreeMap<String, u64>,
    /// The same for what the network's retention had removed. **Show these**, though they fail nothing.
    pub pruned: BTreeMap<String, u64>,
    /// The transactions in the record or the chains.
    pub transactions: u64,
    /// The calls in the record.
    pub calls: u64,
    /// The bundles that took effect on some of their ledgers only: a part is missing, or fails on replay.
    pub half_applied: u64,
    /// The scarce events.
    pub events: BTreeMap<Name, EventFigures>,
    /// The ledgers.
    pub ledgers: BTreeMap<Name, LedgerFigures>,
}

impl Verdict {
    /// The most violations of one promise that are described.
    pub const MAX_SHOWN: u64 = 20;

    /// Whether no promise was found broken, and all was checked that is not [`Verdict::pruned`].
    pub fn is_ok(&self) -> bool {
        self.totals.is_empty() && self.unchecked.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(f, "BROKEN {violation}")?;
        }
        for (promise, total) in self.totals.iter().filter(|(_, total)| **total > Self::MAX_SHOWN) {
            writeln!(f, "BROKEN {promise}: {total} times in all")?;
        }
        for (what, count) in &self.unchecked {
            writeln!(f, "NOT CHECKED ({count}): {what}")?;
        }
        for (what, count) in &self.pruned {
            writeln!(f, "PRUNED, SO NOT CHECKED ({count}): {what}")?;
        }
        let violations: u64 = self.totals.values().sum();
        write!(f, "{} transactions, {} calls, {violations} violations", self.transactions, self.calls)?;
        if !self.unchecked.is_empty() {
            write!(f, ", BUT NOT ALL WAS CHECKED")?;
        } else if !self.pruned.is_empty() {
            write!(f, ", BUT PRUNED HISTORY WAS NOT CHECKED")?;
        }
        Ok(())
    }
}
