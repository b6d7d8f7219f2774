//! Reads of the state, and runs on it. They are answered on the node's thread.

use alloy_primitives::{Address, U256, hex};
use sb_eth::{Answer, At, BlockTime, Call, MAX_NONCES, Outcome, Unanswerable, from_eth};
use sb_evm::{Config, Evm, Key, Reading, World};
use sb_ledger::engine::{Queried, Reply};
use sb_protocol::Bundle;
use sb_store::Store;

use super::{now, refuse};
use crate::{
    engine::EvmEngine,
    state::undo::{MAX_BLOCKS, Past},
};

/// The selector of `balanceOf(address)`.
const BALANCE_OF: [u8; 4] = hex!("70a08231");
/// Going back over so many blocks makes a look-up cost about its fuel once more.
const BLOCKS_PER_LOOKUP: u64 = 16;

/// A state to read, with the parts that put reads of it in doubt.
struct Scene<'a> {
    evm: &'a Evm,
    world: &'a dyn World,
    block: BlockTime,
}

impl EvmEngine {
    pub(super) fn word(&self, evm: &Evm, store: &Store, key: Key, at: At) -> Queried {
        self.read_at(evm, store, at, |Scene { evm, world, .. }| {
            let account = |address| world.account(address).unwrap_or_default();
            let answer = match key {
                Key::Slot(address, slot) => Answer::Word(world.slot(address, slot)),
                Key::Balance(address) => Answer::Word(account(address).balance),
                Key::Nonce(address) => Answer::Word(U256::from(account(address).nonce)),
                Key::Code(address) => Answer::Code(world.code(account(address).code_hash).bytes()),
            };
            Queried::from(if evm.may_change(key) { Reply::InDoubt } else { now(answer) })
        })
    }

    pub(super) fn free_nonce(&self, account: Address, is_pending: bool) -> Reply {
        let settled = self.present().account(account).map_or(0, |it| it.nonce);
        let reply = move |after_saved: Option<u64>| match after_saved {
            Some(_) if !is_pending => Reply::NotYet,
            _ => now(Answer::Word(U256::from(after_saved.unwrap_or(settled)))),
        };
        Reply::BySavedNonces(from_eth(account), Box::new(reply))
    }

    /// No part changes a nonce, so this is never in doubt.
    pub(super) fn used_nonces(&self, nonces: &[(Address, u64)]) -> Reply {
        if nonces.len() > MAX_NONCES {
            return refuse(Unanswerable::TooLarge);
        }
        let is_used =
            |&(account, nonce): &_| self.present().account(account).is_some_and(|it| it.nonce > nonce);
        let used = (0..).zip(nonces).filter_map(|(place, nonce)| is_used(nonce).then_some(place));
        now(Answer::UsedNonces(used.collect()))
    }

    pub(super) fn call(&self, evm: &Evm, store: &Store, call: &Call, at: At, max_work_us: u64) -> Queried {
        self.read_at(evm, store, at, |Scene { evm, world, block }| {
            queried(evm.call(world, block, call, max_work_us), Answer::Ran)
        })
    }

    pub(super) fn money_balance(&self, evm: &Evm, account: Address, max_work_us: u64) -> Queried {
        let Some(money) = self.evm.config().settings.money else {
            return Queried::from(refuse(Unanswerable::NoMoney));
        };
        let input = [&BALANCE_OF, &account.into_word()[..]].concat().into();
        let call = Call { to: Some(money.token), input, ..Call::default() };
        queried(evm.call(&self.present(), self.next_block(), &call, max_work_us), |outcome| match outcome {
            Outcome::Returned { output, .. } if output.len() >= 32 => {
                Answer::Word(U256::from_be_slice(&output[..32]) / money.scale)
            }
            _ => Answer::Unanswerable(Unanswerable::NoMoney),
        })
    }

    pub(super) fn estimate(&self, evm: &Evm, call: &Call, max_work_us: u64) -> Queried {
        queried(evm.estimate(&self.present(), self.next_block(), call, max_work_us), Answer::Ran)
    }

    pub(super) fn simulate(&self, evm: &Evm, bundle: &Bundle, max_work_us: u64) -> Queried {
        queried(evm.simulate(&self.present(), self.next_block(), bundle, max_work_us), Answer::from)
    }

    fn read_at(&self, evm: &Evm, store: &Store, at: At, read: impl FnOnce(Scene) -> Queried) -> Queried {
        let tip = self.blocks.tip();
        let number = match at {
            At::Latest => {
                // A contract must not see a time before that of a part whose writes it reads.
                let block = if tip.settled.is_empty() { tip.latest } else { tip.next };
                return read(Scene { evm, world: &self.present(), block });
            }
            At::Finalized => return self.read_finalized(read),
            At::Number(number) => Some(number).filter(|&number| number <= tip.latest.number),
            At::Hash(hash) => self.blocks.recent_number(hash),
        };
        match number.and_then(|number| self.past(number)) {
            Some((past, block)) => {
                // The time of a block that the caller has named is not taken for the present.
                let config = Config { is_time_stale: false, ..self.evm.config().clone() };
                Queried { has_read_time: false, ..read_past(&Evm::new(config), &past, block, read) }
            }
            None => Queried::from(self.refuse_state(store, at)),
        }
    }

    /// A part that is open, or has landed after the finalized block, may be finalized on another ledger.
    fn read_finalized(&self, read: impl FnOnce(Scene) -> Queried) -> Queried {
        let heads = self.heads();
        let wait = if heads.finalized < heads.latest { Reply::InDoubt } else { Reply::NotYet };
        let Some((past, block)) = self.finalized_past() else {
            return Queried::from(wait);
        };
        let queried = read_past(&self.evm, &past, block, read);
        if past.is_in_doubt() { Queried { reply: wait, ..queried } } else { queried }
    }

    fn finalized_past(&self) -> Option<(Past<'_>, BlockTime)> {
        let number = self.heads().finalized;
        self.past(number).or_else(|| Past::pinned(self.present(), number))
    }

    pub(crate) fn lacks_recent_state(&self, at: At) -> bool {
        let lacking = self.heads().latest.saturating_sub(MAX_BLOCKS as u64)..self.state.undo.oldest();
        match at {
            At::Latest => false,
            At::Finalized => self.finalized_past().is_none(),
            At::Number(number) => lacking.contains(&number),
            At::Hash(hash) => self.blocks.recent_number(hash).is_some_and(|it| lacking.contains(&it)),
        }
    }

    fn past(&self, number: u64) -> Option<(Past<'_>, BlockTime)> {
        Past::new(self.present(), number).zip(self.blocks.tip().recent_time(number))
    }
}

fn read_past(evm: &Evm, past: &Past, block: BlockTime, read: impl FnOnce(Scene) -> Queried) -> Queried {
    let queried = read(Scene { evm, world: past, block });
    Queried { work_us: queried.work_us * (1 + past.depth() / BLOCKS_PER_LOOKUP), ..queried }
}

fn queried<T>(reading: Reading<T>, answer: impl FnOnce(T) -> Answer) -> Queried {
    let otherwise = if reading.needs_longer { Reply::NeedsLonger } else { Reply::InDoubt };
    Queried {
        reply: reading.answer.map(answer).map_or(otherwise, now),
        work_us: reading.work_us,
        has_read_time: reading.has_read_time,
    }
}
