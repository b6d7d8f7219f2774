//! After an override, the ledger runs its lost parts again before it takes anything new.
//!
//! Each builder group delivers them in the order of its links. A cut runs those of the slots that every group has
//! passed, so they come in their old order, and puts them in its own section. One that fails needed something else that
//! was lost. It stays *owed*, and every later cut tries it again, before its singles and after them. If it then succeeds and
//! the block is full, the block takes no bundles, so that it is the first thing to run in the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use sb_execution::Verdict;
use sb_group::{Change, RoleState};
use sb_protocol::{BundleId, Certificate, CheckedBundle, Decision, Failure, LinkAt, Name};
use serde::{Deserialize, Serialize};

use super::unreleased::latest_expiry_s;
use crate::state::{IndexMap, LedgerState, cut::OwnSection};

/// While so many parts wait for their turn, only the group that holds them up may deliver more.
const MAX_WAITING: usize = 1 << 16;
/// Each cut runs all that is owed, so no more weight than this is kept. The rest is only named in the node's log.
const MAX_OWED_WEIGHT: usize = 1 << 16;

/// Lost parts of one link, which the leader has checked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LostParts {
    /// The ledger's epoch at the check.
    pub epoch: u64,
    /// The height of the last cut at the check. None of the parts had landed by then.
    pub height: u64,
    /// The link.
    pub link: LinkAt,
    /// Each with its place in the candidate.
    pub parts: Vec<(u32, Arc<CheckedBundle>)>,
    /// The certificate that commits them, unless the ledger has kept it already. It may become the only record of the link.
    pub certificate: Option<Certificate>,
}

/// A lost part's slot, builder group, link number and place in the candidate. Within a block, the order of the groups
/// does not matter, and only a chained part needs those before it in its candidate.
type Turn = (u64, Name, u64, u32);

/// Lasts from an override until the ledger takes new work.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The blocks up to this height were whole at the override, so nothing of them or before them is lost.
    kept_height: u64,
    /// The builder groups that may deliver more, each with the slot that it has reached.
    awaited: BTreeMap<Name, u64>,
    waiting: IndexMap<BundleId, (Turn, Arc<CheckedBundle>)>,
}

impl Recovery {
    /// The parts of earlier slots have all been delivered.
    fn reached_slot(&self) -> u64 {
        self.awaited.values().copied().min().unwrap_or(u64::MAX)
    }

    fn is_drained(&self) -> bool {
        self.awaited.is_empty() && self.waiting.is_empty()
    }
}

impl LedgerState {
    /// Another override may come in the middle. What was delivered stays, and every group is awaited again.
    pub(crate) fn begin_recovery(&mut self, builders: Vec<Name>) {
        let (kept_height, waiting) = (self.head.recovery.take())
            .map_or((self.last_record(), IndexMap::default()), |it| (it.kept_height, it.waiting));
        let awaited = builders.into_iter().map(|group| (group, 0)).collect();
        self.head.recovery = Some(Recovery { kept_height, awaited, waiting });
    }

    /// Says whether it took them.
    pub(crate) fn take_lost_parts(&mut self, change: &mut Change, lost: LostParts) -> bool {
        let LostParts { epoch, height, link, parts, certificate } = lost;
        if !self.awaits(link.group, epoch) || height != self.as_of().height {
            return false;
        }
        if let Some(certificate @ Certificate { signature, .. }) = certificate {
            let expiry_s = latest_expiry_s(certificate.ids(Decision::Committed));
            Arc::make_mut(self.head.unreleased.entry(link.group).or_default()).pass_over(
                link.number,
                height,
                expiry_s,
            );
            let last = self.head.restored.values().map(|&(key, _)| key).max().unwrap_or(0);
            let record = (certificate, self.last_restored(link.group));
            let key = self.history.put_restored(change.store, (height, last), record);
            self.head.restored.insert(link.group, (key, signature));
        }
        let Recovery { awaited, waiting, .. } = self.head.recovery.as_mut().expect("it awaits the group");
        // Slots go back with the clocks, and a group's order must not.
        let slot = link.slot.max(awaited[&link.group]);
        awaited.insert(link.group, slot);
        for (place, bundle) in parts.into_iter().filter(|(_, it)| !self.head.owed.contains_key(&it.id)) {
            waiting.entry(bundle.id).or_insert(((slot, link.group, link.number, place), bundle));
        }
        true
    }

