//! What the record says of one EVM ledger.

use alloy_primitives::{B256, U256, keccak256};
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Money};
use sb_eth::to_eth;
use sb_protocol::{Address, AsOf, Reason};

use super::Read;
use crate::{Call, EthSeen, Map, RawAnswer, transactions::NEVER};

#[derive(Default)]
pub(crate) struct Watch {
    pub(crate) transactions: Map<B256, Known>,
    pub(super) reads: Vec<Read>,
    /// When a client first sent each raw transaction in a wrapper of its own.
    wrapped_ms: Map<B256, u64>,
}

/// What is known of the transaction with some hash. Each time is the earliest of its kind.
pub(crate) struct Known {
    /// Its sender, if it was sent raw.
    pub(crate) from: Option<Address>,
    pub(crate) sent_ms: u64,
    pub(crate) seen_landed_ms: u64,
    /// Some attempt to send it was neither refused nor said to have failed.
    pub(crate) may_land: bool,
    /// When each sending began that has failed for this reason, or without one may have failed for any.
    failures: Vec<(Option<Reason>, u64)>,
}

impl Known {
    fn note_failure(&mut self, reason: Option<Reason>, asked_ms: u64) {
        match self.failures.iter_mut().find(|it| it.0 == reason) {
            Some((_, first_ms)) => *first_ms = asked_ms.min(*first_ms),
            None => self.failures.push((reason, asked_ms)),
        }
    }

    fn may_have_failed_from_ms(&self, reason: Reason) -> u64 {
        let fitting = self.failures.iter().filter(|it| it.0.is_none_or(|other| other == reason));
        fitting.map(|it| it.1).min().unwrap_or(NEVER)
    }
}

impl Watch {
    /// An answer that `is_taken_back` need not be borne out by the chains.
    pub(crate) fn note(&mut self, call: &Call, seen: &EthSeen, is_taken_back: bool) {
        let (hash, has_landed) = match seen {
            EthSeen::Send { from, transaction, answer } => {
                let hash = keccak256(transaction);
                let known = self.known(hash);
                (known.from, known.sent_ms) = (Some(*from), known.sent_ms.min(call.asked_ms));
                known.may_land |= is_taken_back || matches!(answer, RawAnswer::Landed | RawAnswer::Unknown);
                match *answer {
                    _ if is_taken_back => known.note_failure(None, call.asked_ms),
                    // These two are about a wrapper, and say nothing of what its transaction met.
                    RawAnswer::Unknown | RawAnswer::Failed(Reason::Expired | Reason::Lost) => {
                        known.note_failure(None, call.asked_ms);
                    }
                    RawAnswer::Failed(reason) => known.note_failure(Some(reason), call.asked_ms),
                    RawAnswer::Landed | RawAnswer::Refused => {}
                }
                (hash, *answer == RawAnswer::Landed)
            }
            EthSeen::Receipt { hash, block } => (*hash, block.is_some()),
            EthSeen::Call(_) if is_taken_back => return,
            EthSeen::Call(read) => return self.reads.push(Read::of(call, (**read).clone(), 0)),
        };
        let known = self.known(hash);
        if has_landed && !is_taken_back {
            known.seen_landed_ms = known.seen_landed_ms.min(call.answered_ms);
        }
    }

    pub(crate) fn note_wrapper(&mut self, transaction: &[u8], sent_ms: u64) {
        let first_ms = self.wrapped_ms.entry(keccak256(transaction)).or_insert(NEVER);
        *first_ms = sent_ms.min(*first_ms);
    }

    /// When the first sending of these bytes began that may have failed for `reason`. Any in a client's wrapper may have.
    pub(crate) fn may_have_failed_from_ms(&self, transaction: &[u8], reason: Reason) -> u64 {
        let hash = keccak256(transaction);
        let raw_ms =
            self.transactions.get(&hash).map_or(NEVER, |known| known.may_have_failed_from_ms(reason));
        self.wrapped_ms.get(&hash).map_or(raw_ms, |&wrapped_ms| wrapped_ms.min(raw_ms))
    }

    /// `sb_getBalance` is a call to the money.
    pub(crate) fn note_balance(&mut self, call: &Call, as_of: AsOf, account: Address, amount: u64) {
        let input = Money::balanceOfCall { account: to_eth(account) }.abi_encode().into();
        let output = B256::from(U256::from(amount)).into();
        let read = crate::EthRead { to: MONEY, input, is_finalized: false, output };
        self.reads.push(Read::of(call, read, as_of.height));
    }

    fn known(&mut self, hash: B256) -> &mut Known {
        let unknown = Known {
            from: None,
            sent_ms: NEVER,
            seen_landed_ms: NEVER,
            may_land: false,
            failures: Vec::new(),
        };
        self.transactions.entry(hash).or_insert(unknown)
    }
}
