//! Runs each transaction once where it can: a single before its cut, and a part before or at its first check or hold.
//!
//! No answer depends on what is kept here, so replicas need not keep the same. Journal: journal/evm-rehearsals.md.

use std::{
    cell::{RefCell, RefMut},
    mem,
};

use alloy_primitives::map::HashMap;
use sb_eth::BlockTime;
use sb_protocol::{BundleId, CheckedBundle};

use super::{Config, Evm};
use crate::{
    Account, World,
    machine::{
        Machine,
        fuel::{Budget, MAX_WEIGHT_PER_BLOCK},
        rehearsal::Rehearsal,
        state::Seen,
        transaction::Transaction,
    },
};

/// One call of [`Evm::rehearse`] ends after so much fuel: about two dozen transfers, or a third of a millisecond.
const FUEL_AT_A_TIME: u64 = 120_000;
/// What each counts for besides, whether it runs or not.
const FUEL_FOR_EACH: u64 = 500;
/// A heavier one has the fuel to hold up the thread.
const MAX_WEIGHT: usize = 8;

/// What has been rehearsed since the last cut. A copy is empty.
#[derive(Debug, Default)]
pub(super) struct Rehearsals(RefCell<Kept>);

/// All of a [`Config`] that can change.
type Rules = (u16, [Option<u64>; 2], bool);

#[derive(Debug, Default)]
pub(super) struct Kept {
    rules: Rules,
    by_id: HashMap<BundleId, Rehearsal>,
    /// That of all which were added.
    weight: usize,
    replays: u64,
}

impl Clone for Rehearsals {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Rehearsals {
    /// Those that ran by these rules.
    pub(super) fn under(&self, config: &Config) -> RefMut<'_, Kept> {
        let mut kept = self.0.borrow_mut();
        let Config {
            format,
            new_signatures_from,
            low_nonces_from,
            is_time_stale,
            ledger: _,
            chain_id: _,
            settings: _,
        } = *config;
        let rules = (format, [new_signatures_from, low_nonces_from], is_time_stale);
        if mem::replace(&mut kept.rules, rules) != rules {
            kept.clear();
        }
        kept
    }
}

impl Kept {
    /// There is room for a block's singles and its parts.
    pub(super) fn has_room(&self) -> bool {
        self.weight < 2 * MAX_WEIGHT_PER_BLOCK
    }

    pub(super) fn add(&mut self, id: BundleId, weight: usize, rehearsal: Rehearsal) {
        self.weight += weight;
        self.by_id.insert(id, rehearsal);
    }

    pub(super) fn get(&self, id: &BundleId) -> Option<&Rehearsal> {
        self.by_id.get(id)
    }

    pub(super) fn take(&mut self, id: &BundleId) -> Option<Rehearsal> {
        self.by_id.remove(id)
    }

    pub(super) fn count_replay(&mut self) {
        self.replays += 1;
    }

    pub(super) fn clear(&mut self) {
        self.by_id.clear();
        self.weight = 0;
    }
}

impl Evm {
    /// Runs the first few `bundles` for `block`. Their cut or check is then quicker. Returns how many it has dealt with.
    pub fn rehearse<'a>(
        &self,
        world: &dyn World,
        block: BlockTime,
        bundles: impl Iterator<Item = &'a CheckedBundle>,
    ) -> usize {
        let (mut machine, mut budget) = (Machine::new(&self.config, world, block), Budget::new(0));
        let (mut kept, mut count) = (self.rehearsals.under(&self.config), 0);
        for bundle in bundles {
            if budget.spent >= FUEL_AT_A_TIME || !kept.has_room() {
                break;
            }
            (count, budget.spent) = (count + 1, budget.spent + FUEL_FOR_EACH);
            let weight = bundle.bundle.weight_on(self.config.ledger);
            if weight <= MAX_WEIGHT
                && kept.get(&bundle.id).is_none()
                && let Some(rehearsal) = self.rehearse_one(&mut machine, bundle, &mut budget)
            {
                kept.add(bundle.id, weight, rehearsal);
            }
        }
        count
    }

    /// How many runs it has been spared.
    pub fn replays(&self) -> u64 {
        self.rehearsals.0.borrow().replays
    }

    fn rehearse_one(
        &self,
        machine: &mut Machine,
        checked: &CheckedBundle,
        budget: &mut Budget,
    ) -> Option<Rehearsal> {
        let transaction = match checked.bundle.only_ledger() {
            Some(_) => self.transaction_of(&checked.bundle).ok()?,
            None => Transaction::of_part(&checked.bundle, &self.config).ok()?,
        };
        let mut assumed = Seen::default();
        // Its sender's earlier nonces may land in the same cut.
        if let Some(raw) = transaction.raw() {
            let account = machine.state().settled_account(raw.caller);
            assumed.accounts.push((raw.caller, Account { nonce: account.nonce.max(raw.nonce), ..account }));
        }
        let (claims, seen) = machine.rehearse(&transaction, assumed, budget).ok()?;
        Some(machine.keep(checked, transaction, claims, seen?))
    }
}