    pub(crate) fn end_delivery(&mut self, group: Name, epoch: u64) {
        if self.awaits(group, epoch) {
            self.head.recovery.as_mut().expect("it awaits the group").awaited.remove(&group);
            self.head.recovery.take_if(|it| it.is_drained() && self.head.owed.is_empty());
        }
    }

    /// Runs the lost parts that are due, up to a block's `size`. Says whether singles may follow them in this cut.
    pub(crate) fn restore(&mut self, change: &mut Change, own: &mut OwnSection, size: usize) -> bool {
        let is_undecided = self.retry_owed(change, own, size);
        let Some(mut recovery) = self.head.recovery.take() else { return true };
        let (reached_slot, mut done) = (recovery.reached_slot(), BTreeSet::new());
        let mut owed_weight: usize = self.head.owed.values().map(|part| part.bundle.weight()).sum();
        recovery.waiting.sort_by(|_, (one, _), _, (other, _)| one.cmp(other));
        let due: Vec<_> = recovery.waiting.values().take_while(|(turn, _)| turn.0 < reached_slot).collect();
        for link in due.chunk_by(|(one, _), (next, _)| (one.1, one.2) == (next.1, next.2)) {
            let parts = link.iter().map(|(_, part)| part).collect();
            let Some(failed) = self.run_link(change, (own, size), parts, &mut done) else { break };
            for (part, failure) in failed {
                let (id, ledger, reason) = (part.id, self.ledger, failure.reason.name());
                owed_weight += part.bundle.weight();
                if owed_weight <= MAX_OWED_WEIGHT {
                    self.head.owed.insert(id, part.clone());
                    tracing::error!(%id, %ledger, reason, "its lost part fails, so it is half applied until that can land");
                } else {
                    tracing::error!(%id, %ledger, reason, "its lost part fails and is given up, so it is half applied");
                }
                done.insert(id);
            }
        }
        recovery.waiting.retain(|id, _| !done.contains(id));
        own.is_restoring = is_undecided || !done.is_empty();
        let is_drained = recovery.is_drained();
        self.head.recovery = Some(recovery);
        // The last lost parts may have brought what an owed one needs, and the singles must not get to it first.
        let is_undecided = if done.is_empty() { is_undecided } else { self.retry_owed(change, own, size) };
        is_drained && !is_undecided
    }

