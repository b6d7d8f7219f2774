//! Keeps a chain whole while a ledger is silent.
//!
//! A bundle that touches a silent ledger cannot be linked. Those that are to spend what it brings would then
//! fail for lack of funds, on ledgers that are well. They wait for it instead, for a few slots.
//!
//! Whom a bundle pays is told from its steps alone, so it may never pay. That only puts off a failure.

use hashbrown::{HashMap, HashSet};
use sb_protocol::{Address, Bundle, BundleId, Name};

/// So a chain outlasts a silence of three slots, wherever in a slot that begins, and the slot of catching up.
const MAX_DEFERRALS: u8 = 5;
/// The most weight that waits in this way. Anyone can make a bundle look as if it were about to be paid for.
/// Those with a silent ledger of their own do not count, since that ledger's backlog has its own bound.
const MAX_REPRIEVED_WEIGHT: usize = 8192;

/// An account on a ledger.
pub(crate) type Account = (Name, Address);

/// A bundle that has stopped at a step for which an account may not have enough.
pub(crate) struct Short<'a> {
    pub(crate) id: BundleId,
    pub(crate) bundle: &'a Bundle,
    pub(crate) account: Account,
    /// Whether the link would have made up for that, had all its ledgers answered.
    pub(crate) is_untried: bool,
    /// Whether one of its own ledgers is silent, so that it would wait even if it had the funds.
    pub(crate) is_stranded: bool,
}

/// The accounts to which `bundle` may bring something: whom it pays, and who buys or earns.
pub(crate) fn credited(bundle: &Bundle) -> impl Iterator<Item = Account> {
    bundle.steps.iter().map(|step| (step.ledger, if step.payment == 0 { step.to } else { step.from }))
}

#[derive(Default)]
pub(crate) struct Deferrals {
    /// In how many slots each pending bundle has had one, and the last of them.
    counts: HashMap<BundleId, (u8, u64)>,
    /// Those that got one when they were last granted.
    now: HashSet<BundleId>,
}

impl Deferrals {
    /// Finds those of `short` that may be paid for by a bundle that was left untried, or by one of each other.
    /// An account `is_awaited` if a bundle that could not be linked in this `slot` credits it.
    pub(crate) fn grant<'a>(
        &mut self,
        slot: u64,
        short: &'a [Short<'a>],
        is_awaited: impl Fn(&Account) -> bool,
    ) {
        self.now.clear();
        let is_first = |it: &&Short| it.is_untried || is_awaited(&it.account);
        let mut next: Vec<_> = short.iter().filter(is_first).rev().collect();
        if next.is_empty() {
            return;
        }
        let mut by_account = HashMap::<Account, Vec<&Short>>::new();
        short.iter().for_each(|it| by_account.entry(it.account).or_default().push(it));
        let mut weight = 0;
        while let Some(&Short { ref id, bundle, is_stranded, .. }) = next.pop() {
            if !is_stranded && weight >= MAX_REPRIEVED_WEIGHT {
                continue;
            }
            let (count, last_slot) = self.counts.entry(*id).or_default();
            if (*count < MAX_DEFERRALS || *last_slot == slot) && self.now.insert(*id) {
                (*count, *last_slot) = (*count + u8::from(*last_slot != slot), slot);
                weight += if is_stranded { 0 } else { bundle.weight() };
                next.extend(credited(bundle).filter_map(|account| by_account.remove(&account)).flatten());
            }
        }
    }

    /// Whether the bundle must not be failed yet.
    pub(crate) fn has(&self, id: &BundleId) -> bool {
        self.now.contains(id)
    }

    pub(crate) fn finished(&mut self, id: &BundleId) {
        self.counts.remove(id);
    }
}
