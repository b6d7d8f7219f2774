//! The raw transactions that have failed for good, and so must never land.
//!
//! A failure is in no block and leaves the nonce free, so anyone who has the bytes could land them once the cause was gone.
//! Only those at a sender's present nonce matter. Journal: journal/bugs/failed-raw-transaction-lands-later.md.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, keccak256};
use sb_eth::to_eth;
use sb_protocol::{Bundle, Reason, format::since};
use serde::{Deserialize, Serialize};

use crate::Fault;

/// Beyond this, a list forgets a sender's oldest. So one key cannot push out the others'.
pub const MAX_FAILURES_PER_SENDER: usize = 64;
/// Beyond this, the oldest revert of all is forgotten. Each takes at most about 90 bytes of a checkpoint.
pub const MAX_REVERTS: usize = 1 << 16;
/// The same for each list of [`OtherFailures`].
pub const MAX_OTHER_FAILURES: usize = 1 << 14;

/// What a ledger remembers of them. Store it: no block has them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failures {
    /// From format 11.
    pub reverts: Reverts,
    /// From format 12.
    pub others: OtherFailures,
}

/// Those that have reverted or halted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reverts(List<()>);

/// The rest, each with its reason. Keys are free, so senders without ether have a list of their own to flood.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherFailures {
    with_ether: List<Reason>,
    without_ether: List<Reason>,
}

impl Failures {
    /// How `single` must fail, if it wraps one of them.
    pub(super) fn fault_of(&self, single: &Bundle) -> Option<Fault> {
        // As a rule there are none, and then the single need not be fetched from memory.
        if self.reverts.0.is_empty() && self.others.is_empty() {
            return None;
        }
        let raw = raw_in(single)?;
        let other = || self.others.with_ether.find(raw).or_else(|| self.others.without_ether.find(raw));
        self.reverts.0.find(raw).map(|()| Fault::RevertedBefore).or_else(|| other().map(Fault::FailedBefore))
    }

    /// Notes that `single` has failed for the first time, at its sender's present nonce.
    pub(super) fn add(&mut self, single: &Bundle, fault: &Fault, has_ether: bool, format: u16) {
        let (Some(raw), reason) = (raw_in(single), fault.reason(format)) else { return };
        if matches!(fault, Fault::Reverted(_) | Fault::Halted(_)) {
            if format >= since::REVERTS_ARE_FINAL {
                self.reverts.0.add(raw, (), MAX_REVERTS);
            }
        } else if format >= since::RAW_FAILURES_ARE_FINAL {
            let list = if has_ether { &mut self.others.with_ether } else { &mut self.others.without_ether };
            list.add(raw, reason, MAX_OTHER_FAILURES);
        }
    }

    /// Forgets those of a sender whose nonce has moved.
    pub(super) fn clear(&mut self, sender: Address) {
        self.reverts.0.clear(sender);
        self.others.with_ether.clear(sender);
        self.others.without_ether.clear(sender);
    }
}

impl OtherFailures {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.with_ether.is_empty() && self.without_ether.is_empty()
    }
}

/// A transaction's sender and bytes.
type Raw<'a> = (Address, &'a [u8]);

fn raw_in(single: &Bundle) -> Option<Raw<'_>> {
    single.raw_transaction().map(|bytes| (to_eth(single.steps[0].from), bytes))
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct List<Cause> {
    /// Oldest first.
    by_sender: BTreeMap<Address, Vec<Entry<Cause>>>,
    /// The sender of each, by [`Entry::serial`].
    by_serial: BTreeMap<u64, Address>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry<Cause> {
    /// Higher than that of every older one.
    serial: u64,
    hash: B256,
    cause: Cause,
}

impl<Cause> Default for List<Cause> {
    fn default() -> Self {
        Self { by_sender: BTreeMap::new(), by_serial: BTreeMap::new() }
    }
}

impl<Cause: Copy> List<Cause> {
    fn is_empty(&self) -> bool {
        self.by_sender.is_empty()
    }

    fn find(&self, (sender, bytes): Raw) -> Option<Cause> {
        let (of_sender, hash) = (self.by_sender.get(&sender)?, keccak256(bytes));
        of_sender.iter().find(|entry| entry.hash == hash).map(|entry| entry.cause)
    }

    fn add(&mut self, (sender, bytes): Raw, cause: Cause, max_entries: usize) {
        let serial = self.by_serial.last_key_value().map_or(0, |(last, _)| last + 1);
        self.by_serial.insert(serial, sender);
        let of_sender = self.by_sender.entry(sender).or_default();
        of_sender.push(Entry { serial, hash: keccak256(bytes), cause });
        if of_sender.len() > MAX_FAILURES_PER_SENDER {
            self.forget_oldest_of(sender);
        } else if self.by_serial.len() > max_entries {
            self.forget_oldest_of(*self.by_serial.values().next().expect("it is full"));
        }
    }

    fn clear(&mut self, sender: Address) {
        for entry in self.by_sender.remove(&sender).unwrap_or_default() {
            self.by_serial.remove(&entry.serial);
        }
    }

    fn forget_oldest_of(&mut self, sender: Address) {
        let kept = self.by_sender.get_mut(&sender).expect("it has some");
        self.by_serial.remove(&kept.remove(0).serial);
        if kept.is_empty() {
            self.by_sender.remove(&sender);
        }
    }
}
