//! The raw transactions that have reverted, and so must never land.
//!
//! On Ethereum a revert uses up its nonce. Here it is in no block and leaves the nonce free, so anyone who has the bytes
//! could land them once the cause was gone. Only those at a sender's present nonce matter.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, keccak256};
use sb_eth::to_eth;
use sb_protocol::Bundle;
use serde::{Deserialize, Serialize};

/// Beyond this, a sender's oldest is forgotten. So one key cannot push out the others'.
pub const MAX_REVERTS_PER_SENDER: usize = 64;
/// Beyond this, the oldest of all is forgotten. Each takes at most about 90 bytes of a checkpoint.
pub const MAX_REVERTS: usize = 1 << 16;

/// What a ledger remembers of them. Store it: no block has them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reverts {
    /// Oldest first.
    by_sender: BTreeMap<Address, Vec<Revert>>,
    /// The sender of each, by [`Revert::serial`].
    by_serial: BTreeMap<u64, Address>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Revert {
    /// Higher than that of every older one.
    serial: u64,
    hash: B256,
}

impl Reverts {
    /// Whether `single` wraps one of them.
    pub(super) fn has(&self, single: &Bundle) -> bool {
        // As a rule there are none, and then the single need not be fetched from memory.
        let raw = Some(single).filter(|_| !self.by_sender.is_empty()).and_then(raw_in);
        let of_sender = raw.and_then(|(sender, bytes)| Some((self.by_sender.get(&sender)?, bytes)));
        of_sender.is_some_and(|(of_sender, bytes)| {
            let hash = keccak256(bytes);
            of_sender.iter().any(|revert| revert.hash == hash)
        })
    }

    /// Notes that `single` has reverted for the first time, if it is raw.
    pub(super) fn add(&mut self, single: &Bundle) {
        let Some((sender, bytes)) = raw_in(single) else { return };
        let serial = self.by_serial.last_key_value().map_or(0, |(last, _)| last + 1);
        self.by_serial.insert(serial, sender);
        let of_sender = self.by_sender.entry(sender).or_default();
        of_sender.push(Revert { serial, hash: keccak256(bytes) });
        if of_sender.len() > MAX_REVERTS_PER_SENDER {
            self.forget_oldest_of(sender);
        } else if self.by_serial.len() > MAX_REVERTS {
            self.forget_oldest_of(*self.by_serial.values().next().expect("it is full"));
        }
    }

    /// Forgets those of a sender whose nonce has moved.
    pub(super) fn clear(&mut self, sender: Address) {
        for revert in self.by_sender.remove(&sender).unwrap_or_default() {
            self.by_serial.remove(&revert.serial);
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

fn raw_in(single: &Bundle) -> Option<(Address, &[u8])> {
    single.raw_transaction().map(|bytes| (to_eth(single.steps[0].from), bytes))
}
