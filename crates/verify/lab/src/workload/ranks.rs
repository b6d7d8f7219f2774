//! Draws in which the first few are the most popular.

use rand::Rng;
use rand_distr::Zipf;
use sb_protocol::Name;

/// Draws for someone else are tried this often before the next in rank is taken.
const MAX_REDRAWS: usize = 16;

/// A rank from 0 to `count - 1`, each as likely as `1 / (rank + 1)^skew`.
pub(super) fn rank(count: u64, skew: f64, rng: &mut impl Rng) -> u64 {
    if skew == 0.0 {
        return rng.random_range(0..count);
    }
    let zipf = Zipf::new(count as f64, skew).expect("the scenario was checked");
    (rng.sample(zipf) as u64).clamp(1, count) - 1
}

/// As [`rank`], but never `taken`.
pub(super) fn other_rank(count: u64, skew: f64, taken: u64, rng: &mut impl Rng) -> u64 {
    let mut draws = (0..MAX_REDRAWS).map(|_| rank(count, skew, rng));
    draws.find(|&drawn| drawn != taken).unwrap_or((taken + 1) % count)
}

/// The ledgers on which a step may run, with their weights.
pub(super) struct LedgerChoice(Vec<(Name, f64)>);

impl LedgerChoice {
    /// `ledgers` are in order of rank. Those that other steps are pinned to keep their ranks, unused.
    pub(super) fn new(ledgers: Vec<Name>, skew: f64, pinned: &[Option<Name>]) -> Self {
        let weighted = ledgers.into_iter().zip((1..).map(|rank| f64::from(rank).powf(-skew)));
        Self(weighted.filter(|&(ledger, _)| !pinned.contains(&Some(ledger))).collect())
    }

    /// One of those that are not `taken`.
    pub(super) fn draw(&self, taken: impl Fn(Name) -> bool, rng: &mut impl Rng) -> Name {
        let free = || self.0.iter().filter(|&&(ledger, _)| !taken(ledger));
        let mut left = rng.random::<f64>() * free().map(|(_, weight)| weight).sum::<f64>();
        let drawn = free().find(|(_, weight)| {
            left -= weight;
            left < 0.0
        });
        drawn.or_else(|| free().next_back()).expect("each step has a ledger of its own").0
    }
}
