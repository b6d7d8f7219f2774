//! Reads what format 8 has stored.
//!
//! Replicas have their checkpoints at different entries, and compare their states. So the rest of a log of format 8
//! must be applied exactly as the release that wrote it did. [`Replay`] keeps the books that this takes, until the first
//! new leader logs [`LedgerCommand::Upgrade`]. It cannot apply an override, so [`check`] refuses a log that has one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_group::{Change, Format8, Trouble, Unfinished};
use sb_protocol::{
    Base, BundleId, Certificate, CheckedBundle, Decision, GroupSignature, Hash, Name, SignedHeader, Vote,
    wire,
};
use sb_store::{RecordLog, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{Head, IndexMap, LedgerCommand, LedgerState, Miss, Section, Staged, Unsealed, Waiting, history};

/// The key of a restored part's certificate has the height at which it was delivered above so many bits.
const RESTORED_BITS: u32 = 20;

#[derive(Deserialize)]
struct Head8 {
    tip: Option<SignedHeader>,
    unsealed: Option<Unsealed>,
    unsettled: BTreeMap<u64, Vec<Section>>,
    singles: IndexMap<BundleId, Waiting>,
    staged: BTreeMap<Name, Staged8>,
    votes: BTreeMap<Name, (u64, Base, Vote)>,
    _unreleased: BTreeMap<Name, Unreleased8>,
    _expired_through_s: u32,
    _pruned_through_s: u32,
    _pruned_below: u64,
    settled: Vec<Hash>,
    effects: Hash,
    /// The epoch and the slot.
    overridden: Option<(u64, u64)>,
    recovery: Option<Recovery8>,
    owed: IndexMap<BundleId, Arc<CheckedBundle>>,
    _is_owed_due: bool,
    restored: BTreeMap<Name, (u64, GroupSignature)>,
    _retired: BTreeMap<Name, Retired8>,
}

#[derive(Deserialize)]
struct Staged8 {
    /// Each with the time at which it was last staged, and its group's epoch when it was first.
    bundles: IndexMap<BundleId, (Arc<CheckedBundle>, u64, u64)>,
    _weight: usize,
}

#[derive(Deserialize)]
struct Unreleased8 {
    _certificates: BTreeMap<u64, (Certificate, u32)>,
    _unapplied: BTreeMap<u64, BTreeSet<BundleId>>,
    _parts: usize,
    _in_blocks: Vec<[u64; 3]>,
    _forgotten: u64,
    _forgotten_expiries: BTreeMap<u32, u64>,
}

#[derive(Deserialize)]
struct Recovery8 {
    _kept_height: u64,
    _awaited: BTreeMap<Name, u64>,
    _waiting: BTreeMap<BundleId, (u64, Name, u64, u32, CheckedBundle)>,
}

/// What an overridden builder group had said no longer speaks for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Retired8 {
    replicas: BTreeSet<u16>,
    epoch: u64,
    teller: u16,
    revision: u64,
}

/// The head of today for one of format 8.
pub(super) fn head(bytes: &[u8]) -> Result<Head, wire::Undecodable> {
    let old: Head8 = wire::decode(bytes)?;
    let (mut staged, mut replay) = (BTreeMap::<_, Staged>::new(), Replay::default());
    for (group, Staged8 { bundles, .. }) in old.staged {
        let staged = staged.entry(group).or_default();
        for (id, (bundle, since_ms, epoch)) in bundles {
            staged.insert(bundle, since_ms);
            replay.epochs.insert((group, id), epoch);
        }
    }
    let last_restored = old.restored.into_iter().map(|(group, (key, _))| (group, key)).collect();
    let Head8 { tip, unsealed, unsettled, singles, votes, settled, effects, .. } = old;
    Ok(Head {
        tip,
        unsealed,
        unsettled,
        singles,
        staged,
        votes,
        settled,
        effects,
        last_restored,
        replay: Some(replay),
    })
}

/// Refuses a ledger whose checkpoint does not have all that its last override had lost.
pub(super) fn check(stored: &Format8<LedgerCommand>) -> Result<(), Unfinished> {
    let Ok(Head8 { overridden, recovery, owed, .. }) = wire::decode(stored.head) else { return Ok(()) };
    if overridden.map_or(0, |(epoch, _)| epoch) < stored.epoch || recovery.is_some() {
        return Err(Unfinished::Override);
    }
    owed.first().map_or(Ok(()), |(&id, _)| Err(Unfinished::LostPart { id }))
}

/// Format 8 wrote to the store the id of each staged bundle that it dropped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Replay {
    /// The epoch in which each builder group first staged each bundle.
    epochs: BTreeMap<(Name, BundleId), u64>,
}

impl Replay {
    pub(super) fn note_dropped(&self, change: &mut Change, group: Name, id: BundleId) {
        change.remember_dropped(id, self.epochs[&(group, id)]);
    }
}

/// The certificates by which overrides of format 8 had lost parts restored. Their receipts rest on these. Each
/// record also has the key of its builder group's record before it, or 0.
pub(super) struct Restored(RecordLog);

impl Restored {
    pub(super) fn open(store: &mut Store) -> Result<Self, StoreError> {
        history::open_record_log(store, 4).map(Self)
    }

    pub(super) fn prune_below(&mut self, store: &mut Store, height: u64) {
        self.0.prune_below(store, height << RESTORED_BITS);
    }
}

impl LedgerState {
    /// Whether its log has yet to leave format 8.
    pub(crate) fn needs_upgrade(&self) -> bool {
        self.head.replay.is_some()
    }

    /// Applies a command that only format 8 has.
    pub(super) fn replay(&mut self, change: &mut Change, command: LedgerCommand) {
        match (command, &mut self.head.replay) {
            (LedgerCommand::Upgrade, replay) => *replay = None,
            (LedgerCommand::Stage8(deliveries), Some(replay)) => {
                for (group, (delivery, epoch)) in deliveries {
                    let staged = self.head.staged.entry(group).or_default();
                    for bundle in delivery.bundles {
                        if staged.get(&bundle.id).is_none() {
                            replay.epochs.insert((group, bundle.id), epoch);
                        }
                        staged.insert(bundle, change.time_ms);
                    }
                    for id in delivery.forget.into_iter().filter(|id| staged.remove(id)) {
                        replay.note_dropped(change, group, id);
                    }
                }
            }
            // Outside an override, the rest changed nothing that is still kept.
            _ => {}
        }
    }

    /// A job that reads the certificate of `group` by which the part of the bundle `id` was restored.
    pub(crate) fn restored_by(
        &self,
        store: &Store,
        group: Option<Name>,
        id: BundleId,
    ) -> impl FnOnce() -> Result<Certificate, Miss> + use<> {
        let mut next = group.and_then(|it| self.head.last_restored.get(&it).copied()).unwrap_or(0);
        let records = self.restored.0.reader(store);
        move || {
            while next > 0 {
                let (certificate, before): (Certificate, u64) = history::decoded(&records, next)?;
                if certificate.ids(Decision::Committed).any(|&it| it == id) {
                    return Ok(certificate);
                }
                next = before;
            }
            Err(Miss::Trouble(Trouble::Pruned))
        }
    }
}
