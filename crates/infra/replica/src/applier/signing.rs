//! The group's signature of a checkpoint, so that no archive can give a recovery a state of its own making.
//!
//! It covers the manifest, with the head, and the frames of the live state. It follows the rest of the manifest's
//! metadata. History is far too long to read for it, and is covered by the hashes that the manifest has.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use sb_host::{Disk, Host, Lane};
use sb_protocol::{GroupKey, GroupSignature, Hash, Hasher, Keyring, NodeId, wire};
use sb_store::{FrameRange, StoreError, fetch};
use serde::{Deserialize, Serialize};

use super::{Applier, Checkpoint, StoreNews, fatal, spawn};
use crate::Machine;

/// The hash of each range of a checkpoint's live state. Frames never change, so the next need read only its new ones.
pub type RangeHashes = BTreeMap<FrameRange, Hash>;

/// What a running replica offers to archives.
#[derive(Default)]
pub(super) struct Signing {
    last: Option<(Checkpoint, RangeHashes)>,
    /// The archives that have asked since the job began. It is empty unless one runs.
    askers: BTreeSet<NodeId>,
}

/// It names the hashes of the live state and the head, so that the manifest can be checked before those have come.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Signature {
    live_state: Hash,
    head: Hash,
    signature: GroupSignature,
}

impl Checkpoint {
    /// Whether the group with this keyring signed it, with the live state that `disk` holds. Blocks.
    pub fn is_signed(&self, keyring: &Keyring, disk: &dyn Disk) -> Result<bool, StoreError> {
        Ok(self.verify(keyring, disk, &RangeHashes::new())?.is_some())
    }

    /// Whether the group with this keyring signed all of it but its frames.
    pub fn has_signed_manifest(&self, keyring: &Keyring) -> bool {
        self.signature.is_some_and(|it| it.head == self.hash_head()) && self.has_signed_streams(keyring)
    }

    /// The same, but for its head too.
    pub fn has_signed_streams(&self, keyring: &Keyring) -> bool {
        self.signature.is_some_and(|it| {
            keyring.has_signed(self.end().place(), &self.digest(it.live_state, it.head), &it.signature)
        })
    }

    /// The same, without reading the `known` ranges. If it is signed, this gives what the next check may know.
    pub fn verify(
        &self,
        keyring: &Keyring,
        disk: &dyn Disk,
        known: &RangeHashes,
    ) -> Result<Option<RangeHashes>, StoreError> {
        let (live_state, hashes) = self.hash_live_state(disk, known)?;
        let has_state = self.signature.is_some_and(|it| it.live_state == live_state);
        Ok((has_state && self.has_signed_manifest(keyring)).then_some(hashes))
    }

    /// Signs it with the live state that `disk` holds. Blocks.
    pub fn sign(
        mut self,
        key: &GroupKey,
        disk: &dyn Disk,
        known: &RangeHashes,
    ) -> Result<(Self, RangeHashes), StoreError> {
        let (live_state, hashes) = self.hash_live_state(disk, known)?;
        let head = self.hash_head();
        let signature = key.sign(&self.digest(live_state, head));
        let signature = self.signature.insert(Signature { live_state, head, signature });
        self.manifest.metadata = wire::encode(&(&self.snapshot_meta, signature)).into();
        Ok((self, hashes))
    }

    fn hash_head(&self) -> Hash {
        Hasher::new("head").bytes(&self.manifest.head).finish()
    }

    fn digest(&self, live_state: Hash, head: Hash) -> Hash {
        let mut unsigned = self.manifest.clone();
        unsigned.metadata = wire::encode(&self.snapshot_meta).into();
        unsigned.head.clear();
        Hasher::new("checkpoint").bytes(&live_state.0).bytes(&head.0).bytes(&unsigned.encode()).finish()
    }

    fn hash_live_state(
        &self,
        disk: &dyn Disk,
        known: &RangeHashes,
    ) -> Result<(Hash, RangeHashes), StoreError> {
        let (mut hasher, mut hashes) = (Hasher::new("live state"), RangeHashes::new());
        for range in fetch::ranges(&self.manifest.live_state()) {
            let hash = known.get(&range).copied().map_or_else(|| hash_frames(disk, range), Ok)?;
            hasher.bytes(&hash.0);
            hashes.insert(range, hash);
        }
        Ok((hasher.finish(), hashes))
    }
}

fn hash_frames(disk: &dyn Disk, range: FrameRange) -> Result<Hash, StoreError> {
    let frames = fetch::serve(disk, range)?;
    let is_whole = frames.len() == range.bytes();
    is_whole.then(|| Hasher::new("frames").bytes(&frames).finish()).ok_or(StoreError::Damaged { range })
}

impl<M: Machine> Applier<M> {
    /// Offers the disk's checkpoint to an archive, once it is signed.
    pub(super) fn offer_signed(&mut self, host: &mut dyn Host, to: NodeId, key: &GroupKey) {
        let Some(checkpoint) = self.checkpoint.clone() else { return };
        if let Some((signed, _)) = self.signing.last.as_ref().filter(|(it, _)| it.end() == checkpoint.end()) {
            return self.offer(host, to, signed.clone());
        }
        let is_idle = self.signing.askers.is_empty();
        self.signing.askers.insert(to);
        if is_idle {
            let last = self.signing.last.take().filter(|(last, _)| checkpoint.continues(last));
            let (disk, key, known) =
                (self.disk.clone(), key.clone(), last.map(|it| it.1).unwrap_or_default());
            spawn(host, Lane::Read, move || match checkpoint.sign(&key, &*disk, &known) {
                Ok(signed) => Ok(StoreNews::Signed(Ok(signed))),
                Err(StoreError::Damaged { range }) => Ok(StoreNews::Signed(Err(range))),
                Err(error) => Err(fatal(error)),
            });
        }
    }

    /// Takes the job's result, or the range that it could not read.
    pub(super) fn signed(
        &mut self,
        host: &mut dyn Host,
        result: Result<(Checkpoint, RangeHashes), FrameRange>,
    ) {
        let askers = mem::take(&mut self.signing.askers);
        match result {
            // The store has been given up meanwhile.
            _ if askers.is_empty() => {}
            Ok(signed) => {
                askers.into_iter().for_each(|to| self.offer(host, to, signed.0.clone()));
                self.signing.last = Some(signed);
            }
            Err(range) => self.repair(host, range),
        }
    }
}
