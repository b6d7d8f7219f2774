//! Keeps transactions that fail, which are free, from taking the shared fuel that others need.

use std::collections::BTreeMap;

use alloy_primitives::Address;

use crate::{
    Config,
    machine::{Machine, fuel::Budget, transaction::Transaction},
};

/// Once failures have burnt a third of the shared fuel, a transaction may take one part in so many of what is left.
const SCARCE_ONE_IN: u64 = 16;

/// The shared fuel of one command, and what failures have burnt of it.
pub(super) struct Sharing {
    pub(super) budget: Budget,
    /// What a whole block has.
    whole: u64,
    burnt: u64,
    burnt_at: BTreeMap<Address, u64>,
    has_first_rules: bool,
}

impl Sharing {
    pub(super) fn new(config: &Config, whole: u64, left: u64) -> Self {
        let (budget, has_first_rules) = (Budget::new(left), config.has_first_rules());
        Self { budget, whole, burnt: 0, burnt_at: BTreeMap::new(), has_first_rules }
    }

    /// Gives `work` the fuel that a caller of these `contracts` may have, and also says how much shared fuel it took.
    pub(super) fn lend<T>(
        &mut self,
        contracts: impl Iterator<Item = Address>,
        work: impl FnOnce(&mut Budget) -> T,
    ) -> (T, u64) {
        let most_burnt = contracts.filter_map(|contract| self.burnt_at.get(&contract)).max();
        let is_scarce = !self.has_first_rules && self.burnt >= self.whole / 3;
        let lent = match most_burnt {
            Some(&burnt) if is_scarce || burnt >= self.whole / 4 => 0,
            _ if is_scarce => self.budget.shared / SCARCE_ONE_IN,
            _ => self.budget.shared,
        };
        let mut loan = Budget::new(lent);
        let result = work(&mut loan);
        self.budget.shared -= lent - loan.shared;
        (result, lent - loan.shared)
    }

    pub(super) fn note_burnt(&mut self, contract: Address, fuel: u64) {
        if fuel > 0 {
            self.burnt += fuel;
            *self.burnt_at.entry(contract).or_default() += fuel;
        }
    }

    /// Blames the step that burnt the most. The one that failed may be a cheap call of somebody else's contract.
    pub(super) fn note_failure(&mut self, machine: &Machine, transaction: &Transaction, fuel: u64) {
        if let Some(contract) = transaction.targets().nth(machine.costliest_message) {
            self.note_burnt(contract, fuel);
        }
    }
}
