//! Chains: a part may spend what earlier parts of its link credit, and then lands only if they do.
//!
//! Each unit of a credit is lent once. So whichever parts are void, a debit that lands is covered.

use std::collections::VecDeque;

use hashbrown::HashMap;
use sb_protocol::{Bundle, Name};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Access, Effect, Effects, Key, Rules, State, rules::run_steps};

/// For each counter that a part takes below what is surely there, by how much at the lowest.
pub type Shortfalls = SmallVec<[(Key, u64); 1]>;

/// A part that succeeds if credits land that make up for its shortfalls.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Chained {
    /// All that it does.
    pub effects: Effects,
    /// What it must borrow.
    pub shortfalls: Shortfalls,
}

impl Chained {
    /// What to hold for it while all its lenders are open.
    pub fn held(&self) -> Effects {
        without_borrowed(&self.effects, self.shortfalls.iter().copied())
    }
}

/// So much of one part's credit, which a later part spends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    /// The number of the part that credits.
    pub lender: u32,
    key: Key,
    amount: u64,
}

impl Loan {
    /// The numbers of the parts that have made these `loans`, each once.
    pub fn lenders(loans: &[Self]) -> Vec<u32> {
        let mut lenders = Vec::from_iter(loans.iter().map(|loan| loan.lender));
        lenders.sort_unstable();
        lenders.dedup();
        lenders
    }

    /// What to hold for a part with these `effects` and `loans`. Only a credit that has landed is in the
    /// counter for others to take, so only then is the debit that spends it held.
    pub fn held(effects: &Effects, loans: &[Self], has_landed: impl Fn(u32) -> bool) -> Effects {
        let borrowed = loans.chunk_by(|one, next| one.key == next.key).map(|loans| {
            (loans[0].key, loans.iter().filter(|loan| !has_landed(loan.lender)).map(|loan| loan.amount).sum())
        });
        without_borrowed(effects, borrowed)
    }
}

fn without_borrowed(effects: &Effects, borrowed: impl Iterator<Item = (Key, u64)>) -> Effects {
    let mut effects = effects.clone();
    for (key, amount) in borrowed {
        if let Some((_, Effect::Add(debit @ ..0))) = effects.iter_mut().find(|(own, _)| *own == key) {
            *debit = debit.saturating_add_unsigned(amount).min(0);
        }
    }
    effects
}

/// What one link's parts on one ledger credit, and no later part of it has borrowed yet.
#[derive(Debug, Default)]
pub struct Credits {
    by_key: HashMap<Key, Unspent>,
    parts: u32,
}

#[derive(Debug, Default)]
struct Unspent {
    total: u64,
    /// Each part's number and what is left of its credit, earliest first.
    credits: VecDeque<(u32, u64)>,
}

impl Credits {
    /// How many parts have been added. They are numbered from 0.
    pub fn parts(&self) -> usize {
        self.parts as usize
    }

    /// Adds the link's next admitted part.
    pub fn add(&mut self, effects: &Effects) {
        for (key, effect) in effects {
            if let &Effect::Add(credit @ 1..) = effect {
                let unspent = self.by_key.entry(*key).or_default();
                unspent.total += credit.unsigned_abs();
                unspent.credits.push_back((self.parts, credit.unsigned_abs()));
            }
        }
        self.parts += 1;
    }

    /// Runs the part of `bundle` on `ledger` as if these credits land, changing nothing.
    ///
    /// It is never said to fail, since the state that it would fail on may never come to be.
    pub fn run(
        &self,
        rules: &dyn Rules,
        bundle: &Bundle,
        ledger: Name,
        state: &dyn State,
    ) -> Option<Chained> {
        let unspent = |key: &Key| self.by_key.get(key).map_or(0, |unspent| unspent.total);
        let mut access = Access::on_credit(state, &unspent);
        run_steps(rules, bundle, ledger, &mut access, |step, payment| rules.keys(step, payment)).ok()?;
        Some(access.into_chained())
    }

    /// Makes the same `loans` as [`Credits::lend`] once did at this point of the link.
    pub fn lend_again(&mut self, loans: &[Loan]) {
        let again = self.lend(&loans.iter().map(|loan| (loan.key, loan.amount)).collect());
        assert_eq!(again, loans, "the earliest credits are lent first");
    }

    /// Lends the earliest credits to the part that was just run. It comes after their parts.
    pub fn lend(&mut self, shortfalls: &Shortfalls) -> Vec<Loan> {
        let mut loans = Vec::new();
        for &(key, mut wanted) in shortfalls {
            let Unspent { total, credits } = self.by_key.get_mut(&key).expect("a shortfall is covered");
            *total -= wanted;
            while wanted > 0 {
                let (lender, left) = credits.front_mut().expect("the credits add up to their total");
                let amount = wanted.min(*left);
                loans.push(Loan { lender: *lender, key, amount });
                (wanted, *left) = (wanted - amount, *left - amount);
                credits.pop_front_if(|(_, left)| *left == 0);
            }
        }
        loans
    }
}
