//! What the engine stores: its streams, the values of its tables, and its share of a checkpoint's head.

use std::{collections::VecDeque, sync::Arc};

use alloy_primitives::{B256, KECCAK256_EMPTY, U256};
use bytes::Bytes;
use sb_eth::{BlockTime, Executed, Settings};
use sb_evm::{Account, Code, Held, OtherFailures, Owed, Reverts, SpentFuel};
use sb_protocol::{BundleId, LinkAt, format::since, wire};
use sb_store::{StreamId, Value};
use serde::{Deserialize, Serialize};

use crate::{queries::Logged, state::undo::Undo};

pub(crate) const ACCOUNTS: StreamId = StreamId(32);
pub(crate) const SLOTS: StreamId = StreamId(33);
pub(crate) const CODE: StreamId = StreamId(34);
/// Each of these uses up to four streams. Stream 39 is the replica's own.
pub(crate) const BLOCKS: StreamId = StreamId(40);
pub(crate) const TRANSACTION_HASHES: StreamId = StreamId(44);
pub(crate) const BLOCK_HASHES: StreamId = StreamId(48);

/// All that is replicated and not in a stream, in the shape of the newest format. It is stored with the latest
/// block, which may still be being hashed when this is made.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) head: Head,
    pub(crate) new_signatures_from: Option<u64>,
    pub(crate) undo: Option<Undo>,
    pub(crate) is_time_stale: bool,
    pub(crate) reverts: Reverts,
    pub(crate) low_nonces_from: Option<u64>,
    pub(crate) spent: SpentFuel,
    /// From format 12. They follow the latest block, if there are any.
    #[serde(skip)]
    pub(crate) cursors: Logged,
    /// From format 12. They follow the cursors, if there are any.
    #[serde(skip)]
    pub(crate) other_failures: OtherFailures,
}

impl Checkpoint {
    pub(crate) fn encode(&self, latest: &HashedBlock, format: u16) -> Vec<u8> {
        if format >= since::VERSIONED_HEADS {
            let mut bytes = wire::encode(&wire::versioned(format, (self, latest)));
            if !(self.cursors.is_empty() && self.other_failures.is_empty()) {
                wire::encode_onto(&mut bytes, &self.cursors);
            }
            if !self.other_failures.is_empty() {
                wire::encode_onto(&mut bytes, &self.other_failures);
            }
            return bytes;
        }
        let mut bytes = wire::encode(&(&self.head, latest));
        if self.new_signatures_from.is_some() {
            wire::encode_onto(&mut bytes, &(self.new_signatures_from, &self.undo));
        }
        if self.is_time_stale {
            wire::encode_onto(&mut bytes, &true);
        }
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<(Self, Arc<HashedBlock>), wire::Undecodable> {
        let (format, mut bytes) = wire::split_version(bytes)?;
        if format.is_none() {
            return Self::decode_unversioned(bytes);
        }
        let (checkpoint, latest) = wire::take(&mut bytes)?;
        let cursors = wire::take_or_default(&mut bytes)?;
        Ok((Self { cursors, other_failures: wire::decode_or_default(bytes)?, ..checkpoint }, latest))
    }

    /// Format 10 added fields at the end, each only where it was needed.
    fn decode_unversioned(mut bytes: &[u8]) -> Result<(Self, Arc<HashedBlock>), wire::Undecodable> {
        let (head, latest) = wire::take(&mut bytes)?;
        let (new_signatures_from, undo) = wire::take_or_default(&mut bytes)?;
        let is_time_stale = wire::decode_or_default(bytes)?;
        Ok((
            Self {
                head,
                new_signatures_from,
                undo,
                is_time_stale,
                reverts: Reverts::default(),
                low_nonces_from: None,
                spent: SpentFuel::default(),
                cursors: Logged::default(),
                other_failures: OtherFailures::default(),
            },
            latest,
        ))
    }
}

/// The part of that which every format has, in this shape. A new field belongs in [`Checkpoint`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) settings: Settings,
    pub(crate) tip: Tip,
    pub(crate) links: Vec<OpenLink>,
    pub(crate) held: Vec<Held>,
    pub(crate) owed: Vec<Owed>,
}

/// The ends of the chain of blocks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tip {
    /// Block 0, which is never pruned.
    pub(crate) genesis: Arc<HashedBlock>,
    pub(crate) pruned_below: u64,
    /// The blocks just before the latest, oldest first.
    pub(crate) recent: VecDeque<RecentBlock>,
    pub(crate) latest: BlockTime,
    /// The newest block that has a part of a bundle, or 0.
    pub(crate) last_with_parts: u64,
    /// The next block, as parts that are held now will see it.
    pub(crate) next: BlockTime,
    /// What each settling since the last cut has landed.
    pub(crate) settled: Vec<Arc<SettledSteps>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecentBlock {
    pub(crate) hash: B256,
    pub(crate) timestamp: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SettledSteps {
    pub(crate) steps: Vec<Executed>,
    /// Theirs, sorted.
    pub(crate) hashes: Vec<B256>,
}

/// A block, ready for the store. `blocks::records` says what its records are.
#[derive(Serialize, Deserialize)]
pub(crate) struct HashedBlock {
    pub(crate) hash: B256,
    pub(crate) records: Vec<Bytes>,
    /// The places of its transactions, in the order of their hashes.
    pub(crate) by_hash: Vec<u32>,
}

/// A link with parts that are held.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenLink {
    pub(crate) link: LinkAt,
    /// By their numbers. One that is settled is `None`.
    pub(crate) parts: Vec<Option<OpenPart>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenPart {
    pub(crate) id: BundleId,
    /// Those that its steps will have as transactions.
    pub(crate) hashes: Vec<B256>,
}

/// A length, and then so many bytes, lowest first.
#[derive(Default)]
pub(crate) struct StoredWord(pub(crate) U256);

impl Value for StoredWord {
    fn encode(&self, buffer: &mut Vec<u8>) {
        let length = self.0.byte_len();
        buffer.push(length as u8);
        buffer.extend_from_slice(&self.0.to_le_bytes::<32>()[..length]);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let length = *bytes.split_off_first()?;
        U256::try_from_le_slice(bytes.split_off(..length.into())?).map(Self)
    }
}

/// A nonce, a balance, and the hash of any code.
#[derive(Default)]
pub(crate) struct StoredAccount(pub(crate) Account);

impl Value for StoredAccount {
    fn encode(&self, buffer: &mut Vec<u8>) {
        let Account { nonce, balance, code_hash } = self.0;
        nonce.encode(buffer);
        StoredWord(balance).encode(buffer);
        StoredWord(if code_hash == KECCAK256_EMPTY { U256::ZERO } else { code_hash.into() }).encode(buffer);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (nonce, balance, code) =
            (u64::decode(bytes)?, StoredWord::decode(bytes)?.0, StoredWord::decode(bytes)?.0);
        Some(Self(Account {
            nonce,
            balance,
            code_hash: if code.is_zero() { KECCAK256_EMPTY } else { code.into() },
        }))
    }
}

/// Its bytes. It is analysed as it is read.
#[derive(Default)]
pub(crate) struct StoredCode(pub(crate) Code);

impl Value for StoredCode {
    fn encode(&self, buffer: &mut Vec<u8>) {
        self.0.bytes().0.encode(buffer);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Bytes::decode(bytes).map(|code| Self(Code::new(code.into())))
    }
}
