//! A run that has succeeded, kept so that it need not be made again.
//!
//! It lists every word that the run looked up, with the values at which a new run would give exactly the same receipts,
//! claims and changes. That is only the value that it had, unless the tracker has [shown more](crate::guards::tracker::Tracker::leeway).

use std::{hint::black_box, ops::RangeInclusive};

use alloy_primitives::{Address, U256};
use sb_eth::{BlockTime, Executed};
use sb_protocol::CheckedBundle;

use super::{
    Machine, Stop,
    fuel::{Budget, Ration, Tank},
    state::Seen,
    transaction::Transaction,
};
use crate::{Account, Claims, Key, World};

#[derive(Debug)]
pub(crate) struct Rehearsal {
    block: BlockTime,
    /// The accounts that it looked up.
    accounts: Vec<Found>,
    /// The slots that it looked up, and the fields of accounts that it read or changed. Sorted.
    words: Vec<Word>,
    growth: i64,
    /// The sender and the nonce of a raw transaction.
    pub(crate) nonce: Option<(Address, u64)>,
    pub(crate) claims: Claims,
    pub(crate) ration: Ration,
    pub(crate) executed: Vec<Executed>,
}

#[derive(Debug)]
struct Found {
    address: Address,
    account: Account,
    /// If so, the balance is among the words, and may differ.
    is_balance_listed: bool,
}

#[derive(Debug)]
struct Word {
    key: Key,
    opening: RangeInclusive<U256>,
    /// What the run adds to it, modulo 2^256.
    change: U256,
    is_read: bool,
}

impl Rehearsal {
    /// Brings these few into the processor's cache, with all that their replays look up. Memory then serves them together.
    pub(crate) fn warm<'a>(world: &dyn World, rehearsals: impl Iterator<Item = &'a Self> + Clone) {
        let words = || rehearsals.clone().flat_map(|it| &it.words);
        let accounts = || rehearsals.clone().flat_map(|it| &it.accounts);
        black_box(words().fold(0, |sum, it| sum ^ it.change.byte(0) ^ it.opening.start().byte(0)));
        black_box(accounts().fold(0, |sum, it| sum ^ it.address[0] ^ it.account.balance.byte(0)));
        black_box(rehearsals.clone().flat_map(|it| &it.executed).fold(0, |sum, it| sum ^ it.gas_used));
        let mut slots =
            words().filter_map(|it| if let Key::Slot(at, slot) = it.key { Some((at, slot)) } else { None });
        world.warm(&mut accounts().map(|it| it.address), &mut slots);
    }
}

impl Machine<'_> {
    /// The same as [`Machine::track`], but it notes what the run looks up, on top of what is `assumed`.
    pub(crate) fn rehearse(
        &mut self,
        transaction: &Transaction,
        assumed: Seen,
        budget: &mut Budget,
    ) -> Result<(Claims, Option<Seen>), Stop> {
        let shared = budget.shared;
        self.state_mut().begin_noting(assumed);
        let claims = self.track(transaction, budget);
        // What is left of the shared fuel depends on the others in a command.
        let seen = self.state_mut().end_noting().filter(|_| budget.shared == shared);
        Ok((claims?, seen.filter(|_| !self.state().has_deployed())))
    }

    /// Keeps the last run, which has `seen` this and made these `claims`.
    pub(crate) fn keep(
        &mut self,
        bundle: &CheckedBundle,
        transaction: Transaction,
        claims: Claims,
        seen: Seen,
    ) -> Rehearsal {
        let (state, tracker) = (&self.evm.ctx.journaled_state.database, &mut self.evm.inspector.tracker);
        let leeway = Vec::from_iter(tracker.leeway(&claims, state, transaction.messages.len()));
        let slots = seen.slots.iter().map(|&(address, slot, _)| Key::Slot(address, slot));
        let of_accounts = state.writes.iter().map(|write| write.key).chain(state.reads.iter().copied());
        let of_accounts = of_accounts.chain(leeway.iter().map(|(key, _)| *key));
        let mut keys = Vec::from_iter(slots.chain(of_accounts.filter(|key| !matches!(key, Key::Slot(..)))));
        keys.sort_unstable();
        keys.dedup();
        let word = |&key: &Key| {
            // An opcode may name a balance, and halt before it looks that up.
            let value = seen.word(&key).unwrap_or_else(|| state.settled(&key));
            let wider = leeway.iter().find(|(it, _)| *it == key);
            Word {
                key,
                opening: wider.map_or(value..=value, |(_, range)| range.clone()),
                change: state.writes.get(&key).map_or(U256::ZERO, |closing| closing.wrapping_sub(value)),
                is_read: state.reads.contains(&key),
            }
        };
        let found = |&(address, account): &(Address, Account)| Found {
            address,
            account,
            is_balance_listed: keys.contains(&Key::Balance(address)),
        };
        let mut rehearsal = Rehearsal {
            block: self.block(),
            accounts: seen.accounts.iter().map(found).collect(),
            words: keys.iter().map(word).collect(),
            growth: state.growth,
            nonce: transaction.raw().map(|raw| (raw.caller, raw.nonce)),
            claims,
            ration: transaction.ration(1),
            executed: Vec::with_capacity(transaction.messages.len()),
        };
        self.list_messages(bundle, transaction, &mut rehearsal.executed);
        rehearsal
    }

    /// Leaves the state as a new run of a held part would, unless that might differ from the `rehearsal`.
    pub(crate) fn replay_promised(&mut self, rehearsal: &Rehearsal) -> bool {
        let is_same_block = rehearsal.block == self.block();
        let state = self.state_mut();
        let is_same = |&Found { address, account, is_balance_listed }: &Found| {
            let now = state.settled_account(address);
            now == Account {
                balance: if is_balance_listed { now.balance } else { account.balance },
                ..account
            }
        };
        if !(is_same_block && rehearsal.accounts.iter().all(is_same)) {
            return false;
        }
        state.begin_run();
        state.growth = rehearsal.growth;
        rehearsal.words.iter().all(|word| {
            let opening = state.settled(&word.key);
            state.reads.extend(word.is_read.then_some(word.key));
            state.writes.push_in_order(word.key, opening, opening.wrapping_add(word.change));
            word.opening.contains(&opening)
        })
    }

    /// The same for a watched run, which the cap on the state may refuse.
    pub(crate) fn replay(&mut self, rehearsal: &Rehearsal) -> bool {
        self.replay_promised(rehearsal) && {
            let watch = &mut self.evm.inspector;
            (watch.tank, watch.is_tracking) = (Tank::new(u64::MAX), false);
            watch.admit_changes(&mut self.evm.ctx.journaled_state.database).is_ok()
        }
    }
}
