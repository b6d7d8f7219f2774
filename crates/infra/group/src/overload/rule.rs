//! Which rule has refused how many transactions.

use sb_protocol::Refusal;
use serde::{Deserialize, Serialize};

pub(crate) const QUEUE_RETRY_AFTER_MS: u64 = 250;

/// Why something was refused as overloaded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// Something that is held has reached its total, or its sender's share of that.
    Space,
    /// It would have missed its deadline.
    Delay,
    /// A queue was full, and its sender had the most in it.
    FairQueue,
    /// Most of what its sender has sent was of no use.
    Waste,
}

impl Rule {
    /// What the sender hears. A queue soon moves, but room that is held comes free only with a slot.
    pub fn refusal(self) -> Refusal {
        let retry_after_ms =
            if matches!(self, Self::Delay | Self::FairQueue) { QUEUE_RETRY_AFTER_MS } else { 1000 };
        Refusal::Overloaded { retry_after_ms }
    }
}

/// How many transactions each [`Rule`] has refused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCounts([u64; 4]);

impl RuleCounts {
    /// Counts `refused` more.
    pub fn add(&mut self, rule: Rule, refused: u64) {
        self.0[rule as usize] += refused;
    }

    /// Counts one more, and returns what its sender hears.
    pub fn refuse(&mut self, rule: Rule) -> Refusal {
        self.add(rule, 1);
        rule.refusal()
    }

    /// Each count, by the name of its metric.
    pub fn metrics(self) -> impl Iterator<Item = (&'static str, u64)> {
        let names = [
            "overloaded_by_space_total",
            "overloaded_by_delay_total",
            "overloaded_by_fair_queue_total",
            "overloaded_by_waste_total",
        ];
        names.into_iter().zip(self.0)
    }
}