    /// Lands what it can of one link's `parts`, and returns the rest, unless some must wait for the next cut.
    ///
    /// If the link is lost, its places come from several ledgers' candidates, and a chained part may be ahead of its
    /// lender. So those that fail are run again, for as long as others land.
    fn run_link<'a>(
        &mut self,
        change: &mut Change,
        (own, size): (&mut OwnSection, usize),
        mut parts: Vec<&'a Arc<CheckedBundle>>,
        landed: &mut BTreeSet<BundleId>,
    ) -> Option<Vec<(&'a Arc<CheckedBundle>, Failure)>> {
        loop {
            let mut failed = Vec::new();
            for &part in &parts {
                if own.is_full(size) {
                    return None;
                }
                match self.run_lost_part(change, own, part) {
                    Verdict::Yes(_) => _ = landed.insert(part.id),
                    Verdict::Depends(_) => return None,
                    Verdict::No(failure) => failed.push((part, failure)),
                }
            }
            if failed.len() == parts.len() {
                return Some(failed);
            }
            parts = failed.into_iter().map(|(part, _)| part).collect();
            own.weight += parts.iter().map(|part| part.bundle.weight()).sum::<usize>();
        }
    }

    /// Says whether one of them depends on an open part.
    pub(crate) fn retry_owed(&mut self, change: &mut Change, own: &mut OwnSection, size: usize) -> bool {
        self.head.is_owed_due = false;
        // The parts that are still to come have their turn before any second try.
        if self.head.recovery.as_ref().is_some_and(|it| !it.is_drained()) {
            return false;
        }
        let (mut owed, mut is_undecided) = (mem::take(&mut self.head.owed), false);
        owed.retain(|_, part| {
            if own.is_full(size) {
                self.head.is_owed_due =
                    self.head.is_owed_due || matches!(self.run_single(part, own), Some(Verdict::Yes(_)));
                return true;
            }
            let verdict = self.run_lost_part(change, own, part);
            is_undecided |= matches!(verdict, Verdict::Depends(_));
            !matches!(verdict, Verdict::Yes(_))
        });
        self.head.owed = owed;
        is_undecided
    }

    /// What has landed in this cut may be what an owed part needs. Then that gets the next cut before any new work.
    pub(crate) fn end_recovery_if_done(&mut self, own: &OwnSection) {
        let is_quiet = self.head.owed.is_empty() || !own.is_restoring && own.bundles.is_empty();
        self.head.recovery.take_if(|it| it.is_drained() && is_quiet);
    }

    /// It has landed elsewhere, so its expiry has had its say. The policy has had its own at the delivery.
    fn run_lost_part(
        &mut self,
        change: &mut Change,
        own: &mut OwnSection,
        part: &Arc<CheckedBundle>,
    ) -> Verdict {
        // One that is undecided waits, as one that depends does.
        let verdict = self.run_single(part, own).unwrap_or(Verdict::Depends(1));
        if let Verdict::Yes(effects) = &verdict {
            own.weight += part.bundle.weight();
            self.land(change, own, part, effects);
            change.remember_part(part.id, own.height);
        }
        verdict
    }

    /// Whether it takes no new work yet, since its last override.
    pub fn is_recovering(&self) -> bool {
        self.head.recovery.is_some()
    }

    /// The builder groups that have yet to deliver all the lost parts.
    pub(crate) fn awaited_groups(&self) -> impl Iterator<Item = Name> {
        self.head.recovery.iter().flat_map(|it| it.awaited.keys().copied())
    }

    /// Whether `group` has yet to deliver what was lost by the override into this `epoch`.
    pub(crate) fn awaits(&self, group: Name, epoch: u64) -> bool {
        epoch == self.epoch() && self.awaited_groups().any(|it| it == group)
    }

    pub(crate) fn has_room_for_lost_parts(&self, group: Name) -> bool {
        self.head.recovery.as_ref().is_some_and(|it| {
            let reached_slot = it.reached_slot();
            it.waiting.len() < MAX_WAITING
                || it.awaited.get(&group) == Some(&reached_slot)
                    && it.waiting.values().all(|(turn, _)| turn.0 >= reached_slot)
        })
    }

    /// The height up to which the override that it is recovering from has lost nothing.
    pub(crate) fn kept_height(&self) -> u64 {
        self.head.recovery.as_ref().map_or(0, |it| it.kept_height)
    }

    /// The bundle `id`, if its lost part was delivered and has not landed.
    pub(crate) fn lost_part(&self, id: &BundleId) -> Option<&Arc<CheckedBundle>> {
        let waiting = || Some(&self.head.recovery.as_ref()?.waiting.get(id)?.1);
        self.head.owed.get(id).or_else(waiting)
    }

    /// The key of the last certificate by which `group` has had parts restored, or 0.
    pub(crate) fn last_restored(&self, group: Name) -> u64 {
        self.head.restored.get(&group).map_or(0, |&(key, _)| key)
    }

    /// Whether that is this `certificate`, as it is for each further call about one link.
    pub(crate) fn has_kept(&self, certificate: &Certificate) -> bool {
        self.head.restored.get(&certificate.link.group).is_some_and(|it| it.1 == certificate.signature)
    }

    /// The bundles whose lost parts have failed so far, oldest first.
    pub(crate) fn owed(&self) -> impl ExactSizeIterator<Item = &BundleId> {
        self.head.owed.keys()
    }
}
