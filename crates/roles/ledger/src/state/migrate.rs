//! Reads what format 8 has stored.
//!
//! Replicas have their checkpoints at different entries, and compare their states. So the rest of a log of format 8
//! must be applied exactly as the release that wrote it did. [`Replay`] keeps the books that this takes, until the first
//! new leader logs [`LedgerCommand::Upgrade`]. It cannot apply an override, so [`check`] refuses a log that has one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use sb_execution::{Effects, Loan};
use sb_group::{Change, Format8, Trouble, Unfinished};
use sb_protocol::{
    Base, BundleId, Certificate, CheckedBundle, Decision, GroupSignature, Hash, LinkAt, Name, SignedHeader,
    Veto, Vote, wire,
};
use sb_store::{RecordLog, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{
    Batch, CastVote, Evidence, Head, IndexMap, LedgerCommand, LedgerState, MAX_LINKED_WEIGHT, Miss, Owed,
    SealedPart, Section, Staged, Unsealed, Waiting, history,
};
use crate::engine::built_in::{self, HeldLink, HeldPart};

/// The key of a restored part's certificate has the height at which it was delivered above so many bits.
const RESTORED_BITS: u32 = 20;

#[derive(Deserialize)]
struct Head8 {
    tip: Option<SignedHeader>,
    /// The base, and the root of the own section.
    unsealed: Option<(Base, Hash)>,
    unsettled: BTreeMap<u64, Vec<Section8>>,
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
    owed: Owed,
    restored: BTreeMap<Name, (u64, GroupSignature)>,
    _retired: BTreeMap<Name, Retired8>,
}

#[derive(Deserialize)]
struct Section8 {
    link: LinkAt,
    parts: Vec<SealedPart8>,
    settled_at_ms: Option<u64>,
    evidence: Option<Evidence>,
    disowned: Option<Evidence>,
}

#[derive(Deserialize)]
struct SealedPart8 {
    bundle: Arc<CheckedBundle>,
    index: u32,
    decision: Decision,
    effects: Effects,
    loans: Vec<Loan>,
}

impl Section8 {
    /// What the chain of `ledger` keeps of it today, and what the engine does.
    fn split(self, ledger: Option<Name>) -> (Section, HeldLink) {
        let Self { link, settled_at_ms, evidence, disowned, .. } = self;
        let (mut parts, mut held, mut shared) = (Vec::new(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (number, SealedPart8 { bundle, index, decision, effects, loans }) in (0..).zip(self.parts) {
            for peer in bundle.bundle.ledgers().into_iter().filter(|&peer| Some(peer) != ledger) {
                shared.entry(peer).or_default().push(number);
            }
            parts.push(SealedPart { bundle, index, decision, lenders: Loan::lenders(&loans) });
            held.push(HeldPart { decision, effects: effects.into(), loans: loans.into() });
        }
        (Section { link, parts, shared, settled_at_ms, evidence, disowned }, HeldLink { link, parts: held })
    }
}

/// A whole candidate, with the policy's verdict on it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Candidate8 {
    group: Name,
    number: u64,
    parts: Vec<BundleId>,
    vetoes: Vec<(u32, Veto)>,
    order: Vec<u32>,
    chained: Vec<u32>,
}

/// The batches that do what a seal of format 8 did. Each candidate had an equal share of the weight, and what those
/// before it had left.
pub(super) fn batches(max_parts: u32, candidates: Vec<Candidate8>) -> Vec<Batch> {
    let share = (MAX_LINKED_WEIGHT / candidates.len().max(1)) as u32;
    let batch = |(shares, Candidate8 { group, number, parts, vetoes, order, chained })| Batch {
        group,
        number,
        first: 0,
        parts,
        vetoes,
        order,
        chained,
        max_parts,
        max_weight: shares * share,
    };
    (1u32..).zip(candidates).map(batch).collect()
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

/// The heads of today's chain and of the built-in engine, for one of format 8.
pub(super) fn head(bytes: &[u8]) -> Result<(Head, Bytes), wire::Undecodable> {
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
    let (mut unsettled, mut held) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for section in old.unsettled.into_values().flatten() {
        let (section, link) = section.split(old.tip.as_ref().map(|tip| tip.header.ledger));
        unsettled.entry(section.link.height).or_default().push(section);
        held.push(link);
    }
    let cast = |(group, (number, base, vote))| (group, CastVote { number, base, vote, covers: None });
    let head = Head {
        tip: old.tip,
        unsealed: old.unsealed.map(|(base, own)| Unsealed::new(base, own)),
        unsettled,
        singles: old.singles,
        staged,
        votes: old.votes.into_iter().map(cast).collect(),
        settled: old.settled,
        effects: old.effects,
        last_restored,
        owed: old.owed,
        replay: Some(replay),
    };
    Ok((head, wire::encode(&built_in::Head::of_sealed(held)).into()))
}

/// Refuses a ledger whose checkpoint is from before its last override had ended.
pub(super) fn check(stored: &Format8<LedgerCommand>) -> Result<(), Unfinished> {
    let Ok(Head8 { overridden, recovery, .. }) = wire::decode(stored.head) else { return Ok(()) };
    if overridden.map_or(0, |(epoch, _)| epoch) < stored.epoch || recovery.is_some() {
        return Err(Unfinished::Override);
    }
    Ok(())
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
    ) -> impl Fn() -> Result<Certificate, Miss> + use<> {
        let last = group.and_then(|it| self.head.last_restored.get(&it).copied()).unwrap_or(0);
        let records = self.restored.0.reader(store);
        move || {
            let mut next = last;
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
